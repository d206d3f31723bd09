# A pause could end a lease, and a repeat could prolong one

Both were shown on the production cores in the simulator, and not on real processes.

**A pause.** Suspected by a model that read the code. A paused node renewed its leases at its next look at its shards, and only if it had had some at the last. So it missed a pause just after a quiet node's first claim, and any question that it read first. With a majority paused, a running call could be refunded.
Now every input first checks whether the node is long overdue. `a_pause_ends_no_lease_that_had_just_begun_nor_for_the_first_question_after_it` fails without that.
Two older scenes had let leases end by moving the clock without running the nodes, which is a pause. They now run them.

The first version compared the time only with when the node was due, which an idle node sets in the past. It took that for a pause, and the simulator found orphans that waited for over 10 s.

**A repeat.** Found by the simulator, once it timed orphans beside dead store nodes: 4 seeds of 16,000. A repeat of an orphan's spend was granted by the replica that lacked the record, and a cover or a ballot pinned that claim before its release came. It kept a whole lease, on a replica that was in every majority.
A release that comes too late now cuts its own lease to two heartbeats, unless the call has been named. `a_repeat_whose_claim_was_pinned_does_not_keep_an_orphan_from_its_refund` fails without that.

**The simulator's excuse.** Beside a dead replica, one lease bars every majority, and 4 seeds of 32,000 still took 10.1 to 10.8 s. The simulator was then made to count the 10 s from the last repeat, and to allow 4.5 s after a cover.
Models that reread that change found it weaker than the promise. Both allowances are gone, and the two causes are mended:

- A sweep that met a short lease, of a repeat or a cover, tried again only after 3 s. It now does at its next turn, until the 10 s are up. `a_sweep_that_a_repeat_has_turned_away_is_soon_made_again` fails without that.
- A release that overtook its claim left a whole lease. A link keeps its order, but a claim can wait in a wide search. A replica now remembers up to 256 such releases for 3 s. `a_claim_that_its_release_has_overtaken_keeps_no_orphan_from_its_refund` fails without that.

No orphan was late in 80,000 seeds. A replica that a running call's gateway cannot reach now asks its peers about that call up to 14 times in place of twice, and then every 3 s as before.

**What remains.** A repeat whose own gateway dies in mid-claim leaves a claim that nobody can tell from a running call's. Beside a dead replica, the refund then comes within 10 s of that second death.
