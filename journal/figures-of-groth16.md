# The figures of the first scheme

The manual had these while every spend was a Groth16 proof. The *baseline* is release 0.2.0.

| Goal | Measured | Met? |
|---|---|---|
| 10,000 short calls a core-second | 2,800 to 3,300 on Zen 5, and 790 to 1,030 on Zen 3 | **No** |
| 2,500 streamed calls a core-second | 300 on Zen 5, and 180 to 300 on Zen 3, at 310 events a call | **No** |
| p99 added wait under 25 ms | 9 to 24 ms on Zen 5, up to its highest rate. On an undisturbed Zen 3, 7 to 22 ms up to 3,800 short calls a second, and 26 at 7,600 or for chat | On Zen 5 |
| No event delayed over 60 ms at p99 | 54 or 55 ms, and 65 in one disturbed run | In all but that run |
| A short call at 0.55 of what one costs the baseline, or 0.75 without IFMA | 0.55 to 0.61, and 0.92 to 1.27 without | **No** |
| Paced chat at 0.5 of that | 0.33 to 0.46, or 0.52 to 0.61 with HTTP/1.1 to the backend | With HTTP/2 to the backend |
| No dearer than the baseline with the relay added | 0.78 to 0.87 for short calls, but 1.1 to 1.4 without IFMA. 0.71 to 0.90 for chat | Except without IFMA |

Without IFMA, verifying is three fifths of a short call, in the small batches that fit into 25 ms. A stream's cost is spread thinly over its events, at the
gateway and more so at the relay. The journal has the profiles, for [short calls](rounds.md) and for [streams](gathering.md).

## Method

The figures come from release builds. [The lab](../crates/lab/README.md) checked every answer and ticket, and none was wrong. Server CPU is that of one gateway,
three store nodes and three ledger nodes, and the relay's stands apart. Waits count from when a call was due. Both hops use TLS, and the
gateway speaks HTTP/2 to the backend unless stated. Runs of the baseline took turns with the others.

| Machine | AMD EPYC, 32 virtual cores |
|---|---|
| Zen 3 | AVX2 and no IFMA. It ran nothing else, but in two runs of three its host held back cores for minutes in all. Those are marked *disturbed* |
| Zen 5 | AVX-512 IFMA. A shared host, with tests running beside at a lower priority |

```sh
quietmeter-lab bench --workload crates/lab/workloads/sealed.toml --rate N --duration 5s   # 1 KiB each way
quietmeter-lab bench --workload crates/lab/workloads/paced.toml --rate 450 --duration 10s # 310 events in 10 s
```

The rates of 7,500 and 3,800 are about half of the highest at which the baseline keeps p99 under 25 ms.
For chat, a limit of 20,000 open files sets the rate. Without `--rate`, the bench searches for it.

## Paid calls

| Machine | Calls | Paid a second | Runs | Server µs a call | Relay µs | p99, ms | Baseline's µs, in turn |
|---|---|---:|---:|---:|---:|---:|---:|
| Zen 5 | Short | 7,500 | 3 | 299 to 353 | 121 to 146 | 19 to 22 | 540 to 597 |
| | Short | 15,000 | 1 | 353 | 134 | 21 | |
| | Short, at the highest rate | 23,400 | 1 | 421 | 128 | 24 | |
| | Short, at light load | 150 | 1 | 3,106 | 344 | 9 | |
| | Short, with IFMA ruled out | 3,800 | 3 | 1,169 to 1,485 | 173 to 203 | 28 to 80 | 1,165 to 1,216, at a p99 of 20 to 175 |
| | Paced chat | 450 | 1 | 3,375 | 4,792 | 24 | |
| Zen 3 | Short | 3,800 | 1 | 971 | 182 | 22 | 1,019 |
| | The same, disturbed | 3,800 | 2 | 1,270 and 1,044 | 221 and 209 | 25 and 121 | 1,092 and 1,129 |
| | Short | 7,600 | 1, and 2 disturbed | 1,074 to 1,162 | 177 to 182 | 26; 25 and 170 | |
| | Short, at light load | 100 | 1, and 2 disturbed | 3,755 to 6,112 | 377 to 732 | 7; 10 and 31 | |
| | Paced chat | 450 | 1 | 3,345 | 3,959 | 26 | 10,253 |
| | The same, disturbed | 450 | 2 | 4,784 and 5,425 | 4,922 and 5,218 | 33 and 60 | 10,975 and 11,877 |
| | The same, with HTTP/1.1 to the backend | 450 | 2 | 5,449 and 5,601 | 4,612 and 4,480 | 26 | 9,180 and 10,446 |

No call failed in these runs. Past its highest rate a gateway or relay refuses calls as `overloaded`.

With one proof in ten false (`flood.toml`, direct calls), Zen 3 served 4,500 honest calls a second at a p99 of 21 ms, and 22 and 84 when disturbed. Without false
proofs, 9,000 a second was past the limit of 25 ms in all three runs.

A call gets cheaper as the rate rises, because batches of proofs and disk syncs are shared among more calls. So a few busy gateways cost less than many idle ones.

Killing the relay at 8,000 calls a second on Zen 3 cut about 400 calls, in each of three runs, with callers that did not [resume](../docs/spec/calls.md#answers-that-resume). None ran twice or lost its refund, and a real wallet's
next call took under 0.4 s.

## Chat against 0.3.1, and past capacity

These are single runs on an idle Zen 3 with Groth16, in turn where 0.3.1 is given. A chat is that of `paced.toml`, but lasts 8 to 12 s in the first row and 5 to 18 s in the last three.
Those three pass the relay by (`--set past_relays=true --set calls_per_connection=4000`), and their gateway has three threads. No answer or ticket was wrong.

| Load | Served a second | Server µs a call | Relay µs | p99 of first bytes; of events, ms |
|---|--:|--:|--:|--:|
| 1,200 chats a second | All | 2,560, against 3,193 | 3,036, against 2,988 | 36; 58, against 35; 56 |
| 5,200 short calls a second | All | 980, against 932 | 140, against 163 | 25, against 23 |
| 3,600 chats a second, which is far too many | 1,030. The rest were refused within 12 ms at p99, and none was cut | 2,868 | | 35; 62 |
| 600 a second, on a line with room for about 390 | 368, with the line 95% full. None was cut | | | 104; 289 |
| 1,000 a second, and a store node is killed, or frozen | All | 2,617, or 2,659 | | 26; 53, or 38; 61 |

**5,200 chats a second, a gateway's share of the target, has not held.** On that machine a gateway served 1,695 of them and closed most of the rest before they had paid,
for lack of memory. The load's own hundreds of connections took much of that, as [the journal](admitting-streams.md#memory) tells.

## Verifying

By [peers/](../peers/README.md) on an idle Zen 5: µs of CPU a proof, as the median and range of seven rounds.

| | Alone | In a batch of 256 |
|---|---:|---:|
| Quietmeter, IFMA | 495 (442 to 766) | 48 (45 to 59) |
| Quietmeter, AVX2 | 968 (877 to 1,381) | 199 (178 to 302) |
| Quietmeter, portable | 968 (889 to 1,375) | 352 (274 to 439) |
| bellperson | 1,640 (1,569 to 2,421) | 580 (466 to 652) |
| rln, a smaller statement | 1,593 (1,532 to 2,257) | |
| Anonymous Credit Tokens, with its refund | 3,513 (3,451 to 4,082) | |

On Zen 3 a proof in a batch of 32 costs 249 to 264 µs.

## Proving

Medians in ms of three runs of `quietmeter-lab micro`. A wallet makes a cold proof once under each root. `QUIETMETER_PORTABLE=1` picks the portable arithmetic.

| Cold proof | One core | Eight |
|---|---:|---:|
| Idle Zen 5 | 98 to 105 | 25 to 32 |
| The same, portable | 263 to 270 | 52 to 62 |
| Zen 3, with AVX2 | 301 to 308 | 59 to 70 |

## The wallet

Four cores of a Zen 3, which has no IFMA, in turn with the baseline. Each figure is the range of three runs, with other scenes playing on other cores. A wait for payment runs from the
app's request until its spend is on the wire. Connections use TLS, a deposit arrives every second, and the wallet has $20 unless stated.

```sh
QUIETMETER_NO_IFMA=1 taskset -c 8-15 quietmeter-lab wallet --cpus 0-3 --rounds 3 old/quietmeter new/quietmeter
```

| | Baseline | Measured | Goal |
|---|---|---|---|
| Calls in turn to a backend that takes 400 ms: median wait | 112 to 117 ms | 9 to 24 ms | 5 ms: missed |
| 16 such calls at once, every 5 s: median wait | 770 to 820 ms | 14 to 43 ms | |
| The longest of those waits | 2 s | 15 ms to 1 s | 50 ms: missed in two runs of three |
| 300 short calls at once | 42 to 46 s | 21 to 28 s | Half: met in two runs of three |
| Their peak memory | 1.6 to 1.9 GB | 191 to 194 MB | 200 MB |
| Then a call that reserves $10 | 5 to 10 s | 0.3 to 0.5 s | 1 s |
| Base fees for both | 226 to 306 | 9 or 10 | |
| CPU for each call of a steady stream | 294 to 306 ms | 215 to 245 ms | 0.75 of it: met in two runs of three |
| A first `wallet call` from 70 ms away | 890 to 960 ms | 550 to 710 ms | Half: missed |
| A first call through `serve` from there | 1 s, to the nearest | 720 to 920 ms | Half: missed |
| 190 calls of $0.005 in turn from $1: base fees | 413 | 26 | 38 |
| Their median wait, with a backend that answers at once | 300 to 321 ms | 70 to 79 ms | As from $20, which waits 64 to 68 ms: missed |

On a busy Zen 5 with IFMA ruled out, five minutes after its last call, a proxy used 0.17% of a core, and still held 193 MB.

## Across regions, with the answer first and no homes

Milliseconds beyond a direct call, as p50 and p99, through `wallet serve`. Six regions lie 25 to 225 ms apart, and the user is 10 ms from one. Each figure is the median of three runs of
[`tests/far-wait lone relays --calls 30`](../tests/README.md#waits-across-regions) with Groth16, in turn with 0.3.1, which was given its nearest relay by name. The default's rows have only 15 calls a run.

| | 0.3.1 | Now | Goal |
|---|---|---|---|
| With `--near`, from the most central region | 191, 314 | 98, 161 | 20, 40: missed |
| From the remotest | 334, 364 | 170, 185 | The same |
| By default, from the most central | 282, 444 | 169, 364 | |
| From the remotest | 351, 493 | 207, 308 | |

What is left is the round trip to a majority of the spend's shard. A stream's first byte waits as long as a call does.

An idle `serve` exchanges 310 bytes a second with two relays, before TLS and TCP, when a deposit comes every 2.5 s. In 0.3.1 it was 2,840.
