# An old backup counted one payout twice

`old-backup-counts-payout-twice` was found by a model that tested the wallet's fixes. It came with the search for [gates that a lost lane has used](old-backup-burns-gate.md).

**How it showed.** A backup that was older than the lifetime caught up across two changes of key, and showed $13.98 withdrawn from deposits of $7.

**Cause.** Such a backup reaches some lanes from the side: a gate that it searches for, or a ticket that a transfer names. When it later met the spend that had opened such a lane, and the lane had ended by then,
it opened it again, and followed it and all that came from it a second time. The balance came to no harm, since those lanes ended again. Only the payouts were added up twice.

**Fix.** A transfer opens no lane that has been followed already.

**Test.** In the model, `a_copy_of_any_age_counts_no_payout_twice` puts the first backup back after a run with payouts and switches. Without the fix 17 of its 1,000 seeds fail, and with it none of 10,000.

**Cost.** None.
