# One message from a store node expired all credit, or spoilt every later restore

Scripts: `store-sets-epoch`, found by the first independent check of 0.3.0, and `store-leaps-map-version`, found by a reading of the code and then a run. The testers were models.

**How it showed.** One `Show` with a store node's certificate moved a healthy ledger from epoch 1 to 1000, and every balance became zero. Another took the map's
version to the highest that a `Show` may name, after which a restore refused every honest node and 12 of 12 shards stayed shut.

**Cause.** `Show` is how a store node tells a restored ledger what its disk holds. Since benching it is also the ordinary way to start, with an empty showing. The ledger
took the epoch and the version from it whether or not it was being restored, and the epoch even when the map ignored the report.

**Fix.** `serve/showing.rs` screens a showing before it enters the log, against the confirmed state, because a lagging node may think that a restore is still under way.

- Outside a restore, only an empty showing passes.
- `restore` works out from the backup's dates how far the lost ledger can have come: the epochs since, one more, an hour for wrong clocks, and one for each later switch. A later epoch
  is refused. So is a horizon above that epoch's, which was a third way to the same harm that no script showed. The bound is fixed once, so repeated showings cannot creep past it.
- A version may be at most a century ahead of the date. A tight bound would shut out honest nodes for good after one restore on a machine with a wrong date, and a version that is merely high costs only restarts.

From format 3 on, the replicated rule also takes the epoch only while restoring and only if the map took the report. In format 2 it stays as it was, or old and new members would differ.

**Tests.** `showing::a_ledger_that_is_not_being_restored_is_shown_nothing` and `a_restored_ledger_believes_only_what_the_date_allows_and_the_map_takes`, in the ledger's cluster tests.
Both were seen to fail without the screening.

**Cost and limits.** A restore on a machine whose date is more than an epoch behind must be done again. A backup of 0.2.0 has no dates, and so gives no bound on the epoch. During an upgrade, a ledger node of 0.3.0 still takes any showing. A store node that
lies during a restore can still misplace shards, so the runbook says to revoke first.

**The same mistake elsewhere.** On the node port, billing's deposits already waited until the node knew what was revoked, though a reading of `serve/client.rs` alone suggested otherwise: the wait is in `serve/mod.rs`.
Its redemptions did not wait, and now do.
