# The figures of 0.2.0

Its headline was for short calls on kept connections, which no wallet makes, and its chat was paced at 10 ms a token, which no model is.
Sealed calls replaced both. These are the figures that it published for one machine.

| Goal | Measured on an idle Zen 5 | Met there? | Elsewhere |
|---|---|---|---|
| 200 µs of server CPU a call with IFMA, at p99 under 25 ms | 134 to 157 µs, or 6,400 to 7,500 calls a core-second | Yes | On seven small quiet machines of eight, and no busy one |
| 320 µs with a new TLS connection | 259 to 278 µs, or 3,600 to 3,900 calls a core-second | Yes | **On one small quiet machine of eight** |
| 450 µs without IFMA | 327 to 372 µs | Yes | **Not on Zen 3,** at 713 to 760 |
| Verify three times as fast as the best library batch | 12 times with IFMA, 2.9 with AVX2 | With IFMA | |
| A lone proof no slower than in that library | 0.5 ms, or 1.0 without IFMA, against 1.6 | Yes | |
| Over half of the throughput with 10% false proofs | 72 to 98%, and 47 to 69% without IFMA. No honest call failed | Yes, but for one run of three without IFMA | **7 to 8% on Zen 3** |
| 32 KiB for an open stream | 8 to 21 KiB | Yes | |
| An event no dearer than in nginx | Under a third of its cost in quick streams, and 0.6 to 1.04 times in slow ones | Yes, but for one slow run of three | 2 to 7% dearer in slow streams on a small busy machine |
| A cold proof in 150 ms on one core and 50 on eight | 98 to 105 ms, and 25 to 32 | Yes | Not on one core of a busy host |
| The same without IFMA, in 300 and 80 ms | 263 to 270 ms, and 52 to 62 | Yes | 301 to 308 on one core of Zen 3 |
| A warm wallet waits 5 ms | 2.5 to 3.0 ms | Yes | Not on a busy host |

With new TLS, the handshake and its packets are about half of the cost, and no one function stands out. Without IFMA the verifier is
most of it. On Zen 3 a flood's batches outlast the latency limit long before the processor is full.

## Method

The figures come from release builds. [The lab](../crates/lab/README.md) checked every answer and ticket, and none was wrong. Server CPU is that of the gateway,
three store nodes and three ledger nodes. Waits count from when a call was due, so they include up to 4 ms of the load's own lag.

| Machine | AMD EPYC, virtual |
|---|---|
| Idle Zen 5 | 32 vCPUs, with IFMA |
| Zen 3 | 32 vCPUs, with AVX2 and no IFMA |
| Small | 8 vCPUs of Zen 5 on shared hosts. On a *quiet* host a cold proof took 87 to 124 ms, and on a *busy* one up to 226. These ran a build whose gateway did not yet [narrow its threads](../docs/spec/gateway.md#under-load) |

## Paid calls

Each is 1 KiB each way, but for chat. The commands are `quietmeter-lab bench --duration 4s` (3 s on small machines), and the same with
`--workload` and a file from [crates/lab/workloads](../crates/lab/workloads). They search for the highest rate that keeps p99 under 25 ms.
`QUIETMETER_NO_IFMA=1` turns IFMA off. Each run on a small quiet machine had one of its own. Under a flood, only honest calls count.

| Machine | Workload | Runs | Paid a second | µs a call | p99, ms |
|---|---|---:|---:|---:|---:|
| Idle Zen 5 | Kept connections | 3 | 48,700 to 66,200 | 134 to 157 | 22 to 24 |
| | New TLS | 3 | 28,900 to 36,200 | 259 to 278 | 18 to 21 |
| | Kept, 10% false proofs | 3 | 47,700 to 47,800 | 227 to 238 | 22 |
| | Kept, IFMA off | 3 | 31,600 to 39,400 | 327 to 372 | 19 to 24 |
| | The same with 10% false proofs | 3 | 14,800 to 25,000 | 635 to 1,002 | 21 to 24 |
| | Streamed chat, at a rate set by hand | 3 | 4,300 to 4,400 | 1,044 to 1,212 | 23 to 26 |
| Zen 3 | Kept connections | 3 | 13,300 to 14,000 | 713 to 760 | 23 to 25 |
| | New TLS, at a rate set by hand | 3 | 3,000 | 1,079 to 1,169 | 22 |
| | Kept, 10% false proofs | 3 | 940 to 1,040 | 1,743 to 1,995 | 23 to 24 |
| Small, quiet | Kept connections | 8 | 6,500 to 18,100 | 129 to 237 | 18 to 25 |
| | New TLS | 8 | 3,000 to 8,300 | 256 to 473 | 17 to 23 |
| | Kept, IFMA off. Three more searches ran out of time | 5 | 5,400 to 7,600 | 363 to 467 | 19 to 24 |
| Small, busy | Kept connections | 12 | 1,400 to 12,800 | 215 to 601 | 20 to 30 |
| | New TLS | 12 | 4,000 to 6,500 | 352 to 572 | 21 to 25 |
| | Kept, IFMA off | 6 | 1,000 to 4,900 | 632 to 1,229 | 19 to 25 |
| | Kept, 10% false proofs | 6 | 3,200 to 10,500 | 288 to 624 | 20 to 35 |
| | Streamed chat, at a rate set by hand | 6 | 1,340 | 1,317 to 1,459 | 30 to 56 |
| | The [baseline](../journal/baseline.md), commit 1ddf774, kept, in turn with six of the runs above | 6 | 90 to 720 | 2,067 to 5,854 | 20 to 25 |

![p99 added wait against calls offered a second](latency.png)

Each dot is one trial on a small quiet machine. A call gets cheaper as the rate rises, because batches of proofs and disk syncs are shared
among more calls. So a few busy gateways cost less than many idle ones, and a search that ends early gives a high cost.

## Streams

`quietmeter-lab streams` on the large Zen 5 beside other work, three runs of each in turn. A limit of 20,000 open files kept it to 9,000 streams.

| Streams | Gateway, µs an event | nginx | Gateway, KiB a stream | nginx |
|---|---:|---:|---:|---:|
| 9,000, an event each 500 ms | 19.1, 15.6, 20.2 | 21.3, 27.3, 19.4 | 8.4 to 8.9 | 17.7 |
| 500, an event each 10 ms | 4.5, 4.7, 4.5 | 16.7, 15.1, 14.0 | 21 | 17.7 |

Quick streams are cheaper because the gateway [passes on several events at once](../docs/spec/gateway.md#under-load), and nginx does not.

## A warm wallet

A warm wallet's call waits 2.5 to 3.0 ms for its payment when calls are a second apart, and 19 to 25 ms back to back. On a small busy machine
those are 5.7 to 6.2, and 32 to 35.

## Commands

In ms, over three runs on a small busy machine. The small cluster is `dev`'s default. The large one has 6 gateways, 48 store nodes, 100,000
deposits and 42,000 spends.

| | Small | Large |
|---|---:|---:|
| First `dev`, until ready | 1,060 to 1,158 | 1,866 to 2,128 |
| `wallet init` | 259 to 352 | 270 to 332 |
| `wallet call`, 1 KB | 114 to 200 | 99 to 168 |
| `wallet call`, 10 MB | 230 to 329 | 256 to 347 |
| `wallet balance`, with 1 or 64 lanes | 28 to 36 | 20 to 27 |
| The same with `--catch-up` and 64 lanes | 665 to 704 | 560 to 603 |
| The same, finding a deposit behind 100,000 others | | 456 to 472 |
| `audit` | 45 to 66 | 71 to 85 |
