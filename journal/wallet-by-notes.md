# The wallet pays by notes

A Groth16 spend cost a wallet 160 ms of CPU, so four cores made 21 calls a second. [Notes](notes.md) make the proof small, and purses are the rules for them. This entry is about
the rest: how one wallet carries both schemes, its disk, and its tree proofs.

## One seam

A wallet crosses from lanes to purses at a rotation, and the lanes go later. Resuming, paying once, consent and caps had each taken several fixes, so none was to be written twice.
They now know only five things, in `pay/money.rs`: a search for a lane, a held lane, a signed spend, a sent one and a decided one. Each is an enum over the two kinds of money.

| Option | Why not |
|---|---|
| Give purses the planner's interface of lanes, with a lease for each | Each waiting call would plan over all lanes, and a split into 64 must see the whole queue |
| A trait | It has two implementations, one of which is to be deleted, and every method is async |

Purses want each job ended exactly once, and any future of the wallet may be dropped. So a job is a guard that ends itself with how far its spend got.

## The disk

A spend may leave only once it is synced, together with the entry that guards against its repeat. Its refund is saved together with its line in the history. The guard and the history are shared by all processes.

| Option | Syncs for a spend | |
|---|---|---|
| Replace `state`, as lanes do | 2, or 4 with the spare | It writes every lane for each batch, and a read waits behind it |
| A log for each process, beside `state` | 2 files | A crash between them repeats or loses a charge in the history, and a copy of `state` is no longer a backup |
| **Each process's records in `state`, with changes appended** | 1 | Backups, repair and the spare work as before |

A file that is cut short looks like a torn last change. The test of damaged files found that. Changes reach the spare only after their sync, so a spare that is ahead proves damage, and now takes over.

Reading the state used to wait for any write under way, four times in each call. It now takes the last saved state if the file is unchanged.

## Tree proofs

Lanes prove ahead at a low priority, and begin again if that is late. Here one proof serves 30 s of calls, so a late one would stop them all. It runs on one thread at the usual priority instead.
Commands name the newest root, since a process that has just started cannot tell that a checkpoint is recent. So a cold call on a busy deployment still makes one proof, and gains little.

## Figures

Four cores of an AMD EPYC with IFMA ruled out for the wallet, a deposit every second, TLS and a relay. Three runs of each release in turn, with other scenes on other cores. The worst and best run are shown.

```sh
QUIETMETER_SCHEME=notes WALLET_NO_IFMA=1 quietmeter-lab wallet target/release/quietmeter --only busy,crowd,uneven,sequence,cold
```

| | 0.3.1 | Notes | Goal |
|---|---|---|---|
| 64 apps without a pause: calls a second | 21 to 22 | 1,083 to 1,086 | 500 |
| Their CPU for each call | 156 to 163 ms | 3.3 to 3.4 ms | A 25th |
| 300 calls at once, from a new deposit | 15.1 to 15.6 s | 1.2 to 1.3 s | A tenth |
| Then a call that reserves half of the balance | 214 to 292 ms, 9 to 11 fees in all | 371 to 417 ms, 98 to 100 fees | |
| 74 calls in uneven bursts: median wait | 152 to 165 ms | 8.6 to 9.3 ms | A tenth |
| Their wait at p99 | 1.1 s | 45 to 54 ms | A tenth |
| 40 calls in turn: median wait | 4.8 to 5.8 ms | 3.7 to 4.3 ms | |
| A cold `wallet call`: median | 225 to 245 ms | 216 to 224 ms | No slower |
| The deposit's first | 219 to 229 ms | 294 to 319 ms | |

A proxy with a call every 8 s spent 128 to 219 ms of CPU on each, against 555 to 766. The medians' ratio is 0.31, and the goal a third. That was on an overloaded machine, over three spans of two minutes with both
releases side by side, and with the new one in the dev profile. Nearly all of it is the tree proof of each checkpoint.

The disk's changes were not timed apart from the scheme, since lanes do not use them. In a profile of the busy proxy, two thirds of the CPU were in the threads that prove and check.

Two things got worse. A deposit's first call needs two tree proofs. And the busy wallet paid about 1,300 fees for 23,000 calls, which is little money but 6% more spends. They are thought to be merges of worn lanes, and were not traced.

## Crossing into purses

Lanes cross as before until money has been sent to a gate into notes. That gate then leaves the lanes at once, so no balance counts it twice, and purses spend it. Until they have, lanes move nothing else,
for the reason in [two copies and one gate](bugs/two-copies-one-gate.md#late-money-takes-the-newest-gates). A copy that finds only the gate's spend has no refund ticket to open it with, so its purses look the gate up in place of spending it.

References of payouts do not cross. One that has a slip or a record from before notes is refused, since its payout may have been redeemed.

## Mistakes that tests found

- An entry's nullifier is not that of a note with the same key. Looking up the wrong one said "unspent", so a copy counted its whole deposit again. The first three tests passed all the same.
- A program that only called never did upkeep, and lost its common purse after a lifetime. Lanes had renewed inside the call.
- A cancel that brought an earlier call's ticket passed for that call's own reply, which hid that the call had never run.
- A payout's salt was filled with zeros, which reads as a plain spend that leaves nothing. No copy could then believe that it was paid out.
- Each slot hears of each payout, and each entered it in the history. The books now keep what they count as paid out.

Two payout tests also failed with notes: see [their causes](bugs/ticketless-split-hangs-calls.md#two-more-from-the-same-night).

## What notes and purses show

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

In a generation of notes, every paid call and payout has one shape. Built-in calls do not.

| Shown | To | So |
|---|---|---|
| That a spend is a deposit's or a gate's first | The provider | Its time ties it to that deposit, and to a call that follows at once. Let a wallet run for a while after a deposit |
| Whether a built-in call takes a transfer, sends one or splits, and into how many lanes | The provider. A store's disk shows what it sent, by its length | A split announces a burst of that size. A quiet store can pair a transfer with the spend that prepared it |
| That a spend has room, or by its version that it sends to a gate which is to leave some | The provider | That wallet had a call or payout open at a switch. The parts of its crossing can be counted, and tied by their times to the ends of those calls |
| That a request or reply is a split's, by its size | The relay | It sees that a burst is coming |
| The newest root in place of the checkpoint | The provider | For a minute, a new depositor hides only among others who name it |
| A ticket's key, from its logged name | A quantum computer | It links a split of over eight lanes to their first spends |

Purses show the provider these things too:

- A restore, and the times of the pages that it reads. With few users those point to calls.
- When a purse is closed or counted, that the calls which its last page lacks belong together.
- That the devices which follow one common purse share an account. `balance` looks up the common lanes and the heads.
- Each lane's first call after a `balance` command or a proxy's start, by its time. It comes with the renewal of a ticket that was looked up then (F19).
- The customer, in a look-up of a payout. One is made when its money may come back, or when a call is short and a payout is not known to have been made.
