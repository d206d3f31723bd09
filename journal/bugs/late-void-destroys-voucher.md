# A late void destroyed a good voucher

`late-void-destroys-voucher` was found by a model that tested the operator's tools. It came with [voids](voucher-lost.md).

**How it showed.** `payouts void` of a voucher that was over a lifetime old said that $20 returns to its wallet. The wallet got nothing, the voucher could no longer be redeemed, and the audit dropped the debt.

**Cause.** The store had forgotten the payout, so no refund ticket could follow. The manual warned of that, but neither billing nor the ledger can see a payout's age.

**Fix.** No payout is older than its generation. Once that is a lifetime old, the ledger refuses to void an open voucher as `may_have_expired`, unless billing insists. Billing can tell from when it gave out its references. A repeat still gets its answer.

**What lost.** An epoch in the voucher would be exact, but wallets and ledgers of 0.3.0 could not read it, and their own vouchers would still need this rule. Telling the ledger of each payout when it is made would let any customer grow it for nothing.

**Test.** `a_voucher_that_may_be_too_old_to_come_back_is_not_voided_unasked`, which was seen to fail without the fix.

**Cost.** Under a refund key that old, a void takes one more field. If billing leaves the voucher alone, its wallet gets the money back at half the lifetime.
