# A deposit that a restore had lost could still be withdrawn

**Found by** a tester (a model), with `lost-deposit-stays-spendable`. A wallet made one call from $20, the ledger forgot that deposit, and the wallet withdrew $20. `audit` then failed.

**Cause.** A wallet held back only lanes whose next spend needs the lost leaf. After its first spend, any leaf proves a deposit's money. Lanes of Groth16 had the same gap.

**Fix.** `repair` writes down the deposits that have been spent from, with their amounts. What the next tree lacks of them is `unfunded`, and no call, payout or allowance may take the balance below it.

| Option that lost | Why |
|---|---|
| Set those lanes aside | Merges mix deposits, and a lane that is set aside is not renewed |
| Hold back the whole lost amount | Its owner has paid for it. What he had spent would come out of his next deposit, so the sum is capped at what the wallet held when it noticed |
| Let a recovered wallet go by the deposits that its pages list | We landed this, and a tester showed it locking a new deposit where the lost one had been spent (`recover-locks-deposit-made-after-restore`). It was undone |
| Have gateways refuse such notes | They cannot tell, by promise 5. Only a rotation asks for each leaf again |

**Tests.** The script, and `lost_deposits::its_credit_is_unfunded_until_billing_repeats_it` under both schemes. The latter caught our first draft, which refused a call before the purses had heard of a new deposit.

**A hole in the fix.** The next tester took an allowance back after the repair, and withdrew that (`lost-deposit-comes-back-by-allowance`). The cap had left out money that can return. It now includes allowances, and rises by each payout that lapses.
`so_is_what_comes_back_from_a_payout_or_an_allowance` tests both. That cap had faults of its own, and [a rule](../old-and-new-money.md) has replaced it. A holder can still spend an allowance whose own leaf survived.

**Cost.** While something is held back, each call saves the state once more and `withdraw all` asks for an amount. Other wallets pay nothing.

**Left.** It binds only honest wallets, and calls that begin together are each checked against the same balance. A copy that needs no `repair` holds nothing back, so `a_wallet_that_is_recovered_from_its_words_holds_a_lost_deposit_back` is expected to fail.
A device that had not heard of another's spending can hold back too much, until the deposit is repeated or the wallet is recovered. That was read, and not run.

**Later** the cause went, with this fix and its tests: [the keepers hold the deposits](../keepers-hold-deposits.md).
