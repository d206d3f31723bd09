# A rotation locked a deposit made after a restore

**Found by** a tester (a model), with a script. With $11 funded and $20 lost, all $31 was unfunded after the crossing.

**Cause.** The lost amount stays at its gate, where it is unfunded already. Our own fix held it back from the rest as well.

**Fix.** What is stranded at lost gates counts towards the amount. See [the rule](../old-and-new-money.md).

**Tests.** `all_funded_money_can_be_spent_and_no_other` and `a_later_deposit_stays_free_through_rotations`.

**Cost.** None.
