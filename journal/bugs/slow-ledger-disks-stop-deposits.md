# Deposits failed when every ledger node's disk was slow

Script: `slow-ledger-disks-stop-deposits`, found by a model that tested the ledger's fixes. 0.3.0 passes it.

**How it showed.** With syncs of 0.9 s on all ledger nodes and paid calls going on, 14 of 15 deposits got 503, and followers turned on one leader after another.

**Cause.** There were two. The empty write by which [followers try a leader](slow-leader-stops-ledger.md) took over 2 s under any leader. And the store's disk marks (S18) keep the log busy, so a deposit waits for other entries' syncs as well as its own, which outlasted the 3 s that a write was allowed.

**Fix.** A node whose own disk took 0.5 s over a sync in the last 10 s neither suspects the leader nor seconds, and allows a write 10 s. Fewer marks would have lengthened the time in which an old copy of a store's disk passes for the true one.

**A wrong guess** was that the elections alone failed the deposits. Without them, 5 of 9 still failed.

**Tests.** `disk::tests::a_slow_sync_is_noticed` covers the measuring, and only the script shows the rest. In four runs no leader was shunned, and 0, 0, 1 and 1 of 7 or 8 deposits failed. The script allows one. That one was not traced: it may be the write that begins before any slow sync has ended.

**Cost.** Of three nodes, a failing leader is kept for as long as a follower's disk is slow too. Deposits on such disks are still slower than the 4 s of 0.3.0.

## A second case

Script: `slowish-ledger-disks-depose-leaders`, found by a later tester of the core. With nine store nodes and syncs of 0.45 s, 8 of 12 deposits failed and 15 leaders were deposed in a minute.

**Cause.** The first fix treated the symptom, and did so at a cliff. Just under 0.5 s nothing was allowed for, and each store node always had a mark in the log, each with a sync of its own.

**Fix.** The leader writes all waiting marks as one entry, one such entry at a time, and then leaves the log free for about as long. The limits of a write and of the trial grow with the measured sync.
A client's 4 s for one node were shorter than such a write, so it waits longer once most nodes have been silent.

**Tests.** `the_marks_of_many_store_nodes_share_entries_of_the_log` and `a_client_waits_longer_once_most_nodes_have_been_slow`, each seen to fail without its fix.

**Cost.** On slow disks a mark reaches the ledger up to two writes later. On quick ones that is some milliseconds.
