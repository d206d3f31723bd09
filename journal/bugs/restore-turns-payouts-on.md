# A restore turned payouts back on, and forgot a failed audit

`restore-turns-payouts-on` was found by a model that tested the operator's tools.

**How it showed.** After the last backup, the operator lowered the daily limit to $10 and turned payouts off, as the runbook says after a failed audit. The ledger was restored, and after
the obligatory `payouts resume` it redeemed $400. `status` had forgotten the failed audit too.

**Cause.** Both were kept only in the ledger.

**Fix.** The operator's commands note them in the cluster directory, as they do revocations. `payouts resume` puts them back before it ends a restore's pause, and `status` shows the failed audit meanwhile.
A note is used only if it is stricter than the backup, since another copy of the directory may have been used later.

**What lost.** Having every restore turn payouts off needs no file. But a script that follows the manual of 0.3.0 would then leave them off for good.

**Tests.** `a_restore_undoes_no_stricter_setting_of_payouts` and `a_failed_audit_outlasts_a_restore`. Neither passed without the fix.

**Cost and limit.** Two small files in `operator/`. A setting that was made from another copy of the directory, or with 0.3.0, is not known, and the manual says to repeat it before resuming.
