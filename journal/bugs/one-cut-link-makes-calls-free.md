# One cut link had a running call refunded

Covers `one-cut-link-makes-calls-free` and `one-cut-link-runs-call-twice`. Found by a model, in the first independent check of 0.3.0.

**How it showed.** With only the link between a gateway and one store node cut, calls of 12 s were served whole and cost nothing. A wallet that saw the
full refund took the call for one that never ran, and sent it again.

**Cause.** A claim goes to the two nearest replicas. Heartbeats went to all three, but the third had no record to put the lease on, and dropped it.
Once the lease ended on the replica that was cut off, that one and the third were a majority for the sweep's full refund.

**Why no check saw it.** The simulator called a robbed call wrong only in weather without cuts, and chaos never cut a single link.

**Fix.** A replica remembers every call that a heartbeat names, and refuses a recovery's prepare for it, with a record or without. Any majority
that could refund then shares a replica with the majority that the gateway reaches. Look-ups, accepts and finishing prepares are answered as before.
These leases are capped, pruned by the sweep and renewed after a pause.

Keeping them only for keys with no record is not enough. The record may be a rival's claim, and its release would take the lease with it.

**Tests.** The simulator got a weather with single cut links and short cuts first: 110 of 2,000 seeds robbed a call before the fix, and none of 20,000 after it.
`crates/sim/tests/scenes/leases.rs` has the case itself, the rival's release and the pause, and all failed before. `planted.toml` puts the bug back.

**Cost.** One more map entry for each running call on each replica. No format changes. A replica of 0.3.0 still drops the heartbeat, so a shard is safe once all its nodes are upgraded.
