# One payout for a reference

## The problem

Billing pays a reference once. A wallet that withdraws for it twice has lost the second amount until somebody voids that voucher, by default for half a year.

A restored snapshot learnt that it was old only by spending a ticket that its original had spent. So each payout also spent a *witness*, the lane that had gone unused the longest, and each fix
added a case: a gateway's note for wallets with no lane left, the ledger's word of whom it had paid, doubts about both, and `--new` to overrule the doubts. Two more cases then took $16 for a reference of $8 on real processes.
A voided payout's lane was witness and payer at once. And an emptied snapshot closed its payout while the ledger was down, and never asked about it again.

The root is that a copy had to guess which ticket another had used. Nothing that it could ask for was named by the reference.

## What we built

A reference has eight places in the store, named by the secret. A copy reads them, files a *slip* that names its ticket, reads them again, and asks for a voucher only if every other ticket there is dead
([W10](../docs/groth16.md#how-it-works), of which [the importer](importer.md) keeps the reading). `Withdrawing` decides each step from the lanes and from what the run has heard, with no clock, socket or secret, so the wallet's model runs the very rules.

| Option | Why not |
|---|---|
| Ask the ledger | It hears of a payout only after the money has left |
| A name without the secret | A stranger could use up a reference |
| One place | A page is filed once, and a reference may be used again after a void or a lapse |
| File the slip with the payout, in one request | Two copies that have both read nothing both pay |
| The split that gathers the amount pays for the slip, at a page's ten base fees | This was the plan. `withdraw 8` of a deposit of $8 would fail, and so would `--instead-of` after it. Both are in the manual, and the second bug begins with them |
| **The payout's own proof files the slip, with no claim and no fee** | Chosen. A payout also costs one fee less than with a witness |

A proof that is not claimed can be made again at no charge, so the gateway first files a *tally*, a page that gives one of the ticket's two slips to that name. A payout has 16. At worst one base fee thus buys four pages,
33 times the disk that it buys otherwise. That takes a lane of a cent and payouts that are on, and pages are refused first when room is short. The notes that this replaces gave each payout 256 records, about as much as its 32 pages.

## What the plan had missed

- **A slip that is only found is not yet safe to pay from.** A copy goes on with another's unspent ticket, which saves a fee and is the only way when the ticket holds everything. But places are not read at one moment, so the reading
  must have begun after that slip was seen.
- **Two copies could cancel each other's tickets in turn.** Both now prefer the ticket in the first place.
- **A copy that has not seen a slip can pay out its ticket for another reference.** The plan took any payout for the answer, and the two vouchers would compete. Calling the ticket dead is unsafe, since the first copy may have had a voucher for it too. So that reference is refused.
- **A slip could expire long before its payout,** if a run was resumed months later. One that is over two epochs old is filed again.
- **Old payouts cannot be given slips.** A salt confirms a guess at a reference, and does not tell it. So each old state catches up and reads the old signs (W11): `paid_to` and the look-up of 0.3.1's notes stay, as readers of stored data.
- **Catching up once is too little.** We reasoned that a gateway which reads slips refuses old wallets. A model that tested this on real processes had an old copy withdraw at another gateway, in the middle of the upgrade,
  and $11 left for a reference of $8. So each new payout catches up, until one has done so 30 epochs after the first. An old copy that withdraws later than that, or at the very same time, is still missed.
- **That catching up shows every lane beside a named payout.** Each of those tickets is renewed before it pays for a call.
- **A tally bounded names, and not pages.** The gateway passed on the caller's floor, so one unspent ticket filed eight pages under two names in eight epochs. It now lowers the floor to 0, which wallets send anyway.
  Refusing other floors would do too, but any filing's floor may be lowered, so this needs no new error.
- **A slip's proof was saved as a spend that might be claimed,** and closed when its request ended. A kill in between left the amount pending, and a whole deposit could not leave for another reference.
  It is now saved as closed. The model missed this since it cancels everything before it counts what is pending.
- **A gateway of 0.3.1 answers 404 for pages and slips,** before it reads a spend's version. The wallet gave up with that gateway's words. It now treats both as it does [a refused version](old-programs.md).

A slip does not name the split. A copy that meets an unknown slip is out of date anyway, so it catches up, and so reaches the ticket. One that is too old for that looks the ticket up, and refuses unless it is dead.

## How it is tested

Three copies race for three references in the model, amid kills, snapshots, lost and late messages, voids, redemptions, switches and pruning. The model's store asserts the promise at each payout and each voucher.
Most payouts there are whole deposits, since copies that split one lane find each other out by that, and would hide a missing rule.

Six mistakes are planted in the process that carries out the steps, and each is caught: no slip, no second reading, stopping at a free place, passing an unspent ticket, taking an error for a free place,
and taking a redeemed payout for dead. The fifth went unnoticed in 3,000 seeds while one read in 60 failed, since a copy has to miss a slip in both readings. With that mistake, every other one now fails.

## What it costs

Sixteen reads, two pages and one more proof for each payout. A payout now needs the shards of nine pages as well as its own, so a shard that is down stops more of them, with an error that says to try again.

## Two repeats that old releases left

A tester, a model, showed both on the way from the suspicion to a test.

- **An old copy at an old gateway.** While gateways roll, an upgraded copy pays out with a slip, which 0.3.1 does not read: $17 left for one reference. Having new gateways refuse slips until no old one is left needs a list of all gateways,
  and a dead one would stop payouts for good. But an old gateway asks the ledger before every payout, and the ledger is upgraded first. So the ledger tells such a gateway that payouts are off.
- **A second reference that 0.3.0 served.** It left no trace, and only a state that knew itself to be a backup doubted its payouts. A disk snapshot does not know. Now every state doubts an open payout of 0.3.0.
  The only copy of a wallet then has to pick another amount, which is a refusal in place of a loss.
