# Changes to `[[round_trips]]` never reached the ledger

Suspected by a model that read the code.

**Cause.** The shard map took them only at the founding. A region that was added later counted as the farthest from all others, whatever the topology said.

**Fix.** `node add` and `node drain` first send them, if they differ from the map's. Refusing the change in `provision` would have barred describing a new region.

**Test.** `adding_a_node_gives_the_ledger_the_topologys_round_trips`, which fails without the fix.

**Cost.** A new entry in the ledger's format 3. While the ledger is being upgraded, the commands say that the earlier times are used.
