# Snapshots of a restore that was given up went on as the ledger

Found by the model that wrote [the milestones](rolled-back-ledger-redeems-again.md), and left open then.

**How it showed.** A restore was begun and given up, and the same backup was restored again and took deposits. When snapshots of the first were put back, they finished their restore and went on without those deposits.

**Cause.** Two restores of one backup know nothing of each other. Only their dates order them, and we had not dared to go by those: after one restore with a date in the future, every honest one would halt.

**Fix.** A ledger gives way to another history if all of these hold.

| Condition | What it spares |
|---|---|
| The other's date is later, and has passed | A restore after one that was dated in the future. And if a wrong date does halt a ledger, one more restore comes after both |
| The other's root is not in its window | A restore that took the gateways' heads, whatever the dates |
| Its payouts are still paused by the restore | A ledger that is long in use when a store node returns with an old milestone. A snapshot [cannot resume them](blank-witness-ends-the-hearing.md) before it has met the witnesses |

**What lost,** on paper. Having a restore list the histories that witnesses show it. One that was never started has had no witness.

**Tests.** `a_snapshot_of_an_unfinished_restore_gives_way_to_a_later_restore_of_the_same_backup` was an expected failure, and now also takes the way out. A unit test in `milestone.rs` has each condition.

**Cost and limits.** A restore that forgets heads, on a machine whose date lies before an earlier restore's, halts and must be repeated with the right date. If the snapshot's own date was the later by mistake, it went on all the same, until [a rule without dates](../keepers-that-run-twice.md#an-abandoned-restore-with-a-wrong-date) ended that.
