# With slow disks, the new bound on claims refused most of a light load

Found by a model that tested [that fix](overloaded-store-serves-nothing.md), with `slow-store-disks-refuse-most-calls`. It was never released. With syncs of 0.6 s, 20 to 45 of 150 calls a second were served by idle nodes, where 0.5.0 served 135.

**Cause.** A node votes once for each sync, and a claim may wait for two. So the queue always held over a second's claims, and jitter looked like growth. The limit then allowed for two syncs at most, by the rate that it had itself let through. It could only shrink.
Our scenes had a slow disk as a fixed delay, with no bursts.

**Fix.** A queue is long only beyond three of its node's bursts, and a limit allows for as many, up to 2.5 s. Only votes mark a burst, since other answers wait for no sync.

Adding twice the longest silence to every allowance was tried first, and failed five scenes. A gateway's own limit makes silences, which then widen that limit.

**Test.** `slow_disks_make_calls_slow_and_get_none_refused_even_after_a_rush`.

**Cost.** A rush at a store with slow disks is noticed later.
