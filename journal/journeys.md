# One simulation of an answer's whole way

## The problem

Release 0.5.0 had a model for `Once`, one for `Resumption`, one for `Finality` and one for `Row`. All passed, and testers then showed 26 ways in which a paid answer was lost or a job ran twice.
Nearly all lay between two parts. For example, a repeat that timed out sent a `stop`, which is right for `Resumption`, and the gateway then dropped the parked answer, which is right for `Row`.

So `crates/gateway/src/rows/journeys` joins the parts, and checks one invariant:

- A charged answer reaches an app that asked for it, with the right bytes, and only one app.
- A job runs again only after its app has left it, or was told that it may have run.
- A caller pays for at least the share that it was sent, and every app gets an answer in the end.

## Options

| Option | Verdict |
|---|---|
| The real tasks and sockets, under a paused clock | It would test the drivers too. But they use threads, files and TLS, and a wallet makes real proofs. Not built |
| Extend the wallet's model with a model gateway | It would again test one side against a guess at the other |
| **The real rules of both sides, with small drivers of its own** | Chosen. A seed takes about 2 ms |

It was written by a model that wrote none of the rules, while three others were changing them, from their code before it was merged.

## What a seed deals

Five apps want one answer each, of 20 bytes to 400 kB. Some make equal calls. They repeat after every error, hang up after 2 to 100 s, and sometimes crash.
Six gateways lie in three regions. For four minutes, a seed deals some of these: a silent line, a tunnel that closes, a killed proxy, a killed gateway, one that stops or is replaced, all stopping at once, full disks and short memory. An outage lasts from 3 s to 12 minutes.

## It fails on the rules of 0.5.0

The old rules had gone by the time it ran, so each is planted in its drivers. All ten are caught.

| Planted | The script that showed it |
|---|---|
| `KeepsOnlyCallsThatLeft` | `call-that-left-just-before-outage-cannot-be-collected` |
| `ImpatientRepeatStops` | `unfinished-repeat-throws-parked-answer-away` |
| `PaysAfterVainSearch` | `repeat-pays-again-while-parked-answer-is-away` |
| `ForgetsAKilledRepeat` | `killed-collection-is-paid-again-unrefused` |
| `CloseConfirms` | `tunnels-close-confirms-undelivered-answer` |
| `DrainClosesRows` | `stopping-gateways-destroy-paid-job` |
| `ParksOnlyOnce` | `burst-of-answers-is-parked-nowhere` |
| `AsksOnlyTheLikely` | `bequeathed-answer-is-parked-where-nobody-asks` |
| `KeepsItsShelf` | `replacing-gateways-loses-parked-answers` |
| `BlamesTheCaller` | `full-gateway-disk-charges-paused-download` |

## What it found in the new rules

| Seeds | What happened | Whose fault |
|---|---|---|
| 12 of 300 | A proxy is killed during an outage of over ten minutes. Its app keeps repeating, and is told to try again. The entry ages out before its ticket can be decided, and the job runs twice with no refusal | `Entry::is_recent`. 0.5.0 had it too |
| About 1 in 700 | Every disk refuses an answer for 40 s while memory is short. Its row goes after 30 s | `Row::overtime` kept a row that was due for a disk, and not one that had been refused |
| 15 of 20,000 | Short memory cuts the start off a long answer, which a repeat then needs | Rows had no cellars yet |
| 8 of 10,000 | A call is never settled | The simulation: a link that a killed proxy left during an outage never closed |
| 1 of 20,000 | A repeat pays beside another lost call of the same request | The simulation: the real driver asks again after `Pay`, and this one did not |

## What it leaves out

- **The drivers are its own.** A mistake in `peers.rs`, `collect.rs` or the shelf's files is not seen, and only scripts and testers cover those.
- Every answer has one price. It has no model's stream, session or MCP tool, and no gateway of 0.5.0.
- A row's cellar never fails. With short memory and no disk for it, the start of a long answer is still dropped.
- A spend is offered once, and a search and a park each take no time. The search's own model has those races.
- The wallet's date cannot be wrong, since `Once` reads only the steady clock.
- **It excuses five losses,** which `Excuse` lists. The commonest is a proxy that is killed before it knows of any loss. Its repeat is refused once, although the answer is parked and the entry has its token, since a call that was delivered just before the kill looks the same.

## The long run

All of 100,000 seeds pass, in 5.4 minutes of a crowded core. In the first 25,000, apps got 114,207 answers, of which repeats collected 15,332. These were charged and not delivered:

| Why | Answers |
|---|--:|
| The proxy was killed | 14,974 |
| The app had left | 9,672 |
| Its app had crashed, or had an equal call's answer | 612 |
| The gateway had no room, and charged only the share that it had sent | 324 |
| The gateway was killed before any disk had it | 238 |

Faults are dealt every few seconds, so these compare the kinds and say nothing of real rates.
