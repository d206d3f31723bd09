# A running call was free when its home closed and its wallet cancelled it

Found by the simulator, in seed 2000009643.

**How it showed.** A call started on its home's grant, and its overloaded spread shard refused the second claim. The home closed, and a cancel won the spread shard.

**Cause.** The gateway named the call to the spread shard's replicas as running. That stopped a recovery, but not a claim, since the replicas had no record.

**Fix.** A replica with no record refuses a claim of a ticket that is named to it, and the claim ends as `in_progress`. A gateway now names an early call only once its second claim has ended, as it does any other, or a slow claim would be barred by its own call.

**What lost.** Repeating the second claim leaves a race with the cancel when the shard recovers. Settling a barred ticket by a recovery needs no change to replicas, but has no lease, so a look-up could take its fee away.

Refusing such claims at homes too failed seeds 2000009033 and 2000009101, where a gateway went on naming an expired ticket, and so held its cancel up. The first guess, that the spread shard did that, was wrong.

**Tests.** `a_call_that_started_early_keeps_its_charge_when_its_home_closes`, which is that seed, and `a_closed_homes_ticket_is_not_cancelled_while_its_call_is_named_as_running`.

**Cost.** No format changes. A gateway of 0.4.0 gives such a cancel `stale_root`, and its wallet proves it again.
