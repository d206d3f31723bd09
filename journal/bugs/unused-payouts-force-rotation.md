# A restore demanded a rotation of a cluster that never had payouts

`unused-payouts-force-rotation` was found by a model that tested the operator's tools. It came with [voids](voucher-lost.md).

**How it showed.** Under a refund key of over half a lifetime, `payouts resume --redemptions 0` asked for `rotate --now`, although payouts had never been on.

**Cause.** A restore may lose gateways' voids, and only a switch keeps those vouchers from being paid. That was demanded when the pause ended, though the harm comes only with a redemption.

**Fix.** Payouts that are off resume. The ledger notes the generation, and refuses `payouts on` while it lasts. A planned rotation will do.

**What lost.** Dropping the rule where the backup shows no payouts. They may have been turned on after it.

**Tests.** `unused_payouts_resume_without_a_rotation_however_old_the_key`, which was seen to fail without the fix, and for the rule `payouts_that_are_off_resume_under_an_old_key_and_stay_off_until_a_switch`.

**Cost.** An optional field in the ledger's state, within format 3. Such a cluster needs one rotation before its first payouts.
