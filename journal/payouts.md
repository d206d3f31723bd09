# Giving money back

Card payments need a way to return unused credit, and there was none. This is the one place where a mistake turns into cash, so
the rules ([W1 to W5](../docs/spec/payouts.md)) were [modelled](../experiments/generations) before they were built.

## What is not a voucher

| Idea | Why not |
|---|---|
| A proof for a `payout` request, with its refund ticket of nothing | The store keeps no digest. One claim can be proved for a call and for a payout, with the same salt and state, so a served call could be cashed |
| A flag in the claim alone | Replicas can hold a loser's claim beside the winner's settlement. The model cashed a served call that way |
| A refund ticket at once | A rotation must be able to void vouchers, or a thief's stay good. Then an honest one's money has to come back, and its ticket would need a second refund |
| Gifts between wallets | They would make new leaves, and so new gates for a thief |
| A payout from any lane | What the lane had left would be locked until the ledger closed the id |

So only the winner of a flagged claim proposes a flagged settlement. The store's client has `pay_out`, which never hands out the permit that
runs a backend, and a flagged settlement gives a `Payout`, which is the only thing that has an amount for a voucher.

## A flag with no new format

Terms, settlements and totals are in every log, table, sealed file and message. A new field would have meant a second encoding of each, a
migration of sealed files, and a byte on every call. Instead the flag is in bits that were out of range: bit 56 of an amount, the top bit of a state in a
table, and bit 64 of a count, after which `paid_out` follows. Whatever holds no payout keeps its bytes, which a test compares with the old shapes.

We first thought of keeping `paid_out` in the upper half of `charged`. An old node would have read that as a huge charge without complaint. With
bits that it rejects, it fails instead. That has a cost of its own: a gateway of 0.2.0 drops a link on a message that it cannot read, so one customer's look-ups could
have cut every call on it. A replica therefore tells such a caller that it is busy.

No new mark says that a node knows the flag. The one for benching came in the same release, and already bars an older build from starting.

The simulator now offers every fifth claim as a payout, on the very same terms as its rivals. It at once reported tickets that "never ran" in calm
weather. Those seeds play a cluster that is not upgraded, which rightly refuses payouts. The simulated wallet now falls back on a call, so the check stayed as it was.

## The ledger

Redemptions only grow, so they lie beside the state as deposits do, under a running hash that copies, backups, scrubs and the nodes'
comparison all check. Keeping them in the state would have rewritten them all at every entry.

The daily limit and the switch are replicated, and set by a command. In the topology, nodes could have differed, and a limit cannot be
screened outside the log as a deposit's size is, since it depends on the order of entries. The limit counts 25 hourly sums, so no 24 hours pass it.
A calendar day would allow twice the limit around midnight.

A second reading of the rules on paper found these, all of which are built:

- A repeat must be answered before the generation, the limit and the pause. Otherwise billing crashes after redeeming, a rotation follows, the retry says
  "lapsed", and nobody pays a customer whose refund is nothing.
- A replay must take vouchers of ended generations, and only while the ledger waits for one.
- A restored ledger can hear of a switch late, from store nodes, so it cannot resume before they have all spoken.
- An emergency switch moves the ledger's time on by up to an epoch, which would have opened a new day's limit just when a thief is about.
- The audit must read redemptions, the store, the generation and deposits in that order.

A restore drops the redemptions in a killed node's log. One that no majority took may since have lapsed and been refunded. `resume` asks for
billing's count, because "have you replayed?" is a question that a tired operator answers with yes.

One case is left. The lost ledger redeems an id, its answer is lost, and a gateway signs the refund of nothing. Then come a restore and a rotation, before
billing tries again. The id has now lapsed, and the ticket has a second refund. Nothing is minted, since billing never paid and the next ticket is spent once, but a wallet
that took the first has lost that money.

## The wallet

A lane that is paid out stays among the lanes with a value of nothing. So every sum and plan passes it by, and it can still be proved again. We
meant to look it up in the background until it was redeemed, as with any open spend. But the provider knows whose nullifier that is, so each look-up
would say that this customer's wallet is awake, right beside its calls. Redemption changes nothing for the wallet, so it asks only once the generation has ended.
For the same reason `withdraw` skips the look-up that `balance` makes, and never pays out a ticket that was offered with a request.

The payee names a withdrawal. Running the command twice is then safe, with no "resume" command to know of.

The wallet's model withdraws among calls, kills, old backups and switches. Its 500 seeds made 2,496 payouts and 331 more that lapsed, and kept every sum. In a run of 30,000,
one seed never ended, with no payout in the way. A merge in an ended generation was lost in its source's last epoch, and its target stays held for as long as that spend could arrive.
The crossing then waits up to an epoch, and the model turns none at its end.

## Under faults

`chaos` proves one claim for two payees at once, or for a payout and a call. Billing redeems each voucher twice at once. Both runs had 6 such lanes and no violation.

| Run | Redeemed | Repeats | Second payees refused | Lapsed | Calls that won | Restores |
|---|---|---|---|---|---|---|
| `--seed 1 --lanes 60 --duration 60s --faults rotations` | 80 | 80 | 40 | 12 | 65 | 1 |
| `--seed 2 --lanes 60 --duration 90s` | 135 | 135 | 70 | 0 | 107 | 1 |

A cluster of 0.2.0 was upgraded node by node. Payouts were refused until it was provisioned again, and then until its last store node was new. A gateway that was
still old kept all its links when asked about a payout.

## Figures by model

A counter of money that rises with each call shows a quiet gateway's calls one by one, with their times, and a charge finds its record on a
store's disk. Rounding to cents would still show a large call. Adding once a minute shows a lone call in that minute. So a model's counters rise once
for every 20 calls, however long that takes. Recording the model in the store was never an option.

An epoch's date is noted only when it is 30 s off the expected one. A note for each epoch would have put a year's list into every write of the state.

## Checking the generations on paper

Before building, we tried to break the rules for generations where their model does not reach: two copies of a wallet, notices, privacy and rejoins. We found
no way to mint under the rules, and these ways to break them in code.

| Trap | What must hold |
|---|---|
| A refusal's own look-up searched the epoch before the spend's. In a generation's first epoch that picks the old store key, and says "not spent" | The generation comes from the spend's floor, or is named |
| A restore sets the epoch back, and the switch is made again in another | Tickets born in between could be spent under two store keys. A switch's epoch never changes |
| A notice names an epoch that turns before it is committed, and the retry signs a second notice with that number | The ledger fixes the epoch, and shows nothing uncommitted |
| A split in an ended generation opens its lane in today's epoch | That ticket is in the next generation and is no gate, so the money is lost. There are no such splits |
| One copy sends to a gate and has yet to spend it, and another copy sends to it again | All sends pass through one lane, whose refund tickets say which gates are used |
| Money returns to an ended generation after its gates are used | Only a late deposit brings a gate of its own, so a crossing waits for payouts. That wait lasts as long as a restore's pause |
| A wallet that crosses late is alone, and shows roughly how many deposits it has | Nothing helps. It belongs in the threat model |
| A thief's planted records are copied by rejoins | They are never signed with a newer key, but their charges stay in the audit |

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **W1 Flagged.** A replica can hold a losing payout's claim beside a served call's settlement, and that call must not be cashed. A ticket has only one refund, which depends on the payout's fate.
- **W2 Proved.** A proof and its refund ticket could not serve as a voucher, since one claim can be proved for two requests.
- **W5 Counted.** Money that has returned would otherwise count again when it is spent.
- **W7 Kept.** Neither a rollback nor a restore can then change it.
- **W9 Told.** Only an untold payout is sure to have no earlier refund ticket.

## What a payout shows

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

A payout is the one spend whose owner the provider learns, since billing pays a customer that it knows.

| Fact | So |
|---|---|
| Deposits less payouts is what a customer has spent in all, or still holds | After `withdraw all`, that can single out a wallet's only call to within a cent. The wallet says so first |
| A gateway can work out a voucher's id from a nullifier | A voucher can be matched to its own record in the store and to its request, and to no other spend |
| Its merges, split and page come just before the payout | Timing ties those to the customer, and any call or look-up close by. The wallet pays out only a ticket that no gateway has seen with a call |
| A question about a young payout names the customer | The wallet asks only if it catches up or `withdraw` is repeated. If that goes unanswered, each `renew` asks again |
| When a payout is half a lifetime old, the wallet looks it up, in case it was never redeemed | That names the customer. `serve` picks an idle moment in an epoch of chance. Other commands do it when they next run, so a call or a renewal may be close by |
| Where there was Groth16, the wallet reads that reference's slips | The provider sees that a reference is used again, and its earlier payouts. No disk ties a slip to a payout or a reference |
| After a rotation, the wallet looks up each of its payouts before it moves its credit | The provider sees when that customer's wallet woke, and its crossing and first call follow |
| The ledger keeps a voucher's id, its amount and a hash of its payee, in order. So do its keepers and their spares | Whoever has such a disk, or a store node's certificate, can test a guess at a payee. Nothing there names a deposit or a call |
| A stolen gateway can sign any voucher, and take an honest payout's id for its own payee. It can void old payouts, whose wallets get the money back | It cannot redeem. Billing's hold, its check of what the customer paid in, and the daily limit bound the loss. `audit` fails once more is redeemed than was paid out, unless the thief has written records to match |
| The provider can refuse to redeem a voucher | As it can keep any reserve. The voucher is signed, so its holder can show what is owed |
