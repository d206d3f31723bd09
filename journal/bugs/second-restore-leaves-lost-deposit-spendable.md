# A second restore left its lost deposit spendable

**Found by** a tester (a model), with a script. A wallet lost $1, and later $20. It withdrew $18, and `audit` failed.

**Cause.** Our own fix kept the first repair's cap, so that a second repair would lock no later deposit.

**Fix.** Each repair has its own cap. See [the rule](../old-and-new-money.md).

**Tests.** `all_funded_money_can_be_spent_and_no_other` and `a_second_loss_is_held_back_beside_the_first`.

**Cost.** None.
