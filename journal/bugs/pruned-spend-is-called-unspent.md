# A pruned spend was called unspent

**Found by** a tester (a model), with `pruned-spend-is-called-unspent`. Over a lifetime after a charged call, its replay got `stale_root`, which means "unspent", and its look-up got `not_spent`.

**Cause.** The store finds nothing in a pruned epoch, and the gateway passed that on.

**Fix of the replay.** A spend that is not found, and whose epoch is over a lifetime and one epoch ago, gets `invalid_spend`: "too old to know". That code claims only that this request spent nothing.

**The look-up is open.** A wallet of 0.4.0 takes any code but `not_spent` for a failed look-up, and asks again. Most of its searches end in the present epoch. But it follows a purse from the epoch of its draw (`Task::Seed`, `Task::Count`),
however long ago that was. A new code could stop such a wallet for good, where today's answer moves no money. That was read, and not run.

**Tests.** The script, whose control is now the replay, and the replays in `store_faults.rs`.

**The script failed by chance,** in one run of five under load. Its proof lasted 2 to 4 s, and a slow `sign` outlived that. It now repeats deposit, proof and call until one is served and found, and waits for the pruning itself.
