# A voided payout locked a deposit made after a restore

**Found by** a tester (a model), with a script. A voucher for $8 of a new deposit was voided, and came back as unfunded.

**Cause.** Our own fix took every payout that came back for old money.

**Fix.** Payouts since the repair are remembered by their payees. See [the rule](../old-and-new-money.md).

**Tests.** `all_funded_money_can_be_spent_and_no_other` and `a_later_deposit_stays_free_beside_payouts_and_allowances`.

**Cost.** None.
