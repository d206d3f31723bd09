# A node whose disk hung counted as healthy

Found by a model, in the first independent check of 0.3.0.

**Cause.** If the sync hung on the disk's own thread, the node went on answering pings. Nobody benched it, and the next node to restart waited for it for ever.

**Fix.** After 5 s the node stops being ready, and blocks its runtime until the sync returns. It then looks just like one whose sync hangs on the serving thread, which was already handled.
Only leaving pings unanswered would not do: peers dial again, and each new link counts as up for 2 s.

**What remains.** Another thread goes on asking the ledger for its members, so the ledger still counts the node as up, and moves its seats only once it is stopped or drained.

**Test.** `a_node_whose_disks_thread_hangs_is_covered_and_another_can_restart_beside_it`.

**Cost.** Such a node no longer answers look-ups from what it has.
