# Harms that the defaults did, and how each ended

A model reviewed the manual of 0.3.1, and listed what could hurt a user or a provider who changed no setting. The manual admitted each one somewhere, so none broke a promise, and none was a known issue.
But writing a harm down does not remove it. Each needs one of three ends: a fix, an argument that no design removes it, or the name of a design that would.

The designs that are not built are on paper, unless a measurement is given.

| Harm | End |
|---|---|
| The provider could add a relay of its own to the list, and see addresses | **Fixed:** [a new relay needs consent](relay-consent.md). The first list is still the provider's word, since no wallet can tell who runs a machine |
| `init` shows the provider the user's address | **Fixed** for [a relay's URL with the deployment's id](relay-consent.md#the-first-contact). **Not built** for [a gateway's URL alone](#the-first-contact) |
| A restored backup links all calls since | **Not built:** [purses](#purses) |
| `balance` after a cut call shows every lane | **Not built:** [purses](#purses), or a renewal |
| A store's log pairs 38% of turns, and a crashed node keeps it | **Not built:** [charges in sums](#charges-in-sums) |
| Roots and prices can sort or mark wallets | **Not built:** [announcing them ahead](#roots-and-prices-announced-ahead) |
| Any local user could spend through `serve` | **Fixed:** [it serves only its own user](bugs/serve-and-new-prices-were-open.md) |
| A new model was accepted at any price | **Fixed:** [it is held to twice the dearest accepted](bugs/serve-and-new-prices-were-open.md) |
| A second equal payment of a code passed for a repeat | **Fixed:** [it is called in doubt](unnamed-payments.md). Without a `payment` the two requests are the same bytes, so no ledger can say more |
| A call could be paid twice after a crash of the machine | **Fixed:** [the guard is saved with the spend](paying-once.md) |
| A call can run twice | **Not built** for a model's call that was refunded. **No design** for a repeat that differs. See [below](#a-second-run) |
| Memory pressure, or a library caller's pause, lost a paid answer | **Fixed** within ten minutes and a row's room: [rows](rows.md), [who gives way](table-of-streams.md#who-gives-way), [resuming](wallet-resume.md). Beyond those, **not built** while the machine runs, and **no design** while it sleeps. See [below](#a-reader-that-stops) |
| A good answer can cost only the base fee | **Not built:** [declared success](#declared-success) |
| An unreported job can cost `max_units` | **Fixed** for streams, whose [cost is declared](declared-billing.md). **Not built** for [other replies](#declared-success) |
| A stall of 5 s makes running calls free | **No design** [removes it](#a-stalled-gateway). Instalments would shrink it |

## The first contact

A wallet that is given only the provider's name has nobody else to ask. So the harm goes only if `init` refuses that form, or if the program brings relays or Tor of its own.
Built-in relays [were rejected](relay-consent.md#the-first-contact). A refusal would be a small change, and would end the shortest way to start.
[The manual](../docs/threat-model.md) leads with the safe form.

## Purses

A backup knows only its lanes' old tickets, so it follows them through the store one spend at a time, and [the provider sees the chain](../docs/threat-model.md).
After a cut call a wallet may be a snapshot, so `balance` asks about every lane, whose next calls are then tied together.

Both come from copies that share lanes. In the design, each device pays from a *purse* of lanes of its own, and now and then files an encrypted page of where they stand. A restored wallet is one more device.
It finds the newest page, follows only the spends since, and takes the purse's money back. That still links the calls that the last page lacks, a few dozen for each lane, in place of all since the backup.
Pages would add up to a sixth to the store's disk. [The store keeps pages](pages-in-the-store.md) already, but wallets file only slips.

For `balance` alone there is a cheaper way: renew each lane that it has asked about before that lane pays, as [a deposit's](bugs/balance-shows-first-ticket.md) is. That costs a base fee a lane, and leaves only timing.

## Charges in sums

The guesser that pairs [38% of turns](arrival-order.md) needs both the order and the charges. A log must have its order to be cheap, so the design takes the charges away. A gateway masks each refund with a pad from the
nullifier, which no server keeps. It books zero in most records, and now and then the sum of many.

With both amounts hidden, [sorting by amount paired 2.2%](bugs/stored-amounts-pair-calls.md), where chance is 2.1%. That was not measured on a log, whose order would still pair the calls of a few steady users.
The price is that a crashed gateway's last sum is lost, so the audit becomes a lower bound. It can begin only at a switch of generations.

## Roots and prices announced ahead

Wallets use what they fetched last, and they fetch at slightly different times. So a provider that changes things quickly [sorts them](../docs/threat-model.md).

In the design, a head announces the next checkpoint 20 s before it takes effect, every 30 s, and running wallets name only checkpoints. All then change together, provided that they refuse one that was not announced.
A new depositor and `wallet call` would still name the newest root.

Prices have no worked design. The same idea should serve: a table takes effect at an announced time, and a refusal brings on no fetch. The operator would wait a minute or two for each change.

## A second run

A wallet pays again for a model's call that was refunded in full, as when its gateway died. The model may then run twice, for one charge. That is a choice: on other routes the wallet reports `answer_lost`,
and it could here. The user would get an error in place of an answer, and would most likely ask again.

A relay can also keep a refused spend and deliver it later. The wallet has that ticket decided before it pays for an identical request, [for ten minutes](../docs/pay/apps.md#repeats). If the late run's gateway dies, it is refunded and the repeat runs too. [Refusing that repeat](paying-once.md#what-it-costs) would make every outage's 503 final. A repeat that differs
looks like any new call, so no wallet can tell that it should not run.

## A reader that stops

An answer must wait somewhere while nobody reads it. The gateway holds it for ten minutes, and the wallet reads 16 MiB ahead. [Past those it is lost](../docs/spec/calls.md#what-is-still-lost).
A second process that reads on into an encrypted file would end that for any pause on a running machine. [A prototype](bugs/suspended-call-blocks-wallet.md) without the encryption kept 32 MB through 75 s.

On a machine that sleeps, nothing reads. A gateway cannot tell that caller from one who will never return, and its room is finite, so every design drops the answer at some time.

## Declared success

The meter still tells a failure inside a 200 by its shape and by English words, and gives the caller the doubt. So [a short, plain answer costs only the base fee](../docs/sell/pricing.md#what-a-call-is-charged).
In the other direction, a reply that is no stream, was passed on, and ends with no report costs `max_units`.

Both are guesses at what only the operator knows. A route could declare what its success looks like, and what any unreported reply costs, as it [does for streams](declared-billing.md). The word lists could then go.

## A stalled gateway

The store cannot tell a silent gateway from a dead one, and only the gateway knows what a call has cost. After some time the store must decide without it, or a dead gateway's callers never get their lanes back.
Charging them anything would bill for work that may not have been done. So it refunds, and [a stall that long is free](../docs/spec/faults.md#what-costs-revenue). A longer lease only moves the line, and delays every orphan's refund.

Paying for a long stream in instalments, each settled by itself, would bound the loss to the open ones. It would cost a proof and a write for each.
