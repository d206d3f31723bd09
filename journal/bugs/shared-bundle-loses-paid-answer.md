# Two machines with one bundle lost a paid answer

Script: `shared-bundle-loses-paid-answer`, by a model.

**How it showed.** A stream's connection broke, and the balancer gave the resume to the other process of that bundle. That said `answer_gone`.

**Cause.** A gateway was known by its certificate alone. Each process took itself for the one that had the row, and other gateways asked only the newest link to that name.

**Fix.** Each process draws a number, which begins its links. A question to a name goes to every process of it, and so do a session's letters. A gateway looks for *namesakes* by dialling its own address, less and less often down to once a minute,
and any other gateway that sees two tells both. One that has a namesake never says `answer_gone` of a row that it lacks, since there may be more than it has links to.

**Rejected.** A name for each process is simpler, but a gateway of 0.4.0 could pass on no resume or letter for it during an upgrade.

**Cost.** Links have version 2, and still speak 1. Where a bundle is shared, a wallet takes 30 s to learn that an answer is really gone.
