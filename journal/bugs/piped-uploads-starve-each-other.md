# Large piped uploads push each other out of a small gateway

Script: `piped-uploads-starve-each-other`. Found by a tester of calls, a model. In 0.3.0 such an upload [hung even alone](piped-upload-hangs.md).

**How it showed.** With `memory = "512MiB"`, four uploads of 30 MB went to a backend that answers as it reads. Two or three got 502 when they were half done. One alone is served, and so are four that the backend reads whole first.

**Cause.** A reply that comes during its upload is kept until the upload ends, and counted three times. Nothing shows its size before the claim, so `upstream/early.rs` takes that room in steps. Four such calls need more than there is.

**Tried.** Once 1 MiB of the reply had come, a call asked in one step for room for a reply as long as its request, so that the calls would take turns. Two of four still failed, after 2.6 s and 4.3 s, long before the 20 s that a call waits for memory.
By the code, the budget stops a large paid call that lags 2 s while another waits for room, and sending to a backend does not count as progress. So a wait for room ends other calls, whatever the size of the step.

**Considered and dropped.** Taking the room before the claim would count every large upload four times, piped or not.

**How it ended.** A paid call now [gives way](../table-of-streams.md#who-gives-way) only if its caller has stopped reading, and one of several that wait for each other may overdraw. All four are served, in 6 s, and the floods still pass.
