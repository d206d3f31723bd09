# A reopening that forgets a payout leaves `status` unhealthy

A tester, a model, lost two disks just after a payout, ran `reopen --accept-loss`, and had billing redeem the voucher. Every audit then failed, and `status`
said that more was charged than deposited, with $0.0001 charged of $20. 0.4.0 does the same.

**Cause.** More has been redeemed than the store knows to have been paid out, which is also what a forged voucher looks like. The ledger keeps one flag
for both kinds of failed audit, and `status` worded it as the other kind.

**Fix.** Only the words, which now cover both. The audit still fails, and in one run it passed again after a rotation.
Ending that sooner needs the operator to write a sum off, which is a new record in the ledger. That was not attempted.

**Test.** `reopen-leaves-status-unhealthy` is expected to fail. `a_failed_audit_shows_until_one_passes_and_a_backup_is_noted` has the words.

**Cost.** A program that matched the old sentence must match the new one.
