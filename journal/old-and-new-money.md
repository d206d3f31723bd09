# Which money a wallet holds back after a restore

This rule went when [the keepers came to hold the deposits](keepers-hold-deposits.md).

**Problem.** [The first fix](bugs/lost-deposit-stays-spendable.md) held back what the tree lacks, up to one cap. Three patches to that cap each broke something, and a tester (a model) then found five more cases in one sitting. No rule had been written down.

**The rule.** A repair divides the money into old and new. As much of the old money is unfunded as the tree lacks, wherever that money was at the repair. New money never is. Where the two cannot be told apart, money counts as new.

`all_funded_money_can_be_spent_and_no_other` checks it after each step of 20,000 histories of deposits, spends, payouts, voids, allowances, expiries, rotations, restores and repeats, in under a second. The model has only the bookkeeping. `lost_deposits` tests how the wallet feeds it.

| Question | Choice | What lost, and why |
|---|---|---|
| Count old money, or new? | Old | New money would have to be counted down with each call, and each device could spend it once |
| One cap? | One for each repair | The first cap lets a second loss be spent. The last one locks the deposits between |
| Open payouts and allowances | Old money when they come back | An allowance's upper bound locks new money in its place |
| Which payout came back? | By its payee | One sum for all would free an old voucher after any new payout |
| Which allowance? | The net flow since the repair, settled at each grant | A change of key recalls and grants again, so single entries mislead |
| Expiry | Comes off the unfunded amount | Off the cap, it held a loss back a second time in a wallet with much old money |

Reading for the model also showed that a lost deposit which was never spent from counted twice, as its own lane and in the cap. So did a payout that had begun at the repair.

**Left.**
- While an allowance from before the repair and one from after it are both open, what comes back first counts as new, up to the later one's amount.
- A call that was open at the repair is held back with its reserve, so its charge can come out of new money.
- Old money is what this device knew of at its repair.
- A copy from the words cannot name a lost deposit. It fills that gate last, but if money is left for it, the copy keeps trying to pass it and its calls fail. The attempt is also what starts the search for another device's deposit, so it cannot just be left out. Marking the deposit as lost once that search has failed is the next thing to try.
