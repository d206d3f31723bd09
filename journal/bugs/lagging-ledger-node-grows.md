# A ledger node that was behind took gigabytes

Seen on a starved machine in the last check of 0.5.0, and shown by a model that tested the limits, with `lagging-ledger-node-grows-with-its-backlog`. A follower had a tenth of a core while 870,000 deposits came. Once it had its core back, it took 877 MiB against the others' 386, and in another run 2,750.

**Cause.** We had blamed the backlog itself, and planned to have a follower bound its log. But that backlog is under 100 MB. Sampling showed that the starved node had 43 threads and the others about 18, and that it grew only while it worked.
Reads had piled up while it was starved, and each had added a thread to the pool for blocking work. Writes then went to all of those in turn. One of deposits allocates tens of MiB, and the allocator keeps about that much for each thread.

**Fix.** [One thread](../../crates/ledger/src/disk/writer.rs) makes all writes. With 54 threads and 940,000 deposits, the follower then took 512 MiB against 382.

**Not done.** A follower still takes every entry into its log, and so still falls behind if it is slower than the deposits. If it refused them, then after the loss of a quick member no change of the map could be committed until it had caught up.

**Test.** `all_writes_are_made_by_one_thread_which_outlasts_a_panic`. The memory itself is seen only by the script, which takes three minutes.

**Cost.** One more hand-over between threads for each write of the ledger.
