# Every payment ends as a deposit or a debt

## The problem

Testers, which are models, found three ways in which a stablecoin payment reached the payee and ended nowhere: [an unusual order of logs](bugs/log-before-transfer.md), [a restored disk](bugs/restored-billing-node-keeps-a-payment.md)
and [a narrow limit on searches](bugs/narrow-log-limit.md). Nothing told the operator of any of them.
The till's model had asserted "each payment is in exactly one place" all along. It could not see them, since its disks were only ever copied and never lost, its chain's node had no limit, and it knew no logs.

The node began from its orders, and asked the chain about each. Whatever dropped an order dropped its payment.

## Options

| Option | Verdict |
|---|---|
| Search for a used nonce when its payer offers it again, and deposit to the code that comes with it | No. A settled authorization is public, and names no code. Whoever read it on the chain first would get the deposit |
| The same, but list a debt to the payer's account | Safe, and kept, since the payer hears at once. Alone it misses whoever does not ask again, and has no first block to search from |
| Make the nonce a hash of the code and a salt, so that the payer can prove which code was meant | It would deposit where we now owe. But stock clients draw their nonces, so the debt is needed anyway, and an automatic top-up's nonce must not depend on its code |
| Record each order at the ledger before it is settled | A new list for keepers, backups and restores, which would tie payers to codes for good |
| Read the payee's transfers only after a start | Fewer requests, but two states, and it misses a copy of the node that dies beside a running one |
| **Read every transfer to the payee, and keep the place on the node's disk** | Chosen. The chain is the one record that no restore changes, and a disk that is put back takes the place back with it |

## The rule

For each nonce that paid the payee: an open order becomes a deposit, one that the ledger knows is done, and any other is listed as owed.

- **An open order is moved on by the reading too.** Left to itself it could lapse by a lagging block, after another signature had taken its nonce and the reading had passed.
- **Each block is read at once, and again after ten minutes,** and only that moves the place. A node that lacks a block finds no log in it, and gives no error. One that lags by more can still hide a payment whose order was also lost.
- **A disk that began empty looks 10,000 blocks back.** A week by the chain's clock would be 240,000 requests at ten blocks each on Arbitrum. A disk of 0.5.0 begins with the present block.
- **No order begins for a payment that is being looked at.** It could be deposited between the ledger's answer and the debt.
- **The place is in `chain.json`,** which sorts before `records`, so a backup that copies by name has no later place than its records.
- **A repaid debt is closed at the ledger.** The reading would otherwise list it again after a restore. See [that bug](bugs/repaid-debt-is-listed-again.md).
- **An order is stuck** once its steps have failed for 20 s, or it is 20 minutes old. A failed `/settle` does not count, since a repeat fails for a payment that has succeeded.
- **The node tries the ledger every 4 s, and the chain and the facilitator every 15 s,** so `status` is not healthy while payments cannot be taken. The facilitator is only connected to: any caller can make its `/verify` fail.

## The model

Its disks are now also put back to backups. Payers send their own authorizations to the chain, the chain's node searches 1, 3, 10 or any number of blocks, the ledger refuses one amount, and the operator repays debts.
It asserts that no payment is without a place, that no repaid debt counts again, that a code which is owed takes no further payment, and that every order which cannot end is reported.
Three planted mistakes stand for the missing rules: the chain is not read, the place is not put back with the disk, and a repayment is not recorded.
A fourth moves the place at once. We had dropped an older one, that the ledger judges a code before its payment, since the review of debts now mends it. A tester noticed, and the model now also asserts that no funded payment is refused.
Our first version had [three faults of its own](bugs/reading-the-chain-went-wrong.md).

## Cost

Nothing for a call. An idle node asks the chain's node four questions every 15 s, or more if that allows fewer blocks than pass in that time, and syncs one small file. Each payment costs two more receipts and two more questions to the ledger.
Anyone can now make a debt appear, by paying the payee with an authorization of their own. It is their own money that is listed.
