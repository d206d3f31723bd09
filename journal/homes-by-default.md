# Homes by default

[Homes](homes.md) met the goal for the wait, but stayed off, because their fault checks were not complete. This entry is about completing them, and the choice that followed.

## What the checks found

No failure that we saw had a ticket run twice, or signed twice. Everything below cost time or a retryable refusal.

**Calls sent to a lost region waited 25 to 28 s, where the design says 15.** Our guess was the ledger's election. A log of each offer showed the home closed after 12.5 s, and the wallet elsewhere.
A round of offers is laid out at its start, with a quick try and a patient one for each relay. The dead relay was left out of later rounds, but the first round still ended with 15 s of connecting to it.
It now loses that try once any gateway has answered. Those calls take 15 to 17 s.

**A lost home was once still listed after 30 s.** That was on a starved machine, and was never reproduced. By reading, the ledger counted a home's silence in the loop that moves seats, and began again
after each new leader and each round of over 4 s. So a ledger that stalls every few seconds closes nothing. Every ledger node now keeps its own count, on a clock that stops in a stall and never goes back.

**A new node had not got its share of a home after two minutes.** This failed `chaos --homes --faults rotations --seed 2`. Seats moved two at a time, and some moved twice. Each also returned from the bench at once,
and had to be benched again until its pause outlasted a slow ledger. Five of twelve had moved in 95 s. They now move in one plan, from the most loaded nodes, and stay benched: twelve took 6 s.

**A node kept the files of a moved seat for ever.** The same seed then failed on this, which had been seen once before. The node must first ask the holders, and one that shares no shard with it answers over the asker's own link.
After a cut, dials overlap. The holder remembered only the link that opened last, and forgot the peer when the asker closed that one. That was found by reading, and not confirmed in the failed run. It needs no homes, but zones make it likely, since two nodes of one zone share no shard.

**The real wallet's call never ended in one rotations run.** It needs no homes either. Its credit had all expired during a slow crossing, and it waited for money to cross that was gone.

**10,000 simulated seeds had 13 failures,** where the first 1,000 had shown none. The report names ten.

| Seeds, after 2,000,000,000 | Cause | Change |
|---|---|---|
| 2091, 8811 | Rival renewals met an accepted settlement from before their floor. Once filed it was invisible to them, so they proposed it again and again | They leave it to its owner, and say `in_progress` |
| 4085 | A spend behind the home's horizon tried to recover a record there, until its time was up | It is told that it has expired |
| 3787 | A claim stood fast against a dead rival's grants for as long as on a spread shard, but has only 2 s at a home | It gives way sooner |
| 1397, 2589, 6547, 7570, 8792 | The check was wrong. A gateway's clock still ran up to three times too fast after healing, so one round trip filled the 3 s that both claims share | See below |
| 722 | The ledger's disks went back to an earlier restore, and a node kept the later one's map | None. It is a known issue, and needs no homes |

Our first change to that check set every fast clock right. The model that reviewed it refused that as less strict. A clock is now slowed only so far that a round trip seems to take 2 s, which is the most that a topology allows.

The nine seeds passed after those changes, with the first form of the check.

The three failures that the report did not name were examined only after homes had become the default. They still fail. None runs a call twice, mints or loses a user's money.

| Seed | What its trace shows |
|---|---|
| 9011 | The last check cancels each ticket once. One gateway of three still answered that the home was closing, which is retryable, 7 s after its last map. That seed skews clocks, so this one was probably slow |
| 9524 | One claim had no majority within 2 s, while nodes restarted in turn and seats moved. The cause is not known |
| 9643 | A call started early, and its second claim failed while nodes were overloaded. Its home then closed, so that a cancel won the spread shard, and the call was free. H7's 5 s protect only a second claim that is still on its way. Claiming again for as long as the call runs should mend it |

The last two are known issues. Of all 10,000 seeds, only these three and 722 fail on the released rules.

Before the changes, all 19 planted mistakes were caught, among them the two that would mint. Two were caught only as a stuck refund and a refusal, which the unplanted code also showed in other seeds.

## Runs of `chaos --homes` after those changes

They used a debug build, on a machine that was shared. The lab counts a *stall* whenever its own probe of the scheduler and the disk is over 0.3 s late.

| Options | Stalls | Outcome |
|---|---|---|
| `--faults rotations --seed 2` | 10 | Passed |
| `--faults regions --replicas 5 --seed 29347` | 89 | Passed |
| `--faults regions --seed 14756` | 2 | Passed, with 7 closings and 151 races across a cut |
| `--faults rotations --seed 14755` | Up to 49 s a minute | Stopped unfinished, to be given more cores |
| The same | 220 | Passed |
| `--replicas 5 --seed 5` | 337, up to 53 s a minute | **Did not heal in 120 s.** One spread seat had yet to move. The ledger had restarted with longer limits, and deposed its leader |
| The same, beside a compiler | 189, up to 58 s a minute | **Did not heal in 120 s.** The ledger had no leader for much of that time, and a sync hung |
| The same, with priority over the compiler | 4 | Passed, with 29 faults |

Before the changes, a release build had passed that last seed, and `--faults regions`. A second cluster was stalling during both failures, so we put them down to the machine.
That is a judgement: no starved run without homes was made for comparison.

## The waits

[Performance](figures-of-0.4.0.md#across-regions) has the table. A lone call with `--near` adds 14 ms, and 19 at p99, against 103 and 166 without homes. The three runs had a p99 of 18, 24 and 19.

- **The goal at 80% of a gateway's capacity is missed.** The runs had a p99 of 78, 90 and 113 ms, and the goal is 50. Load adds about as much without homes. Our guess is that a gateway reaches its capacity
  only with full batches of proofs, so at 80% its two cores are never idle. It was not traced.
- Capacity was 1,250 to 1,400 calls a second with homes, and 1,110 to 1,390 without. The search counts lateness against it, so both are a little low.
- A new wallet's first `wallet call` takes 1.3 s either way, against 0.37 s in 0.3.1. It was not traced.
- In the first run with homes, no call by a random relay went to the farthest region. It was not traced.
- The first attempt ran all scenes in turn with 0.3.1, passed its time limit, and kept only 0.3.1's figures. The script now saves each scene as it ends.

A later comparison did take turns with 0.3.1: three runs each of `tests/far-wait lone relays --calls 60`, on 32 idle cores, with `--name-the-relay` for 0.3.1. No call failed.
These are each run's p50 and p99, in ms. With 60 calls, p99 is the slowest.

| | 0.3.1 | With homes |
|---|---|---|
| By the nearest relay | 195, 322; 172, 313; 192, 320 | 14, 18; 12, 15; 13, 25 |
| By a random relay | 280, 578; 308, 592; 338, 582 | 94, 235; 91, 163; 95, 236 |

So the p99 of 478 ms that we first gave for 0.3.1's lone call overstated the gain. It came from five wallets on eight cores, and this from two on 32.
The run whose slowest call added 163 ms cannot have used the farthest region, which is 220 ms away. That is the second such run, and it is still not traced.

## The choice

| | Without homes | With |
|---|---|---|
| What a call waits for | A majority of far regions | Its relay |
| CPU of all servers, at light load | | 6% more |
| A call that has just been sent to a region which is lost | 3 to 5 s | 15 to 20 s, and off a model's route it can end as "may have run" |
| A socket whose instalment was sent there | | It stalls as long |

The gain is in every call, and the loss in about two seconds' calls when a region goes. So homes are the default where they can help.

| Rule for a topology that does not say | Verdict |
|---|---|
| Always on | Three zones of one region would pay the CPU for nothing. So would `dev` |
| On if `round_trips` shows a distance | That list is optional, and regions on different machines are more likely far than near |
| **On unless the regions are known to be near:** all round trips are under 10 ms, or none is given and the store is on one host | Chosen. There must also be three regions, one of them with enough nodes, and notes |
| Also for deployments that exist | An upgrade would add load and a new way to wait, unasked. They get homes at `home apply` |
