# `reopen` forgot calls from before the time that it printed

Found by a model, in the first independent check of 0.3.0.

**How it showed.** A node was paused while its peers settled four calls and sealed their epoch. It woke, the two peers lost their disks, and `reopen`
promised every call up to a time well after those four. The audit then fell.

**Cause.** The window counts from the survivor's last complete copy of each lost peer, and every finished round counted as one. But a light round's
summary leaves out wholly sealed epochs, and full rounds come only every two minutes.

The same mistake had a second form. A summary leaves out undecided records too, and the window allowed 15 s for a sweep to file them. Nothing made sure that it had:
a replica that stalls or restarts with an accepted settlement gives it a new lease, however long ago its gateway signed.

**Fix.** A summary now says what it leaves out: one fingerprint of all sealed files, and whether any undecided record may be older than 15 s.
A light round counts only if the fingerprint is that of the last full round, and otherwise a full one follows. No round counts beside an overdue record.
With a peer of 0.3.0, which says neither, only full rounds count.

A first idea needed no new message: watch for epochs that vanish from the summary. It misses an epoch that was both begun and sealed between two rounds, which is the very case.

**Tests.** The simulator used to throw the window away. It now holds each reopened shard to it, in runs long enough to have calls before it. Even so 20,000 seeds did not meet this case, since later calls and repeats showed the survivor what it lacked. It took a weather with a few calls, a lull, and then the loss of a majority at once.
`crates/sim/tests/scenes/reopening.rs` has both forms and the older peer. `planted.toml` puts each back.

**Cost.** The store's protocol has version 3, and speaks 1 and 2 to older nodes. Each time that a peer seals, its readers make one full round.
