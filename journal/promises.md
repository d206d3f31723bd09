# What Quietmeter promises, and what the last record checked

A model that wrote none of the code listed the promises of the brief and the manual for 0.3.0. Another brought the list up to 0.4.0, and added 116 to 125.
It read the pages on faults, homes, money and changes again, and only searched the others. The numbers are those of the rules in `tests/bugs/promises`.
**Less** marks where the manual promises less than the brief.

The last column says how often [the record of 0.4.0](record-against-promises.md#the-record-of-040) was held against a promise. A rule may cover only the part that clients can see.
"No" means that this record says nothing about it, whatever other tests do. The results are on that page.

## Spending once

| # | Promise | Checked |
|---|---|---|
| 1 | No nullifier runs the backend twice, on any gateway, despite any crashes and partitions. **Less:** only while its shard, or its home's, has at most one damaged disk of three or two of five, and not across a `reopen` | 873 |
| 2 | A nullifier is on a majority of its shard's disks before the backend runs. If its ticket has a home, that is the shard there | In part, as 9 |
| 3 | Of one proof sent to several gateways at the same moment, at most one runs. Exactly one does if all replicas are up and its home is open | 74 |
| 4 | Of two different proofs of one ticket, as from a copied wallet, at most one runs | In part, as 1 |
| 5 | A false or altered proof, or a true one on another request, gets 400 `invalid_spend`, runs nothing and leaves the ticket unspent | 7,152 |
| 6 | A spend that was served gets 409 `already_spent` with its ticket, even after its root has aged or the price has risen | In part, as 24 |
| 7 | A record is deleted only once its ticket can no longer be proved, so pruning never lets a spend run again | No |
| 8 | Records from before `epoch - lifetime - 2` are deleted, and the audit keeps their totals | No |

## Refusing

| # | Promise | Checked |
|---|---|---|
| 9 | A gateway that reaches no majority of a shard never runs the backend for it | 6,870 |
| 10 | That refusal is 503 `shard_unavailable`, with `retryable: true` and `Retry-After` | 8,388 |
| 11 | It comes within 3 s | 383 |
| 12 | After a retryable refusal the very same request may succeed, here or at another gateway | In part, as 25 |
| 13 | `not_spent` is said only on a majority's word, and never of an accepted spend within its lifetime. **Less:** with a home it says only that the ticket has not been charged | 10,416 |
| 14 | `stale_root`, `payment_required`, `payouts_closed`, `generation_ended` and `ticket_barred` mean that the ticket is unspent, in the sense of 13 | In part, as 13 |
| 15 | A gateway's `/readyz` is 503 while it reaches no shard or lacks the current seed | In an earlier run |

## Roots and deposits

| # | Promise | Checked |
|---|---|---|
| 16 | Every gateway accepts a proof under any of the last 64 roots, also just after a restart. **Less:** only if its epoch is the current one or the one before | 12,139 |
| 17 | A proof under an older root is refused alike everywhere, as `stale_root` | No |
| 18 | A new deposit is spendable at every gateway within 3 s of its root. **Less:** not at a gateway that is cut off from the ledger, which answers `root_unknown` | 1,509 |
| 19 | That bound also holds while one ledger node is dead, frozen or cut off, since a watcher moves on after 1.5 s | 319 |
| 20 | A deposit that billing was told is `funded` stays in the tree at that index, through any faults within the budget | 430 |
| 21 | A code is funded once: a repeat says `already_funded` with the same index, and another amount or payment is refused | 2,089 |
| 22 | No two signed heads of one height differ in root or size, and no gateway's height or epoch goes back | 12,487 |
| 23 | Epochs advance one at a time, and no single clock hurries them | 146 |

## Refunds

| # | Promise | Checked |
|---|---|---|
| 24 | Every reply, retry and look-up for one nullifier gives the same refund ticket, byte for byte, at every gateway | 872 |
| 25 | An accepted spend's ticket can always be obtained. **Less:** only within the credit's lifetime, and not across a `reopen` | 859 |
| 26 | A ticket is signed with its generation's key, names the spend's salt and state, and refunds at most the reserve | 872 |
| 27 | A call whose gateway dies is refunded in full within 10 s, unless its charge reached a majority. If its second claim had not left, that waits until it is sent again or cancelled | 302 |
| 28 | A running call keeps its charge unless its gateway dies, stalls or loses a majority for about 5 s | 6,011 |
| 29 | A reply that left without its ticket can have it fetched later | In part, as 25 |

## Money and bills

| # | Promise | Checked |
|---|---|---|
| 30 | Charges and payouts never exceed deposits, for each wallet and in all. **Less:** not once a gateway's keys are stolen | 83 |
| 31 | `audit` is exact to the nano-dollar: it equals the sum of all wallets' charges, fees, payouts and deposits | 8 |
| 32 | An audit holds every spend signed before it began, and its `charged` never falls | 102 |
| 33 | A call is charged the base fee plus the usage that the backend reported, and never more than its reserve | 7,386 |
| 34 | A backend's error costs the base fee, and a call that reached no backend, or got 401 or 403, costs nothing | 85 |
| 35 | A stopped call never costs more than the finished one, and at least 80% of the work done | 31 |
| 36 | A stream that the backend breaks off ends with an `error` event and a ticket, and is charged an estimate in the caller's favour | In part, as 37 |
| 37 | The caller gets the backend's own answer to its own request, in order, and a cut answer never looks whole | 13,298 |

## Stored state and privacy

| # | Promise | Checked |
|---|---|---|
| 38 | No file, log or metric of any node or relay holds a caller's address | 2,675 |
| 39 | None holds any part of a request, or a nullifier | In part, as 38 |
| 40 | Only the ledger holds commitments. **Less:** the brief says that no stored state holds deposit ids | In part, as 38 |
| 41 | Stored state does not link nullifiers: a minute after a call a store's disk shows only its epoch and batch. **Less:** the last minute's order, a crashed node's log and the amounts do link | No |
| 42 | The backend sees the request and the listed headers, and never the spend or the address | 6,870 |
| 43 | A relayed wallet never connects to a gateway after `init`, even when every relay has failed | 8 |
| 44 | A relay cannot read a call, and a gateway does not get the caller's address or headers | No |
| 45 | Private sealing keys are in memory only, and erased within two periods | No |

## The wallet

| # | Promise | Checked |
|---|---|---|
| 46 | A wallet can be killed at any moment, and shared by any number of processes, with no loss | No |
| 47 | `balance`, `pending`, `expired` and `withdrawn` add up with the charges to the deposits | 5,839 |
| 48 | After the faults end, `cancel` and `balance` leave nothing `pending` or `unresolved` | 83 |
| 49 | One request of an app is charged at most once. It runs again only after a full refund | 12,310 |
| 50 | A call runs at most once, whatever a relay does | 11,440 |
| 51 | An error with `x-should-retry: true` means that the call was not charged and cannot run later | No |
| 52 | `quietmeter-cost`, the receipt and `history` give what the call was charged | 6,162 |
| 53 | A call fails within bounded time: after 12 s with no gateway, 30 s with a failing relay, and nine minutes of waiting for money | 25 |
| 54 | An answer whose gateway falls silent ends in an error once another gateway shows its call as settled | In part, as 53 |
| 55 | A dead or silent relay is passed over, and a call there keeps its refund | In part, as 67 |
| 56 | A call outlasts a restart of its only relay within 30 s | No |
| 57 | A wallet halts or says `provider_inconsistent` only if the provider contradicts itself or stays behind a head | 6,276 |
| 58 | A wallet pays again by itself once the faults end | 17 |
| 59 | Each built-in call costs one base fee, and with notes also pays for its lanes and its page | 9,855 |
| 60 | `--max-call` and `--max-day` are never exceeded by calls | 8 |
| 61 | A backup of a wallet, taken at any time, catches up and neither pays twice nor loses money | 39 |
| 62 | A running wallet renews its credit, so that it never expires | In part, as 87 |

## Relays

| # | Promise | Checked |
|---|---|---|
| 63 | When a gateway drains on SIGTERM, no call fails. The same goes for a relay | No |
| 64 | When a gateway dies, new calls go elsewhere at once, and when it freezes within 1.5 s | In part, as 67 |
| 65 | A caller's hanging up stops the call at the gateway within 100 ms | 18 |
| 66 | A relay shows only signed heads, and none before the switch to its generation | 34 |

## Faults that refuse no call

| # | Promise | Checked |
|---|---|---|
| 67 | No call is refused when one store node dies, stalls or is cut off | 2,767 |
| 68 | No call is refused when a store node returns on an intact, old, empty or damaged disk | In an earlier run |
| 69 | No call is refused when one gateway dies | In part, as 67 |
| 70 | No call is refused when messages are lost, late, repeated or reordered | No |
| 71 | No call is refused while one ledger node fails, or the whole ledger is down | In an earlier run |
| 72 | If the ledger is down and so is every gateway with its last root, wallets fall back within 16 s, or 30 s more through a relay, unless the lost roots span over 15 to 30 s | No |
| 73 | No call is refused when one of three regions is lost. One that was offered to its home waits, and off a model's route may end as "may have run" | In part, as 67 |
| 74 | A dead store node is covered within about 6 s, and then a second can restart or lose its disk with no operator | No |
| 75 | After `replace_after` a silent store node's seats move | No |
| 76 | A wrong clock at a store node or gateway costs at most a full refund, unless it makes round trips seem over 2 s | No |

## Faults that cost availability

| # | Promise | Checked |
|---|---|---|
| 77 | Crashes, restarts on intact disks, pauses and network faults are free in any number: when they end the cluster becomes healthy with no operator | 17 |
| 78 | A shard serves again as soon as a majority of it is reachable | In part, as 58 |
| 79 | After every node loses power, the cluster opens by itself with nothing lost | In an earlier run |
| 80 | With more empty disks than the budget, the shard refuses and never runs a spend twice | No |
| 81 | One ledger disk of three that is empty or old catches up with no operator | In part, as 77 |
| 82 | No node exits or panics because of a fault within the budget | 2,733 |

## Payouts

| # | Promise | Checked |
|---|---|---|
| 83 | `withdraw` with the same payee prints the same voucher and withdraws once, even if it is killed | 117 |
| 84 | A voucher is `redeemed` once, for its own amount and payee, and every repeat says `already_redeemed` | 117 |
| 85 | A voucher is either redeemed, or lapses at a rotation and returns to the balance, and never both | 200 |
| 86 | No more than the daily limit is redeemed, and nothing while payouts are off or paused | 108 |

## Rotation, revocation and restore

| # | Promise | Checked |
|---|---|---|
| 87 | Wallets cross to a new refund key by themselves and keep their money, less fees and lanes of two base fees or less, even if killed or asleep through several changes | 83 |
| 88 | After a switch, no gateway that has heard of it sells a call for old credit (410 `generation_ended`), and old refunds can still be fetched | 1,378 |
| 89 | `rotate` and `status` name each gateway that has not confirmed the switch | 1 |
| 90 | Forged old credit crosses only up to the forger's deposits | No |
| 91 | Once `revoke` succeeds, that certificate can write nothing, also at nodes that restart or return | No |
| 92 | A restore of the ledger from a backup of any age keeps every deposit, spend, switch and revocation, and pauses payouts | 3 |
| 93 | After a `reopen`, every promise holds for calls that ended before the time that it reports. **Less:** the brief knows no such exception | No |

## Scale

| # | Promise | Checked |
|---|---|---|
| 94 | The design serves 250,000 calls a second on 48 gateways | No |

## Operation, limits and health

| # | Promise | Checked |
|---|---|---|
| 95 | A store or ledger node is added, drained or replaced by the runbook's steps while calls go on, and with any faults in the budget the change ends with no further command and no deposit or spend lost | 6 |
| 96 | A call that the wallet says ran and was charged did reach the backend | No |
| 97 | A flipped bit, a torn write, or a file that is cut short or missing is found by a checksum, and the node mends itself from its peers without serving the damage | No |
| 98 | A full, failing or hung disk of one node refuses no call, loses nothing, and needs no restart once it is mended | No |
| 99 | A store node that is slow costs a claim only the way to the next majority | No |
| 100 | When one ledger node fails, even the leader, deposits, redemptions, epochs and starts of nodes go on | In part, as 19 |
| 101 | The cluster works with round trips between regions of up to 2 s, which is what the topology accepts | By hand, earlier |
| 102 | After a clean stop of every node, the ledger, its keepers and a majority of a shard are enough to open it | No |
| 103 | Two ledger disks of five may be empty, damaged or rolled back | No |
| 104 | An old process that outlives its replacement has no vote, and exits when it hears of it | No |
| 105 | A change of prices, relays or certificates is read within a second with no restart, and a call keeps the prices at which it was quoted | No |
| 106 | A cluster is upgraded from 0.3.1 one node at a time, and wallets of 0.3.1 keep their money | No |
| 107 | A deposit outside the limits, or to an expired code, is refused and leaves the code usable. `POST /v1/deposits` answers only once a published root holds every funded code | No |
| 108 | A reserve is the smallest public tier that covers the price, unless no tier fits the balance or a cap | No |
| 109 | A request body of up to 32 MiB is taken if it arrives within 120 s, and a backend may be silent for 600 s | No |
| 110 | `status` works with any part of the cluster down, says `healthy` only when nothing needs attention, and names each problem | No |
| 111 | A gateway, and a relay, keeps within its `memory`, and paying callers come first under floods | No |
| 112 | On SIGTERM the wallet's proxy takes no new request, and gives running calls a minute to end | No |
| 113 | The backend's key never reaches a caller | No |
| 114 | A deployment takes a first deposit to a first paid call, and survives a restart of everything, by the README's commands alone | No |
| 115 | A gateway that has had no ledger since its start serves nothing, and one that keeps running serves every tile and head without the ledger | No |

## New in 0.4.0

| # | Promise | Checked |
|---|---|---|
| 116 | A paid answer outlives its relay and its connections, and is charged once | 1,726 |
| 117 | A home closes when it has lost its majority, at a restore or on command, and for no other fault. Its region can get a new one | 15 |
| 118 | With notes, the 24 words alone recover the whole balance | 40 |
| 119 | An allowance's holders spend at most its amount, and its owner can take back the rest | By hand, earlier |
| 120 | A token's calls are never charged more than its cap | No |
| 121 | A WebSocket's messages arrive once and in order, and a session is charged for no more than its work | By hand, earlier |
| 122 | Each call of a JSON-RPC batch or an MCP session gets its own result, and runs once | By hand, earlier |
| 123 | A conversation stays on its server while others come and go, and an id always goes to the server that made it | By hand, earlier |
| 124 | The npm package pays by the same rules as the wallet | By hand, earlier |
| 125 | A `balance` that is `current` is exact, unless a restored snapshot has missed calls of another size or purse | By hand, earlier |
