# A deposit that a restore had lost could still be withdrawn

**Found by** a tester (a model), with `lost-deposit-stays-spendable`. A wallet made one call from $20, the ledger forgot that deposit, and the wallet withdrew $20. `audit` then failed.

**Cause.** A wallet held back only lanes whose next spend needs the lost leaf. After its first spend, any leaf proves a deposit's money. Lanes of Groth16 had the same gap.

**Fix.** `repair` writes down the deposits that have been spent from, with their amounts. What the next tree lacks of them is `unfunded`, and no call, payout or allowance may take the balance below it.
A wallet that was recovered from its words never saw the lost tree, so it goes by the deposits that its pages list, after a search of all leaves.

| Option that lost | Why |
|---|---|
| Set those lanes aside | Merges mix deposits, and a lane that is set aside is not renewed |
| Hold back the whole lost amount | Its owner has paid for it. What he had spent would come out of his next deposit, so the sum is capped at what the wallet held when it noticed |
| Have gateways refuse such notes | They cannot tell, by promise 5. Only a rotation asks for each leaf again |

**Tests.** The script, and `lost_deposits::its_credit_is_unfunded_until_billing_repeats_it` under both schemes. The latter caught our first draft, which refused a call before the purses had heard of a new deposit.

**A hole in the fix.** The next tester took an allowance back after the repair, and withdrew that (`lost-deposit-comes-back-by-allowance`). The cap had left out money that can return. It now includes allowances, and rises by each payout that lapses.
`so_is_what_comes_back_from_a_payout_or_an_allowance` tests both. A holder can still spend an allowance whose own leaf survived.

**Cost.** While something is held back, each call saves the state once more and `withdraw all` asks for an amount. Other wallets pay nothing.

**Left.** It binds only honest wallets, and calls that begin together are each checked against the same balance. A device that is not shared, and never saw the deposit's leaf, does not notice.
A copy that is recovered after a later deposit cannot know what was held at the loss, and may hold back more than the first device.
