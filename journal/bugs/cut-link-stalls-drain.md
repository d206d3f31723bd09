# One cut link stalled a drain for five minutes

Found by a model that tested the core. The fix for [crashes during a drain](one-crash-during-drain-shuts-shards.md) caused it.

**Cause.** A benched node returns at once if its shard lacks a majority, and it judged that by its own links. With one of them cut, it undid each benching before the cover could be used. After six, the ledger left the shard alone.
A peer's crash once stalled a drain too, and can do the same in the 4 s before the ledger notices it.

**Fix.** A peer that was out of reach even before the benching, and that no voter misses, counts as a voter. The node then waits as long as usual. It still returns at once for a peer that it loses while it is benched.
Always waiting for a voter's word would have held calls up for 2 s at every such crash.

**Tests.** `a_node_that_cannot_reach_one_peer_is_drained_all_the_same` and `a_drain_goes_on_as_soon_as_a_peer_that_crashed_is_back`. `planted.toml` puts the bug back, which fails the first. The second passes even so, and the stall after a crash has no script, so that it had this cause is only likely.
Thirty-two drains on real processes later killed the drained node, a peer, the newcomer or the ledger's leader, at four stages and for 1 or 7 s. Each was healthy within 12 s of the restart.

**Cost.** If the ledger benches a seat just after a peer's death, calls on that shard wait for up to 2 s.
