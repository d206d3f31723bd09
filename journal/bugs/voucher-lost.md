# The money in a voucher that was never redeemed could not come back

Covers `voucher-lost` and `voucher-locked`. Found by a model, in the first independent check of 0.3.0.

**How it showed.** A voucher that billing turned down stayed out of its wallet until the next rotation. If that came over a lifetime later, $15 of $20 was neither charged, paid nor returned.

**Cause.** Only the end of a generation closed an id unpaid, and the store forgets a payout after a lifetime.

**Fix.** The ledger has voids ([W6](../../docs/spec/payouts.md)). One lies among the redemptions, with a mark in place of the payee's hash, so copies, backups, scrubs and the nodes' comparison
cover it unchanged. Billing may void any voucher. A gateway voids a payout that is looked up in the second half of its lifetime, and a wallet makes that look-up once. The refund is credit of the payout's epoch, so a later void
would destroy a good voucher for nothing. Voids come off the audit's `paid_out`, or withdrawing, voiding and withdrawing again would fail it.

A restore forgets voids, and would then pay a voucher whose wallet has had the money back. The first design demanded a rotation after every restore. That makes every held voucher lapse and breaks the
procedure of 0.3.0 for operators who have never seen a void. So billing replays its own voids, as it does its redemptions. The ledger takes a gateway's void only in a generation that is half a lifetime old, and only then does `resume`
demand a rotation.

An expiry date in the voucher would have needed no record at all. But any gateway of 0.3.0 would sign a voucher without one for the same payout, and wallets of 0.3.0 could not read the new kind.

**Tests.** `a_voided_voucher_returns_to_its_wallet_and_is_never_paid_even_after_a_restore`, `a_voucher_that_is_never_redeemed_comes_back_and_no_restore_lets_it_be_paid`, and in the model, for twelve lifetimes,
`a_payout_ends_as_a_payment_or_as_credit_for_a_wallet_that_keeps_running`.
The first two were seen to fail without the checks of `resume`.

**Cost.** New entries in the ledger's format 3. A voucher that is not redeemed within half a lifetime may be voided. Each payout is looked up once more, which shows the provider that its customer's wallet is awake.
A restore under an old refund key needs a rotation before payouts resume.
