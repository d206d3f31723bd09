# The figures of 0.4.0, and of the work that followed it

The manual once had these. "Now" is 0.4.0, except in the section on one machine, whose builds came after 1e89b94a.

These figures are for sealed calls that pay by [notes](../docs/notes.md), in release builds. [The lab](../crates/lab/README.md) checked every answer and ticket.
A *short call* has about 1 KiB each way. A *chat* has a prompt of 21 kB and about 310 events in 10 s. Server CPU is that of gateways, store nodes and ledger nodes.
A wait is what a call takes beyond its backend. AVX-512 IFMA about halves the cost of a short call, so each section says whether its machines had it.

## Across regions

Milliseconds beyond a direct call, as p50 and p99, through `wallet serve`. Six regions lie 25 to 225 ms apart. The user is 10 ms from the most central one and has `--near`, unless the row says otherwise.

| | 0.3.1 | Now | Range of the runs' p99: 0.3.1; now |
|---|---|---|---|
| A lone call | 192, 320 | **13, 18** | 313 to 322; 15 to 25 |
| By a random relay, which is a wallet's default | 304, 582 | **94, 236** | 578 to 592; 163 to 236 |

Each pair pools 180 calls, from three runs in turn of `tests/far-wait lone relays --calls 60`, on 32 idle cores of an AMD EPYC without IFMA. 0.3.1 was given its nearest relay by name.

Those runs had tiny prompts and packets of 9,000 bytes. With packets of 1,500, a chat of 21 kB on an idle connection takes two round trips to its relay.
They also had no [ping before a spend](../docs/spec/wallet.md) (F17), which adds up to a round trip to a call within 15 ms of its relay, and to any job that has a home.

### More scenes, on eight cores

![What paying adds to a call, from the quickest call to p99: in 0.3.1, without homes and with them](waits.svg)

| | Calls | 0.3.1 | Without [homes](../docs/spec/homes.md) | With, the default | Goal |
|---|---|---|---|---|---|
| A lone call | 600 | 194, 478 | 103, 166 | 14, 19 | 20, 40 |
| The same from the remotest region | 600 | 342, 464 | 175, 190 | 14, 21 | 20, 40 |
| By a random relay, which is a wallet's default | 600 | 336, 591 | 208, 405 | 94, 235 | The round trip to it, and 25 |
| The same from the remotest region | 600 | 355, 585 | 248, 383 | 173, 234 | The same |
| A stream's first byte | 150 | 98, 168 | 103, 166 | 14, 19 | 20, 40 |
| A lone call at 80% of its gateway's capacity | 240 to 300 | | 139, 242 | 64, 110 | p99 50: missed |
| Calls with no pause | 73 to 574 | 196, 383 | 103, 164 | 14, 19 | |
| A new wallet's first call, 1.5 s after `serve` starts | 9 | 510, 688 | 94, 165 | 19, 23 | |
| A new wallet's first `wallet call` | 9 | 374, 428 | 1,274, 1,529 | 1,282, 1,755 | |
| 16 at once, from a new deposit | 48 | 1,641, 2,328 | 237, 334 | 168, 271 | |
| The same 5 s later | 48 | 214, 792 | 107, 174 | 25, 44 | |
| 100 at once, from a new deposit | 300 | 3,605, 5,705 | 493, 670 | 350, 430 | |
| The same 5 s later | 300 | 2,185, 4,391 | 118, 204 | 42, 179 | |

Each cell pools three runs of [`tests/far-wait --calls 200`](../tests/README.md#waits-across-regions), with the whole cluster on eight cores of an AMD EPYC. Runs with and without homes took turns.
Those of 0.3.1 came an hour earlier on a like machine. Its lone call's p99 is half again that of the runs in turn, here and in the plot, probably because five wallets proved side by side.
The busy gateway had two cores, and served 900 to 1,100 calls a second.
[waits/](waits/draw.py) has the plot's data.

## On one machine

It has 32 idle virtual cores without IFMA, and also runs the load and the backend. Each figure is the median and range of three runs, in turn with 1e89b94a under the same lab (`--servers`). No call failed.

```sh
quietmeter-lab bench --workload crates/lab/workloads/sealed.toml --rate 5200 --duration 8s
quietmeter-lab bench --workload crates/lab/workloads/paced.toml --rate 1200 --duration 10s --relays 2 --pin 12,8
```

| | 1e89b94a | Now | Ratio, and its goal |
|---|--:|--:|---|
| Short call: server µs | 1,979 (1,827 to 2,004) | 1,172 (1,103 to 1,254) | 0.59, against 0.5: missed |
| Its relay's µs | 187 (176 to 190) | 176 (172 to 185) | 0.94, against 0.6: missed |
| Its p99, ms | 24.7 (24.3 to 24.8) | 25.5 (25.1 to 25.5) | Against 25: missed |
| Chat: server µs | 3,767 (3,581 to 3,855) | 2,311 (2,261 to 2,751) | 0.61, against 0.5: missed |
| Its relay's µs | 3,163 (3,162 to 3,240) | 1,725 (1,655 to 1,801) | 0.55, against 0.45: missed |
| Its p99 to the first byte, ms | 30 (29 to 30) | 30 (29 to 31) | |
| Its events' p99, ms | 53 | 103 | Events gather for longer, and may take 110 |

A gateway's share of the target is 5,200 chats a second. In single runs of 20 s with `--relays 4`, 2,400 held, at a p99 of 33 ms and 104 for events. Of 5,200, 3,992 were served, at 371 and 270 ms, and the rest were refused.
The journal has the profiles, for [notes](cost-of-notes.md), [chat](cost-of-a-chat.md) and [the relay](relay-sweep.md).

### Past capacity

Single runs of chat at one gateway, from before those savings. Calls that were not served were refused unpaid, and none was cut. All but the first pass the relay by.

| Offered a second | Served | What was short | p99 of first bytes; of events, ms |
|---|--:|---|--:|
| 1,100, with one thread of each kind | 865 | Time | 55; 62 |
| 520, on a line with room for two thirds | 341 | The line, which was 96% full | 27; 57 |
| 5,200, with `memory` at 3 GiB | 3,318 | Time. The host held cores back | 72; 80 |

### When a node fails

Single runs of 2,400 chats a second through four relays and five gateways of one thread, which is about three quarters of what those carry. Callers retry and resume (`--set persistent=true`), and 32 share a connection.
Before the fault, p99 was 38 to 53 ms. The goal is 100 ms for new calls, from 3 s after it.

| Fault | Calls that failed | That p99, ms |
|---|---|--:|
| A store node is killed, or frozen | None | 43, or 41 |
| A gateway is killed, or frozen | Only those that it was running | **153**, or 69 |
| A relay is killed | None of its 5,962 streams. Ten new calls were refused | **2,687** |
| A relay is frozen | None | **113** |

The lab's callers make no [hedges](../docs/spec/wallet.md), so a call of theirs that reaches a frozen gateway waits 10 s.

### With every node of the full size

`tests/full-size DIR --seconds 8 --wallets 12000 --real-wallets 0` offers 2,400 short calls a second to 48 gateways and 204 store nodes in those six regions. Callers sit beside their relays.
In three runs in turn none failed. The whole wait was 6 to 8 ms at p50 and 14 to 25 at p99, against 104 and 211 in 0.3.1.

## On many machines

These virtual machines shared their hosts, which withheld up to two thirds of some machines' time. Their network is a tunnel that runs on their own cores. So take the waits as upper bounds.
Each figure is one run. Proofs were [forged](../crates/lab/README.md#forged-proofs), unless the text says otherwise. [The journal](full-size-of-0.4.0.md) has the layouts and every run.

### 250,000 short calls a second

48 gateways of 8 cores with IFMA, 42 relays and 204 store nodes ran in those six regions, with 750,000 deposits.

| | With homes, for 30 s | Without, for 20 s |
|---|--:|--:|
| Paid a second | 249,600 | 249,900 |
| Failed | 199 of 7.5 million | 9 of 5 million |
| µs a call: gateway, store, ledger | 797, 130, 3 | 777, 88, 3 |
| Relay's µs | 122 | 126 |
| Whole wait, p50 | 75 ms | 209 ms |
| Whole wait, p99 | 9.8 s, or 270 ms in the best region | 4.1 s |

**The rate and the cost held, and the wait did not.** A gateway used 4.1 cores whether one region was loaded or all six. But 11 and 4 of the 42 load machines fell behind, so the lab calls both runs void, and their lag is inside p99.

A third run, of 92 s with homes, met these faults. It had 1,132 real proofs.

| Fault | What callers saw |
|---|---|
| Six store nodes on one machine, then a relay, then a gateway lose power | 0.2% of calls failed over those 42 s. The median wait did not move |
| A region is cut off for 30 s, and its callers go elsewhere | **All regions fell behind, and had not recovered 20 s after the heal.** Two in five calls from the cut on failed or were never sent |

Five gateways also [crashed](bugs/prefetch-overflows.md) in that run. That bug is fixed, and the run has not been repeated. No answer was wrong, and no spend was served twice.
The audit was $0.03 above the $12,519 in the load's tickets, which was not traced.

### Chat

**No single gateway has carried its share of the target, 5,200 chats a second.** These machines had 8 cores without IFMA, and 2 to 5 Gbit/s. Gateways had the default `memory`, and 32 or 250 callers shared a connection.

| Gateways; relay machines | Offered a second | Served | First byte, p50 and p99 | Events, p99 |
|---|--:|--:|--:|--:|
| 1; 3 | 1,350 | 1,267 | 58, 122 ms | 102 ms |
| 1; 14 | 5,200 | 717 | 91, 463 ms | 115 ms |
| 5; 14, for two minutes | 5,200 | 5,182 | 73, 717 ms | 664 ms |
| 5; 4, whose network ran out of packets | 5,200 | 1,302 | 1, 26 s | 19 s |

Only the last run cut any answers. In the third a chat cost the servers 4.1 ms, and a gateway took 0.9 GB.

## Proofs

µs of CPU on one thread of an idle Zen 3, which has no IFMA, as medians of three runs of [peers/](../peers/README.md). A server verifies and signs, and a client proves and checks its refund.

| | Server, alone | In a batch of 32 | Client |
|---|---:|---:|---:|
| [Notes](../docs/notes.md), design C, the default | 2,067 | 824 | 1,877 |
| Design B, which is off | 643 | 432 | 1,408 |
| Anonymous Credit Tokens | 4,095 | | 3,644 |
| `groth16`, without signing | 1,179 | 262 | 300,000 |

Of the client's µs, 560 must wait for the request. Design C adds a tree proof of 210 ms for each root.

## The wallet

On four cores without IFMA, while the root keeps changing. Each figure is the range of three runs of `quietmeter-lab wallet`, in turn.

| | 0.3.1 | Now |
|---|---|---|
| Calls a second through `serve` | 21 to 22 | 1,083 to 1,086 |
| CPU for each | 156 to 163 ms | 3.3 to 3.4 ms |
| 300 calls at once, from a new deposit | 15 to 16 s | 1.2 to 1.3 s |
| The wait for payment in uneven bursts, p99 | 1.1 s | 45 to 54 ms |
| A `wallet call` | 225 to 245 ms | 216 to 224 ms |

### Devices, recovery and JavaScript

On 32 idle cores without IFMA, against `dev` on loopback.

| | Figure | Goal |
|---|---|---|
| Recovery from the words, after 100,000 calls | 1.5 s | 10 s |
| Calls of eight devices that share a wallet, as a share of eight wallets' | 0.995 to 1.002 | 0.8 |
| The npm package's warm call in Node.js 20: p50; p99 | 23 to 25; 34 to 41 ms | 50 ms |
| The same in Chromium 156 | 26 to 29; 38 to 43 ms | 50 ms |
| What a page downloads for its wallet: with Brotli; with gzip | 1.34; 1.79 MB | 1.5 MB: missed with gzip |

The first two rows are from one run of `tests/devices`, with three recoveries and three loads. Its calls reserve at most 48% of the balance, and [devices can starve](words.md#devices-that-starved) above half.
The waits are from three runs of `tests/outside/package/run measure.js`, of 300 calls each. They last until the answer's head, and the backend answers at once. A page also fetches a proving key of 9 MB, once.
