# A store node whose sync hung did not end on SIGTERM

Suspected by a model that tested the core, from reading the code.

**Cause.** A clean stop writes to the disk and waits for it. So the node that the manual says to stop went on until its supervisor killed it, after over ten minutes under the unit in `ops/`.

**Fix.** A minute after it was told to stop, the process ends as a crash would. A shorter wait could cost a slow disk its clean stop.

**Test.** `a_node_whose_sync_hangs_still_ends_when_it_is_told_to`, which fails without the fix.

**Cost.** None.
