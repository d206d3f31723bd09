# A snapshot missed a payout that 0.3.0 had made

`snapshot-misses-old-payout` was written by the model that made [the first fix for snapshots](snapshot-withdraws-again.md).

**How it showed.** A snapshot of a wallet of 0.3.0 was put back, upgraded and given a larger deposit. It then withdrew $8 again for the same reference.

**Cause.** A snapshot finds a payout by spending the one ticket that every payout spends. 0.3.0 had no such rule, and may have paid from any lane.

**Fix.** Renewing every lane had been ruled out for its fees. But it is needed only once, and only for a state that 0.3.0 has written: any later payout keeps the rule. So the upgrade of the state file marks it, and its first payout spends every lane's ticket.

**Tests.** `a_snapshot_finds_a_payout_that_spent_no_witness_and_only_its_first_payout_looks` in the model, which was seen to fail with one witness. The fixture of 0.3.0 checks the mark. Only the script runs both releases.

**Cost.** A base fee for each lane, once. Those renewals come just before the payout, so they show how many lanes the customer has, as `withdraw all` does.

**How it ended.** An old wallet [cannot pay at a new gateway](../old-programs.md) any more. So the script became part of `full_stop` in `tests/upgrade`, where the old build runs the cluster too.
