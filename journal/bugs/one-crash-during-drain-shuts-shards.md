# One crash while a seat moved shut shards until that node returned

Found by a model, in the first independent check of 0.3.0.

**How it showed.** With four store nodes, one was drained and another killed. Three intact nodes ran, and shards refused calls for good. If the dead one never came back, the only way out was `reopen --accept-loss`.

**Cause.** A move took the vote from a healthy node before the newcomer held anything. The newcomer needed both other seats as sources, and one was dead.

**Why no check saw it.** In the simulator's mild weather each fault waited until all was healthy, so a crash never met a move. In the rest, the dead were simply started again.

**Fix.** The ledger benches a living node's seat, waits for the cover, and only then gives the seat away (S17). Until the move the old node can return, and after it the newcomer needs one source fewer.
This adds no safety rule: any seat could already be benched at any moment, and a covered one moved. Each step is one `Vacate` command that looks at the seat as it is when
it is applied. A plain `Replace`, planned from a map that showed the cover, could have met a seat that had just returned. Five replicas move the same way, so two deaths are survived there.

It also mends `new-node-beside-cut-link-shuts-shards`, which another model found. A node that was cut off from the ledger could not adopt a view with a newcomer that it had never heard of.
Such a node cannot report a cover either, so its shards' seats now stay where they are.

**What does not work.**

- Copying ahead only shortens the window.
- Giving the seat back is safe only if the newcomer never voted, which the ledger cannot know of an active seat.
- Ignoring the benched node's wish to return leaves the shard stuck if a peer's disk hangs during the cover. So the node returns and is benched again, with a growing pause, up to six times.

**What the fix brought to light.** A move now changes a shard's view five times or so, and a test that allows no refusal failed in about one run of four under load. Two seats had granted a claim in
different views, and the newcomer refused it because it had copied it. After half a second the gateway took that one refusal for a lost race, and gave up. It now asks again
for as long as a majority is willing. `a_claim_that_a_majority_grants_in_different_views_is_asked_again_and_wins` failed before that.

**Tests.** The simulator has a weather in which the ledger's own planner moves seats while a minority dies, and the living must then serve without the dead.
`a_shard_serves_again_by_itself_whenever_nodes_die_during_a_drain` kills at each stage of a move, and `a_node_that_dies_during_a_drain_shuts_no_shard` does it on real sockets and files. `planted.toml` puts the bug back.

**Cost.** Each batch of moves takes about a second longer, and the ledger has a new entry in format 3. A crash after the move still refuses that shard's calls until the newcomer has copied it.
