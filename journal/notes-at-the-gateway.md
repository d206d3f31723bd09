# Serving notes

Notes change what a spend is, and the servers around it had to follow. The aim was to keep one path through the gateway for both schemes.
That held: admitting, verifying in rounds, claiming and settling are the same code, and the differences are the few below.

## A ticket that is too long for a head

A split into 64 lanes has a refund ticket of 11,620 characters. nginx by default refuses an upstream's head of over 4 or 8 KiB. A direct wallet behind one would have had its
split accepted, and then got a 502 for the reply and for every look-up, so its money would have been stranded.

| Option | |
|---|---|
| Tell operators to raise the buffer | A default that loses money |
| The body only above some length | Two paths that depend on a count, and the rare one is the one that goes untested |
| **The body whenever the spend sends** | Taken. Only built-in calls send, and their bodies are ours. One function does it for replies, look-ups and refusals |

The built-in route used to send its `{}` first and the ticket as a trailer, with up to 25 ms of slack for the store. But the ticket is all that its caller waits for. It now settles at once, as filing a page does.

## What a lane costs

Each lane of a split is one more signature. In a profile of a gateway at 1,500 sealed calls a second, verifying was 57% of its time, and signing about a tenth. So a lane costs a quarter of a base fee, which
is above its share, and a split into 64 costs 17 fees where 64 splits of the first scheme cost 64. The fee follows from the base fee, so there is no new price to publish, sign or consent to.

Look-ups and replays are free, and one of a split has 65 notes signed. They are limited by lanes a second, and plain tickets are outside that limit. Keeping signed tickets in memory was rejected, since that would keep nullifiers.

The first draft added the fee to the quote's tariff. Wallets name the rates that they expect, so every split would have been refused as dearer than quoted. Rates are compared first, and the fee is added to the price alone.

Slips are free, two for each ticket, and a split makes a ticket for a quarter of a fee. That would buy four pages, which are worth 40 fees. Wallets of notes bind references in their own pages, so that route takes no spend of notes.

## Announcing checkpoints

A wallet proves one root for many spends, and a slow one takes seconds. So it must know the next root before everybody names it.

| Option | |
|---|---|
| No new field: name the checkpoint before the present one, which the window shows | In a quiet tree that never moves on. The last depositor would be alone under the newest root until somebody else deposits |
| No new field: each wallet waits 20 s after it first sees a checkpoint | One that has just started does not know the age, and would stand out |
| A second height in heads | Heads of two lengths in one list, and a new encoding for the ledger's state |
| **One byte: how far ahead the next lies** | Taken. It is the top byte of the checkpoint's height, under version 3. A head that announces nothing has its old bytes, signed or stored |

When roots come fast, an announcement is forced at 16 roots and promotes the one before. A search of every order shows that a checkpoint was always announced first, and is under 32 roots old.

The ledger reads a generation's scheme from its stored chain when it needs it. Storing it at the notice's entry would have made a member of the last release work out another state from the same log.

## Who may announce a scheme

Every notice used to follow from the authority's key alone, so no two copies of a directory could sign rival ones. A scheme that is typed in the topology ends that. An old copy with a new topology would sign another notice 1,
and wallets halt at a fork. So `provision` only ever repeats the last generation's recipe, and only `rotate`, which has the ledger's chain, reads the topology's.

A generation is announced one ahead and cannot be withdrawn. So moving to notes takes two rotations, and wallets cross twice. Replacing the announced notice would be a fork.

## What a call costs

`quietmeter-lab bench` with `sealed.toml`, at 6,000 calls a second for 8 s and 8 threads, on 32 cores of an otherwise idle EPYC. Its figures suggest that it has no IFMA. Three runs of each, in turn:

| | Servers' CPU, µs a call | Against 0.3.1 | Added wait at p99, ms |
|---|---|---|---|
| 0.3.1 | 1,045 (1,031 to 1,092) | | 21.4 to 24.1 |
| The first scheme today | 1,043 (1,031 to 1,045) | 1.00 | 21.6 to 22.0 |
| Notes | 1,850 (1,844 to 1,875) | 1.77 | 30.3 to 31.7, which is over the workload's limit |
| Notes in design B | 905 (902 to 912) | 0.87 | 23.3 to 23.6 |

The store's share did not move: 54 to 60 µs in every run.

## Under faults

All ran on an overloaded machine, with `--scheme notes`.

| Run | Result |
|---|---|
| `chaos --seed 1`, 90 s | The real wallet lost all its credit while it was paying. It only made calls, and nothing renewed its common purse. Calls now begin the upkeep that is due |
| The same, after that | Its common purse expired again. A built-in call was lost, `cancel` left it pending, and the run waited on that for a lifetime without a call. `cancel` now takes those back. A third run passed before that fix, so one pass of this seed shows little |
| The same, after both fixes | No violation in 9,421 spends |
| `chaos --seed 2 --faults rotations`, with three switches and two restores | No violation in 9,833 spends |
| `chaos --seed 3` | No violation in 6,582 spends |
| `soak --epochs 20 --rate 300` | 17,911 calls paid and none failed, and the audit equalled the tickets. That is too short to judge growth |

The first two also reported stranded refunds and unredeemed vouchers. The run had ended at the wallet's failure, and cut its other callers off. It now lets them finish.

## The two switches

`credit.scheme` is off until notes have passed the fault checks with real wallets. `credit.proves_entries_only` is design B. It stays off, because a paid call then shows no funded deposit.

## A wrong guess

A test first required an ended generation to refuse a note's spend that names a later epoch, as the first scheme does. It was served. With notes that epoch is in no equation: the age is proved against the epoch of filing,
and the gateway alone puts the generation's last epoch into the next note. The test now checks that.
