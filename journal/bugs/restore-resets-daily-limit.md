# A restore took skipped epochs for time that had passed

Scripts: `restore-resets-daily-limit` and `audit-dates-after-restore`, both found by a model that tested the operator's tools.

**How it showed.** After a restore from a backup made before `rotate --now`, $20 was redeemed within a minute under a daily limit of $10. The audit dated that day's charges a day ahead.

**Cause.** The ledger notes how much time emergency switches have skipped, and on which dates epochs began out of turn. A restore moves to the gateways' or the store nodes' epoch with the backup's notes, and so counted each epoch between as a whole one.

**Fix.** Nothing that survives says how long those epochs were. So the whole jump counts as skipped, both in `restore` and when a store node shows a later epoch, which errs towards the limit. The calendar gets a mark from which
dates are unknown, until the leader sees a real turn. A jump on a store node's word is no turn: dating it would have given the time of the restore. The ages of the last backup and audit still grow with the jump.

**Test.** `showing::epochs_that_a_restore_skips_bring_no_new_daily_limit_and_get_no_date`.
It was seen to fail without the fix.

**Cost.** Redemptions from the day before an old backup count against the limit for up to a day after the restore. The audit leaves out dates that would often have been right. A tool of 0.3.0 is not sent the mark, and counts as before.
