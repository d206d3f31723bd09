# A resume that went far back made a stopped download cheap

Script: `rewound-resume-makes-stopped-download-cheap`. Found by a model that tried to break [the table of causes](../causes.md), which had brought the bug in. No release had it.

**How it showed.** A caller read all but 1 KiB of a $1 reply, resumed at the oldest byte that was kept, asked for an older one, and stopped. It paid $0.25, or $0.02 if the reply had no length.

**Cause.** A refused resume counts as the gateway's failure if it asked for one of the last 7 MiB that were sent. That, and the share, went by the present link's offset, which the caller's own resume had just moved back.

**Fix.** Both go by the furthest byte that any link was given. And such a refusal counts only if the row's disk has failed.

**Test.** `a_caller_that_resumes_far_back_and_then_stops_owes_what_it_owed_before`.

**Cost.** None. The mark is kept in KiB, since eight more bytes for each row broke the bound on packed chats.
