# How the wallet resumes an answer

[The gateway's side](rows.md) has its own page.

## The problem

An answer lasted as long as its connection. When a relay was killed, 0 of 8 streams arrived whole. With a third of all packets lost, TCP's back-off now and then
outlasted the wallet's patience. A command that was suspended for 75 s paid in full for 1.7 MB of 32. Each case had been given its own timer, ping or look-up, and
those could only decide when to give up.

## The design

`core/resume` is one machine for a call, from its first offer to its last byte. `pay/pursuit.rs` drives it. It replaces the `ping` route, the search of 64 sectors, and the look-ups
that a quiet call made after 10, 30 and 70 s. The store is asked only when no gateway owns up to the call, since it alone can say that a spend has not arrived, or was refunded.

| Choice | Other option | Why not |
|---|---|---|
| One machine for all offers of a spend | One for each offer | Two that both know the owner take the answer from each other for ever |
| An offer that breaks is repeated, and the repeat takes the answer | Ask for the answer first | Most such offers never arrived. A search begins 2 s later, in case the second upload is slow |
| The machine's clock skips any gap of over 2 s | The driver reports suspensions | No system tells a process that it was stopped, and a browser does not either |
| A task carries each answer | The caller's own polls drive it | A library caller that pauses would send nothing, and a break meanwhile would lose the answer after 30 s |
| `gone` ends only the tries | It ends the answer | The end may be on its way on the old connection |
| Tries that are turned away at once count for nothing | 30 s for every kind of failure | An only gateway that drains refuses connections, and still finishes a quiet answer |
| A fresh random delay for each break | One for each call | The provider would see the same gaps between two streams twice. Nor may it come from the token, which the provider has |

## What the first rules got wrong

The rules on paper were: resume after a break, 2 s without a pong or 10 s of silence, with tries that overlap for 30 s.

| Hole | Found by | Rule now |
|---|---|---|
| Bytes trickle in, never 10 s apart, and lag over 30 s behind the gateway. The row has gone when the line dies | Reasoning about TCP's back-off | A *touch* every 15 s renews the row and takes nothing |
| An offer's connection dies unseen while a model thinks. Each resume says `in_progress`, so the link is never replaced, and a suspension then loses the answer | The model: 230 of 20,000 seeds, with the next | A search before the head ends with an `await` |
| The first head arrives, and the wallet drops a later try that has just taken the answer | The model: 17 of 20,000 | Tries stay open |
| On a slow line, answers wait 10 s for their turn. Each resume fetches again what was on its way, delays the others, and is overtaken 2 s later | An old script: 31 of 32 answers lost at 62 kB/s, where the old wallet lost none | While its connection is moving, a search only touches. A try is not overtaken while its reply may be queued. A late pong counts less beside a download from the same relay, or after a false alarm |

The last was a wrong guess: asking is always safe for money, so it seemed always harmless. The model has no line of limited rate, and did not find it.

The model runs an owner and a network with breaks, silent deaths, outages, trickles and suspensions. 50,000 seeds lose nothing. Planted mistakes:

| Mistake | Answers lost of 3,000 |
|---|---|
| Waits for each try before the next | 1,179 |
| Counts time spent suspended | 489 |
| Never touches | 285 |
| Passes on bytes that two links both brought | 220 |
| Keeps a silent offer as its link | 58 |
| Takes `gone` for the end | 10 |
| Drops later tries at the first head | 2 |

## On real processes

| Fault | Before | Now |
|---|---|---|
| A relay is killed or frozen, or the line to a gateway dies, under 12 calls by `call`, `serve`, `run` and the library | Lost | All whole, and charged once |
| A third of all packets lost at one of two gateways | Some lost in 120 | 0 of 120, in each of two runs |
| A gateway is cut off behind a relay and nginx | A wait of 11 minutes | An error after 41 s |
| The outside recorder, through 11 faults of relays, gateways and connections | | 1,435 paid answers whole, of 1,435 that met no fault or only one on the way |

## A suspended caller needs no worker

The fallback was a second process that reads ahead while `call` is stopped, and spools to a file. It was to be built only if answers were still lost. They are not:
`call` and `run`, direct and relayed, with 1 MiB and 20 MiB, all arrive whole after 110 s. The relay had to change for that. It closed a connection that was silent for a minute, when it could
hold the only copy of an answer's end.

What is left is a stop of over ten minutes, a connection that dies during the stop, a gateway or relay that is short of memory, and a backend that will not wait.

## What it costs

- Each request has 55 more bytes, so a prompt leaves the smallest padded size that much sooner.
- A long answer costs one small sealed request every 15 s, and a model that is thinking two every 10 s.
- A killed wallet pays for up to 30 s more. `call` now catches signals, to send its stop.
- An answer whose only relay stays dead ends in an error after 30 s, where it used to at once.
- The library reads every answer up to 16 MiB ahead.
- Resumes are spread over a second, but a gateway still sees a wallet's connection cut all its calls at one instant.

## An outage took twice as long to report

With every gateway dead behind the relay, a call failed after 61 s, where 0.3.1 took 30. The offers went on for 30 s, and the last of them began a search of its own for 30 s more.
Now a search gets only 5 s once offers have gone unanswered for 30 s, if no link is open, no gateway has been heard, and every try is turned away at once.
The first version lacked the last two conditions, and a reader, a model, showed that it lost the answer of a late offer whose line then fell silent. One case is left: a gateway returns for a moment, takes the offer, and is refusing again 5 s later.
