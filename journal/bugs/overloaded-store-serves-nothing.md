# An overloaded store served nothing

Found by a model that tested the limits, with `overloaded-store-serves-nothing`. Three store nodes with a 28th of a core each served 962 calls a second. Offered 5,000, they served none, and calls failed for 26 s after the rush.

**Causes.**

1. Nothing slowed a gateway for a slow store, short of 16,384 claims. A node's queue outgrew the claims' 3 s, so it answered only questions that nobody waited for. Its own refusal came at the head of that queue, too late.
2. Each late claim went to all three seats again every 500 ms, and then a release to each. A call took 19 messages in place of 6.
3. A starved node [spent most of its time on its own upkeep](starved-node-does-only-upkeep.md).

**Fix.** Each gateway keeps [a count for each node](../../crates/store-core/src/coordinator/queue.rs) of the claims that wait for it.

- A node is past its capacity once they would take over a second, and their wait is growing. From then on only as many may wait as it answers in 700 ms. Both times are longer for [a node that votes in bursts](slow-store-disks-refuse-calls.md).
- A call is refused before its proof is verified if its shard, or its home's, has no majority with room. Nothing else is bounded: second claims, settlements, releases, look-ups and sweeps go as before.
- A question is not sent again while its node is still voting on earlier ones.
- Where every majority has a crowded seat, only a majority is asked, and the least crowded.
- The node's own guess, a full inbox for 100 ms, is gone.

[The design](../bounding-work.md#first-claims) has the five forms that came before this one, and the figures.

**Tests.** `past_its_capacity_the_store_serves_most_of_it_and_is_soon_prompt_again`, `so_it_does_when_a_node_dies_at_the_peak`, `so_it_does_on_starved_cores` and `nothing_is_refused_below_capacity`, among the simulator's scenes.

That script does not hold yet: [the figures](../bounding-work.md#offered-and-served) say where it falls short.

**Cost.** A few additions for each answer, and one read lock for each call. Calls that are taken in a rush wait about 0.7 s for their claim, and as long for their settlement.
For 10 s after a rush the limit stays in force, so a stall of the store in that time refuses calls that it would otherwise only delay.
