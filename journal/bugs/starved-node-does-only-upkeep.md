# A starved store node did little but its own upkeep

Found while the bound on claims was tried on real processes. With the bound alone, the store of `overloaded-store-serves-nothing` still served only 200 to 600 calls a second.

**Cause.** A profile showed each node running for 4 ms in every 112, and syncing once a second.

- A walk over its 1,024 shards takes about 3 ms, and was due 32 ms after the last by the wall clock. So one was due each time that the node ran.
- Each shard's routine round with a peer came every 2 s, and those took about half of what was left.
- Their messages came in one burst, and all but 64 had to be handled before the next votes.
- Lateness under 500 ms was not taken off a peer's silence, however often it came. This one is by reading.

**Fix.** A node keeps [its own lateness](../../crates/store-core/src/node/lateness.rs). For each 128 shards it rests that long between walks, up to 1.5 s, and begins the routine rounds of only a part of its shards in each.
Peers get half as long in each cycle as callers took, and only large portions count towards the 64. Every lateness of the link's own check is taken off a silence.

**Tests.** `a_node_that_is_always_late_walks_its_shards_seldom_and_still_refunds_in_time` and `an_observer_that_is_late_again_and_again_waits_longer_and_still_accuses`.

**Cost.** None for a node that is on time, or has under 128 shards. A starved one sweeps up to 1.5 s later, and reads its peers as seldom as every 25 s. It takes longer to find a dead peer, in proportion to its own lateness.
