# An allowance locked a deposit made after a restore

**Found by** a tester (a model), with a script. A worker had spent $14 of a lost deposit, and the owner's next $10 were unfunded.

**Cause.** Our own fix counted the most that an allowance might hold as money in hand.

**Fix.** It counts when, and as far as, it comes back. See [the rule](../old-and-new-money.md).

**Tests.** `all_funded_money_can_be_spent_and_no_other` and `a_later_deposit_stays_free_beside_payouts_and_allowances`.

**Cost.** Beside a later allowance, some old money can count as new.
