# Where the time goes, at full size

## The question

Before the work on speed begins: at full size, which part of a call's wait is computing, sending, disk or waiting, and why are the slowest calls slow?
[The last run at this size](full-size-of-0.4.0.md) left its median of 60 to 75 ms untraced, and never offered chat to 48 gateways. One machine cannot say, since its 32 cores carry under one gateway's share.
A cluster of 15 machines proves the commands first.

## What ran

The build was 1e89b94a, on 159 virtual machines with 990 cores, all with AVX-512 IFMA. They stood in six regions, 25 to 225 ms apart, with homes. Each figure is one run.

| In each region | Machines | Cores each |
|---|--:|--:|
| A gateway and its simulated backend | 8 | 8 |
| 34 store nodes | 4 | 4 |
| A relay | 7 | 4 |
| The load | 7 | 8 |

That is every node of the full size, but not all of its work. **Proofs were forged, and the 756,000 lanes had no deposits,** which a forged spend of notes does not need. Chat at the target would take over 3,000 cores with its load, and 2,048 was the most to be had.
So we offered the target's rate in short calls, and then chat at a tenth and a quarter of it. Callers retried as wallets do, and 32 chats shared a connection.

The machines' network is a tunnel that runs on their own cores. One process of it has a single thread, and passes about 120,000 segments a second. A real network card has neither cost.

`tests/full-size --hosts` made the cluster. `tests/time-split` sampled each machine's kernel counters and the gateways' stages, and timed TCP handshakes inside each region. A stage's time is the histogram's next bound.

## The table

| | 250,000 short calls a second | 25,200 chats | 60,900 chats |
|---|---|---|---|
| Verdict | **Void:** 9 of 42 load machines fell behind | Over the limit. One load machine did not finish | **Void:** none finished |
| Verified a second, in the steady part | 217,000 | 15,900 | 7,900 |
| Failed; wrong | 49,350, all but 11 in one region; 0 | 6,556; 0 | Not known |
| **The wait:** p50, p99 | 67 ms, 33 s | 8.6 s, 34 s | Not known |
| The same in the best region | 48, 96 ms | 0.26, 15 s | |
| Its limit | 8 ms | 8 ms | |
| **A gateway's CPU** for each call, and its limit | 690 µs; 70 | 4,500 µs; 420 | 7,300 µs |
| A relay's CPU, and its limit | 170 µs; 30 | 2,600 µs; 800 | 5,400 µs |
| The store's CPU | 150 µs | 1,050 µs | |
| **Stages** at a gateway, p50 and p99 in ms: waiting for a batch | 2, 8 | 2, 12 | 1, 12 |
| Verifying it | 8, 24 | 3, 12 | 3, 12 |
| The claim | 32, 256 | 8, 48 | 8, 256 |
| The backend's head. A chat's takes 200 by itself | 2, 24 | 256, 256 | 256, 256 |
| The ticket, after the answer | p99 594 | 553, 8,800 | |
| **The tail,** as half of the machines / 90% / the last: a load machine's p99 | 0.21 / 36 / 38 s | 33 / 36 / 37 s | |
| A gateway's p99 for claims, ms | 80 / 1,000 / 1,000 | 32 / 96 / 128 | |
| A gateway's p99 for verifying, ms | 16 / 32 / 48 | 8 / 16 / 24 | 8 / 16 / 32 |
| A relay's typical handshake in its region, ms | 7 / 18 / 32 | 54 / 76 / 83 | 48 / 87 / 106 |
| **Gateways' machines:** computing, sending, idle | 41, 19, 32% | 19, 15, 59% | 15, 13, 64% |
| Relays' machines | 23, 40, 36% | 25, 48, 20% | 25, 48, 21% |
| The store's machines | 35, 42, 16% | 17, 31, 49% | |
| Time in which a store's machine had a thread waiting for its disk | 33% | 28% | |
| Threads in line for a core, for each that ran: gateway, relay, store | 0.7, 1.0, 4.0 | 0.2, 1.6, 1.3 | 0.2, 1.6 |

"Computing" is the product's threads, with their own system calls. "Sending" is the tunnel and the kernel's workers. "Idle" is the median machine's, and the rest is the backend and time that the hosts withheld. No gateway or relay waited for a disk.
For chat, CPU is over the calls that were verified, so it includes the refusals.

**The limits.** The wait needs three round trips in a region, of 2.2 ms each here when idle, one sync and one proof. A short call needs 42 µs of multiplications at a gateway, to verify in a batch of 32 and to sign, and three socket writes of 9 µs there and at the relay.
A chat needs the same multiplications, and we guess 380 µs for its 310 events. A relay that gathered events for 96 ms would write about 90 times. These count nothing else, so no design reaches them.

The rehearsal had one gateway, relay and store machine in each of three regions, and was valid. It shows the same parts when nothing is full.

| At each gateway | Wait: p50, p99 | Batch, verifying and claim at p50 | Gateway's and relay's CPU |
|---|---|---|---|
| 5,950 short calls a second | 33, 79 ms | 2, 6, 12 ms | 680, 140 µs |
| 490 chats | 31, 151 ms | 3, 3, 6 ms | 3,500, 1,900 µs |

## Why the last were last

- **One region's relays collapsed, and stayed down.** All 7 of its relays and all 7 of its load machines were last. The load began at full rate, and within 3 s their tunnels dropped segments. A relay elsewhere did too, refused calls for 2 s and recovered.
  These had lost 5 to 12% of their time to their hosts. They refused more with each second, and their callers offered spends again 4 million times. Its gateways were two thirds idle. So a small shortfall became half of the region's calls.
- **Slow claims were waits for a core at the store.** The five slowest gateways were all in one region. Two of its four store machines had no idle time to speak of, and seven threads in line.
  We had given the store 96 cores for the 34 that its threads use, and had not counted 40 for the tunnel. The claim is also half of the median wait: 32 ms, against 12 in the rehearsal. The last run's store had 180 cores, so its untraced median may have another cause.
- **Chat waited for the relays' packets.** A chat took about 325 segments at its relay, and each relay's tunnel ran at 0.9 of its one core. So 42 relays carried 380 chats a second each, while the gateways stood three fifths idle.
- **More load gave less.** At 2.4 times the offer, half as many chats got in, and relays refused 147,000 a second. We suppose that the refused prompts, 21 kB each, filled the same lines. Nothing here measured that.
- No gateway was last for having more work: the busiest had 2 to 3% of the calls, where 2.1% is even.

## What follows

| The machines were | So | Measure |
|---|---|---|
| Busy sending, at the relay | Give a chat fewer packets and bytes: gather for longer, share writes, send differences | 325 segments a chat, which is 81 million a second at the target |
| Busy refusing | Make a refusal cheap for the line, and slow the retries, so that a rush ends | 7,900 served of 60,900, against 15,900 of 25,200 |
| Waiting for the store's cores | Send fewer, fuller messages. A gateway talks to 204 nodes, so at a low rate nothing shares a write or a sync | The store used 17 cores for 15,900 calls, and 33 for 217,000 |
| Computing, at ten times the limit | Cheaper proofs and streams at the gateway | Of a short call's 690 µs, I/O has about 280, verifying 240, signing 100 and the store's client 70 |

Nothing is within twice its limit yet, and no work on speed has begun.

## Our mistakes

The two clusters took 133 core-hours. We sized the chat by the rehearsal's 490 a second for each relay, where the tunnel was at two thirds, and chose 600. So both runs of chat were past the limit, and there is no healthy one at full size.
The third run's load was stopped 100 s after its end, before it had saved its counts. That left the audit with nothing to be compared with. Next time, begin with a ramp, give the store's machines twice the cores, and find the relays' limit in the rehearsal.
