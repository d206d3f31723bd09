# After a restore with payouts off, the audit said that credit was minted

`restore-with-payouts-off-fails-audit` was found by a model that tested the operator's tools. It came with [resuming under an old key](unused-payouts-force-rotation.md).

**How it showed.** A gateway voided a payout of $19.99, and restarted. The ledger was restored from before the void, and resumed with payouts off. Once the customer had spent two cents of that money, the audit failed.

**Cause.** The audit counts the current generation's payouts less its voids. Until that fix, a rotation had ended every generation whose voids a restore might have lost.

**Fix.** Such a generation redeems nothing more, so each of its open payouts is either voided or sure to lapse. The ledger now says when that is so, and the audit counts only what was redeemed, as for an ended generation. The same holds during the restore's pause.

**Test.** `the_audit_does_not_count_a_payout_whose_void_a_restore_has_lost`, seen to fail without the fix.

**Cost.** Until the next rotation, the audit would miss minted credit of up to those open payouts.
