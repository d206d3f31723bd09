# Checking the books from outside

[Chaos](chaos.md) drives forged lanes and one real wallet, and its checker grew beside the features that it checks. Rotation and payouts are where money could be
minted or lost, and much of their logic is in the wallet. So the promises were listed again, and a second check was written that shares no code with the lab.
This is the work of a language model that wrote none of the code under test. It is no outside audit. The same model made the fixes below, apart from that of the sealing keys. A second has [read them](#a-second-reading).

## What is promised

| Promise | Source | Chaos | `tests/reconcile` |
|---|---|---|---|
| No nullifier runs twice, and a retry gets the same ticket | Promises 1 and 4 | `runs_once`, `one_ticket` | Signed spends go to every gateway at once, and again later |
| No acceptance without the shard | Promise 2 | `needs_majority` | |
| The last 64 roots, each within 3 s | Promise 3 | `root_window`, `root_in_time` | |
| A ticket can always be had | Promise 4 | `no_stranded_refund` | No wallet ends with anything pending |
| Balances, charges and payouts add up to deposits | Promise 5, W5 | `audit_exact` | For each wallet and against the audit, to the nano-dollar |
| Stored state names no payment | Promise 5, P1 | Files are searched for nullifiers and deposits | |
| A fault costs time, and never a right answer | docs/spec/faults.md | `right_answer`, `right_charge` | Each answer is its own call's, and each charge one run's price |
| An old or empty disk catches up first, and nothing confirmed is lost | docs/spec/faults.md | `never_forgotten`, `deposits_kept` | Disks are emptied, and deposits are made amid faults |
| One ticket for a call | C13 | | No call is charged twice, or charged after the app was told to retry it |
| A voucher is paid once or lapses, and a killed `withdraw` loses nothing | W1 to W3 | `paid_once` | Each `withdraw` is first run under a kill timer. Each voucher is redeemed twice at once |
| Users keep their money through a switch, less the listed fees | K4, docs/spec/wallet.md | The real wallet's balance | Wallets are killed as they cross, and one sleeps through every switch |
| A planned rotation fails no call for good | docs/spec/wallet.md | A gateway's final refusal of the real wallet is a violation | The first rotation has no fault beside it, and no call may fail |

Neither shows that a sync is durable, that an ended generation buys nothing, that a running call keeps its charge, or P2 to P4 and links between nullifiers.
Those are left to the simulator, the thief's test and the privacy tests.

**The method of `reconcile`.** Its backend numbers each run and reports that number as the output tokens. So every charge in a wallet's history names one run, and
no format has to be parsed. Sixteen callers use four proxies. It kills and pauses each kind of node, empties a store's and a ledger's disk, and stops all stores,
gateways or ledger nodes at once. It has no partitions. With "a majority of one" planted, one round gave 66 violations.

## What it found

No run had a double spend, a voucher paid twice or a nano-dollar unaccounted for. Three faults of the wallet failed calls for good that had cost nothing.

| Seen | Cause | Now |
|---|---|---|
| Chaos, seed 2 of `rotations`: a call ended with a final 400 after 36 s | After a long outage the last offer is stale, and `stale_root` is not retryable at a gateway | The proxy answers 503 and tells the app to retry |
| `reconcile`, seed 2: nine calls ended as "may yet run" in under 5 s | A switch has each relayed call close its ticket (C13). Closing gave up at its first failure, and three store nodes were paused for 6 s | Closing has what is left of the call's 12 s |
| Chaos, seed 4105: nine calls in 11 s were refused because "the sealing key has changed out of turn" | Not established. The keys had turned in order, one gateway was revoked, and both relays were being struck. Probably an old key and the current one were offered by turns, and each change counted as a break | [Changes between the same two keys count once](#keys-that-go-to-and-fro). Chaos prints such a stop and does not count it as a violation |
| Once, `withdraw` said that $0.00 of $1,984 was free | The store was down in mid-crossing. The next try worked | Left. The message should name the crossing |

An earlier run of that chaos seed had six failed calls, with no causes on record. Chaos now prints each. Of eight in the next run, five met both backends dead,
two had no majority, and one was the first row above. A call whose ticket cannot be closed for an outage of over 12 s still fails for good, as C13 requires.

Three failures were the checks' own.

| Failure | Why the check was wrong | Its replacement |
|---|---|---|
| `audit_exact`, by 1,000 nano-dollars | It read the real wallet's charges off its balance, and a crossing had left a lane of one base fee behind | Up to two base fees for each switch may expire. Any more is a violation, so a lost bulk still is |
| "The cluster did not heal", with five replicas | The lab had flipped bits in four files of one node, and `status` rightly went on advising a new disk | That one note is allowed, and only for nodes that the lab damaged |
| `reconcile`: a charge of one base fee for no run | Its wallet was killed while the claim waited for paused nodes. The manual charges that | At most one for each call that was cut off and never ran |

## Keys that go to and fro

A relay that is cut off from the gateways goes on showing its last key. The wallet takes the newer key of two relays, but takes the old one whenever that relay
alone answers in time. Each such change counted as a break. With hourly keys, a unit test that showed keys 7 and 8 by turns, a minute each, stopped calls in
the eighth minute. With 7 and 9 it takes four fetches. Seed 4105 kept no record of the keys on offer, so that this was its cause is likely and not shown.
An early turn by the ledger is the poorer suspect: a key has a period of slack, which in chaos is five epochs cut short.

| Option | Verdict |
|---|---|
| Ignore an older key | No. One key with a high number would mark a wallet, which would cling to it while all others used the true one |
| Do not count a return to any key that was held | No. Going back to the true key after a run of private ones would be free, so the provider would get more keys before the stop |
| **Count each pair of keys once in a period** | Taken |

The wallet still takes what is on offer, and reports every such change. A key that it has not seen is in no counted pair, so leaving it out of turn always counts, and so does reaching it out of turn. A
provider therefore gets no more keys for each break than before (`each_new_key_counts_though_the_numbers_go_to_and_fro`). What it gains is to move a wallet freely between two
keys for one break, where it could already keep the wallet on either. The fix has had no second reader.

Seed 4105 was run once with the fix, at the default duration: 11,429 spends, 59 faults, no violation and no such stop. That is a shorter course than the run that failed, so it shows little.

## A second reading

By reading only, and by a language model that wrote none of it.

| Change | Verdict |
|---|---|
| Dust in `audit_exact` | As strict. The sum is still exact, and what the wallet calls expired is bounded apart |
| The note on damaged files | **Looser than needed.** One flip excuses a node for the rest of the run, whatever the count, and the note also counts failed writes. Health and all other notes are still required |
| The base fee in `reconcile` | **Looser than needed.** The allowance is a count for each wallet, and takes in every 502 that never ran. So a base fee wrongly charged to a call that was to be retried can hide behind another call. The totals are still exact |
| A stale root is a 503 | Right. A bare refusal reaches the app only with the verdict that the call did not run. One in doubt is still a 502 |
| Closing has the call's time | Right, and bounded. It closes by lane and not by ticket, so it relies on the call's lease, as offering again does |

## Changed tests

These are the changes to fault tests since deda86a that are more than new names or new cases.

| Change | Verdict |
|---|---|
| Chaos excuses spends in a reopening's window | **Looser than needed.** It also excused what happened before the disks were lost, and any price. It no longer does. The audit may still miss all of the real wallet's charges in such a run |
| A voucher may lapse if its generation has ended | **Looser than meant.** Each switch was recorded about three times and counted so, which let a current voucher lapse. Now once |
| Two sleeps of 2 s in `returns.rs` became one refused claim | **Could be looser,** since a claim fails at once while links are down. They now ask for 2 s at least |
| The other three sleeps | Sound. A lease is 6 s, a benching takes over 4 s, and an epoch still turns |
| Chaos accepts `generation_ended`, and expects the generation's last epoch | Sound. It needs a switch that the ledger had reached, never excuses the spend that won, and the epoch is compared exactly |
| A look-up of a future epoch gets 503 | Sound, by K4. The present epoch must still get 404 |
| `crashes` and `growth` skip identical images | Sound. The same images are drawn, and each is checked anew whenever more has been confirmed |
| "One report covers a seat" moved to a scene | Sound. `planted` shows the scene failing |
| The simulator sends a refused payout again as a call | Sound. Only for a cluster that is not upgraded, and 100 payouts must still be reached |
| Chaos restarts the stores before a short run's loss | Stricter, since the window shrinks |
| The SDKs' check reads the books at one moment | Sound. It repeats only if the balance moved, and the sums are still exact |
| The wallet's test helper does the same | Sound |
| The ledger's left-over nodes test waits for a refused append | Stricter. The 3 s had not shown that the old leader tried |
| The test of a refused backend key waits for health at its end | Slightly looser, and needed, since it now restarts the backend. It no longer shows that one good call clears the warning at once |
| The wallet's model drives the real `Call` and `Delivery` | Stricter. It keeps its assertions, and gains lost replies and a hostile relay. Only these parts were read |
| Chaos seeds take new courses | No kind of fault was dropped |

## Runs

Development builds on 32 busy cores. These are all the runs, apart from the planted one and [one after the fix of the sealing keys](#keys-that-go-to-and-fro).

| Commit | Run | Spends or runs | Faults | Rotations | Vouchers paid | Violations |
|---|---|---|---|---|---|---|
| f36fd04 | `chaos --faults rotations --seed 2` | 13,938 | 68 | 6 | 483 | 1: the lane left behind |
| | `chaos --faults rotations --seed 4101 --tls` | 17,637 | 73 | 8 | 637 | 0 |
| | `reconcile`, seed 1, one round | 1,908 | 19 | 4 | 32 | 0 |
| 941b7fc | `chaos --faults rotations --seed 2` | 16,916 | 69 | 6 | 616 | 0 |
| | `chaos --faults reopen --seed 4102 --tls` | 8,573 | 19 | | | 0 |
| | `chaos --seed 4103 --tls --replicas 5` | 27,540 | 25 | | 1,154 | 26, all from "did not heal" |
| | `reconcile`, seed 2, three rounds | 5,010 | 61 | 10 | 68 | 2: the base fee |
| 3ef7194 | `chaos --seed 4103 --tls --replicas 5` | 21,499 | 60 | | 780 | 0 |
| | `chaos --faults rotations --seed 4104 --tls --stores 6 --distance 25ms --lanes 1000` | 98,853 | 32 | 3 | 2,940 | 0 |
| | `reconcile`, seed 2, three rounds | 4,668 | 61 | 10 | 63 | 0 |
| **86880a3** | `chaos --faults rotations --seed 4105 --tls` | 15,591 | 79 | 7 | 611 | 0 |
| | `chaos --seed 4106` | 18,111 | 55 | | 718 | 0 |
| | `reconcile`, seed 4, two rounds | 4,950 | 44 | 7 | 59 | 0 |

86880a3 has the last fixes. There `reconcile` counted $12,158 deposited, $48.963756 charged and $75.14 paid out, as did the audit, and the wallets held the rest.
Four of its 5,008 calls lost an answer that was paid for, and 172 met a killed proxy. Five replicas and `reopen` were not repeated on it.

On 3ef7194, with five replicas, one real call took 59 s and ended in doubt with a stale epoch. The machine's load was about 160 and an epoch lasts 2 s, so slow proofs
are the likely cause. That was not shown.

## A relay's restart

`rollout` restarts every node under a wallet's calls, the only relay among them. In one run a call failed at once on a refused connection. A spend is offered for 12 s, but by
reading, the fetch of heads and prices before it was tried only once. It is now tried for 3 s, so a wallet that is offline says so that much later. This came after the runs above.
