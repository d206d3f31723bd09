# With 4,096 shards on three nodes, the store spun and refused everything

Found by a model that tested the core.

**Cause.** A node walked all its replicas after each answer from a peer, so a rejoin cost their square. Fetches that waited half a second were sent again, which fed it.

**Fix.** The walk waits a millisecond for every 32 shards that the node holds, so answers share one. With the usual 12 nothing changes. A round's next fetch still leaves at once.

**Test.** `many-shards-stall-store`, on real processes. The largest count allowed, 16,384, was not tried.

**Cost.** With 4,096 shards on a node, a report or a new round can wait 128 ms.
