# Deposits fail when every ledger node's disk is slow

Script: `slow-ledger-disks-stop-deposits`, found by a model that tested the ledger's fixes. 0.3.0 passes it.

**How it showed.** With syncs of 0.9 s on all ledger nodes and paid calls going on, 14 of 15 deposits got 503, and followers turned on one leader after another.

**Cause.** There are two. The empty write by which [followers try a leader](bug-slow-leader-stops-ledger.md) took over 2 s under any leader. And the store's disk marks (S18) keep the log busy, so a deposit waits for other entries' syncs as well as its own.

**Fix, of the first.** A follower whose own disk took 0.5 s over a sync in the last 10 s neither suspects nor seconds. `disk::tests::a_slow_sync_is_noticed` covers the measuring, and the script counts no leader shunned.

**Cost.** Of three nodes, a failing leader is kept for as long as a follower's disk is slow too.

**Still open.** The guess that the elections alone failed the deposits was wrong: without them, 5 of 9 still failed. The likely reason is that a write behind the marks outlasts the 3 s that it is allowed. Fewer marks would help, but would lengthen the time in which an old copy of a store's disk passes for the true one, so that was not done.
