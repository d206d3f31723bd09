# The promises of 0.5.0, and what checks each

A model that wrote none of the product listed what the brief and the manual promise, and held that list against [the recorder](../tests/README.md#the-recorder) and `quietmeter-lab chaos`.
[The last check](last-check-of-0.5.0.md) has the runs. [The list for 0.4.0](promises.md) quotes a manual that has since been rewritten.

**R** is the recorder, and **C** is chaos. **New** marks a check that was added for this list, with a breach that is planted in each run. A dash means that neither checks it, and that only tests without random faults do.
**Less** marks where the manual promises less than the brief.

## The brief

| Promise | Checked by |
|---|---|
| No nullifier is accepted twice, on any gateway, despite crashes and partitions. **Less:** only within the budget of lost disks | R, C |
| Of one proof in two regions within a millisecond, one runs at most, also across a cut | R, C |
| A majority holds a nullifier before the backend runs. **Less:** with a home, a majority of the home | R, C. R also cuts the power at that moment |
| With no majority a gateway refuses, retryably and within 3 s | R, C |
| Every gateway takes the last 64 roots, and refuses older ones alike | R, C |
| A deposit is spendable everywhere within 3 s of its root. **Less:** not at a gateway that is cut from the ledger | R, C |
| A spend has one refund ticket, the same bytes everywhere | R, C |
| That ticket is always obtainable, within 10 s of a gateway's death. **Less:** for a lifetime | R, C |
| Old records are pruned, and their tickets stay spent | R with short epochs, C |
| Charges never exceed deposits. **Less:** a stolen gateway or store certificate can mint | R, C |
| No stored state has a client's address or a nullifier | R, C |
| None has a deposit's id. **Less:** the ledger has each commitment | R, C |
| None links nullifiers. **Less:** a log has the order of its last minute | – |
| A false proof runs nothing | R |
| 250,000 calls a second on 48 gateways. **Less:** the manual says that this is not met | – |

## Answers and bills

| Promise | Checked by |
|---|---|
| An answer is the backend's own, byte for byte, and a cut one never looks whole | R, C |
| What is charged arrives, but for [the listed losses](../docs/spec/calls.md#what-is-still-lost): chats, jobs, streams, units, batches, tools of both transports, subscriptions and Realtime | R |
| An answer outlives its relay, a parked one its gateway, and a repeat collects it (A12, U8) | R |
| A request is charged once. Only a model's text runs again, after a full refund | R |
| `x-should-retry` means that nothing ran or was charged | R |
| A charge is the reported usage. A failure costs the base fee, and an unrun call one less | R, C |
| A hang-up stops the call, which pays for 80% of its work or more | R, C |
| A call is free only if its gateway dies, stalls or loses the shard | R, C |
| Receipts, headers and the history give the charge | R |
| A call fails within the times of [the guide](../docs/pay/apps.md#how-long-a-failure-takes) | R in part: it must end within two minutes of the healing |
| Each dialect's counts, estimates, output caps and withheld replies | – |
| A long reply's limits of an hour and ten minutes, and a session's hour | – |

## Wallets

| Promise | Checked by |
|---|---|
| A killed wallet loses nothing, and processes share one | R |
| The balance and the history add up to the deposits, and nothing stays pending | R |
| The words, and a backup of any age, find all the money | R |
| Devices pay side by side, and never twice | R |
| Holders spend at most their allowance, a grant counts once, and take-back ends it | R |
| `--max-day` holds across kills | R |
| So do `--max-call` and a proxy token's cap | **New** |
| Fees are those of the manual | R |
| Wallets cross a rotation by themselves, also beside open calls | R, C |
| A running wallet's credit never expires | R with short epochs |
| An honest provider never looks like a cheat | R |
| A price that has doubled is refused, a contradiction halts the wallet, and `repair` mends a file | – |
| The proxy serves only its own user, origins and tokens | – |

## Paying in and out

| Promise | Checked by |
|---|---|
| A code is funded once, and stays where billing was told | R, C |
| A top-up pays once, and a gift funds one wallet | R |
| A reference gives one voucher, which is redeemed once or lapses | R, C |
| A voucher is paid or voided, never both, and a void returns its money (W6) | **New.** Half of the devices' vouchers are voided and redeemed at once, at different ledger nodes |
| Nothing is redeemed while payouts are off | R |
| The daily limit holds | – |
| The audit is exact, and never falls | R, C |
| The checkout funds or refunds each card payment | – |

## Homes

| Promise | Checked by |
|---|---|
| A ticket is barred only for a cause, and a closed home bars every racer (H6) | R |
| A call that ran is never called unspent (H8) | R, C |
| A home closes only for a fault or a command, and its region gets a new one | R |
| A silent region's home closes in about 3 s (H7) | **New.** The recorder had only asked whether it was closed after 30 s |
| Any other waits 10 s, and a blip costs no home | **New,** with three scenes |
| Relays name a silent home (H11) | **New** |
| A call that had left for it waits about 10 s | **New.** A refusal counted as a breach, but a wait of any length passed |
| A lying relay steers no call | – |

## Faults and operations

| Promise | Checked by |
|---|---|
| Each [survived fault](../docs/spec/faults.md#survived) refuses no call | R, C. Only C fills a disk |
| The cluster heals by itself, no process exits or panics, and wallets pay again | R, C |
| A shard with too many empty disks stays shut, and `reopen` loses nothing if the gateways ran on | R, C |
| A restore keeps deposits, spends and payouts, and heads never fork or go back | R, C |
| A revoked certificate can do nothing | C |
| `rotate` names a gateway that lacks the switch, and old credit buys no call | R |
| Nodes are drained, replaced, renewed and rolled from the last release with no failed call | R |
| `status` names each node that is down | **New.** C checks only that it does not say healthy |
| A light caller gets a fair turn | R |
| A pool passes over a dead server | C |
| Affinity, tags, memory limits, and service under overload | – |
| Kubernetes, systemd, nginx and the alerts | – |

## Privacy

| Promise | Checked by |
|---|---|
| No file, log or metric has a request, an answer or an address (P1) | R |
| No node stores a payee's reference, and a relay keeps no files | **New** |
| A wallet's files hold no prompt | **New** |
| A reserve is a public tier (P2) | **New,** for signed spends |
| The backend gets no header of the caller's | R |
| A wallet never goes round its relays (R3) | R |
| A store's tables show no amount (S26, S27) | –. A search from outside would have to guess the encoding, and would pass for that reason alone |
| Sealing keys are never on a disk, sizes are padded, and wallets look alike | – |
