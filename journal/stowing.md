# Stowing answers that have arrived

## The problem

A gateway at its full share has 52,000 open streams, and was to take under 1 GiB. It took 2.4. [The last guess](folding.md#where-it-stands) was to drop the rows that are known to have arrived.

This time I measured first, with heaptrack on a build that used the system's allocator, at 300 paced chats a second. The peak had about 2,500 open streams and 7,400 rows.

| Where the heap was | MB | Each |
|---|--:|---|
| Tails | 67.5 | 9.1 kB a row |
| Heads, entries and tickets | 8.4 | 1.1 kB a row |
| Tasks | 9.6 | 3.8 kB a stream |
| Meters, payments, bookings, forms, and both streams of HTTP/2 | 13 | 5.2 kB a stream |
| The proving key and the arithmetic's tables | 31 | Once |

A tail of plain tokens is 4 kB, but OpenAI pads each event with about ten random letters, so an event's code has 21 bytes, half of them noise.
So at the full rate the 156,000 finished rows are 1.6 GB unpacked, and the open streams 0.8.

## The options

| Option | Verdict |
|---|---|
| Drop a row once it has arrived | A proxy in front of a relay answers pings and closes for its caller. Today that false word costs nothing for 30 s. One broken line would then lose a paid answer |
| Drop it only on a receipt from the wallet itself | A new message for each call, at 200 µs [by an earlier count](waybills.md). Browsers and released wallets send none |
| Pack every finished row | The noise does not pack, and about 0.8 GB would stay |
| [Park](parking.md) them all | That syncs, pads to a power of two, and would push the answers that are in doubt out of their day |
| **Move the packed bytes to a file that only this process can read** | Chosen. No rule changes, and nothing on the wire |

The row stays in its table, so turns, expiry, drains and reports work as they did. Twice a second, one thread packs the rows that have arrived and found no room to spare, and writes them to a new file.
That has no name and is never synced, and its key is only in memory, as with a spill. It goes with its last row. A request for such a row reads it back first.
A disk that is full or hangs leaves rows in memory, as before. One that loses the bytes matters only if the word of arrival was false too.

The bytes lie in the kernel's cache until it wants the memory or they are 30 s old. So this frees the process's memory for certain, and the machine's only when that is needed.

In reading my first version I found a panic: a request that looked for a parked copy could be handed the stowed row in its place, unread. Every row now passes one step that fetches it.

## What it gains

`paced.toml` through four relays with 32 calls on a connection, on 32 idle cores without IFMA, with default settings. The builds before and after ran in turn under one lab, **once at each rate.** No call failed and no answer was wrong.
The later build also has a few other changes of that hour, none of them to a stream's memory.

| MiB | 3,000 a second: before | After | 5,200 (52,000 streams): before | After |
|---|--:|--:|--:|--:|
| The most that the process took | 1,891 | 1,382 | 2,648 | 1,889 |
| Its rows, as it counts them | 856 | 496 | 1,248 | 664 |
| Stowed, in the kernel's cache or on the disk | 0 | 329 | 0 | 647 |
| The provider's µs a chat | 2,639 | 2,421 | 2,154 | 2,125 |
| p99 of first bytes, ms | 34 | 32 | 162 | 176 |

Both runs at 5,200 served every call but were **void,** since the load fell behind on a full machine. They show only how much memory that many streams take.
Packing and writing added 30 to 50 µs a chat on the blocking threads, and the whole showed no rise.

**The goal of 1 GiB is missed, and would be by dropping rows too.** Of 1,889 MiB, rows are 664, the streams' other state about 450, and the process's fixed part 120.
The other 650 are not traced. They may be the allocator's slack, with huge pages on twelve threads, and requests that waited on a full machine.

| Next | By count, at 52,000 streams |
|---|--:|
| Trace that slack | Up to 650 MiB |
| Pack or stow the full blocks of running streams | 100 to 200 |
| Keep only a name and a place for a stowed row | 70 |
| A smaller task, and forms at their own length | 90 |

## The cost of a call, looked at again

Nothing here made a call cheaper. These come from the same machine, and from profiles on a crowded Zen 5.

| Lead | What was found |
|---|---|
| `memmove` at 27% of verifying on a Zen 3 | Verifying copies much, mostly in values of 448 to 1,344 bytes. An eighth of it is long enough for glibc's `rep movsb`, which I suspected. With that turned off by a tunable, short calls took 1,067 and 1,030 µs against 1,097 and 1,076, in turn: 3 to 4%, and as much as the drift. On a Zen 5 it is 5% of verifying |
| Cache misses, and each call's 35 kB | On a chat's I/O threads all copies are 5%, prefetching 3%, and no other function is over 3%. The kernel has a fifth |
| One lock of a link for a tick | Sending, with its lock and its look-up, is under 3% of those threads. Not built |
| Fuller messages to the store | Its client is 26 of a short call's 1,090 µs. Not built |
| HTTP/1.1's first bytes at 88 ms | It did not come back: 30 ms, against 28 in HTTP/2. The lab's backend takes 3.6 cores for it in place of 0.5, and that wait counts as the gateway's, so a starved backend is my guess |
| HTTP/1.1's cost | 3,028 µs a chat at the gateway against 2,314, at 800 a second, in one run each. That is 1.31, or 1.26 for the provider. All of it is on the I/O threads, at 7 µs for each piece |

A short call at 5,200 a second now costs the provider 1,076 to 1,097 µs at a p99 of 24.7 ms, of which verifying is 630 to 650. A chat at 3,000 costs 2,421: 1,190 on the I/O threads, 723 to verify and 148 to sign. 1e89b94a was not run beside them.
Two finds of a run on many machines are not traced. With IFMA and homes, a short call's I/O took 370 µs, the largest part. And when the leases of a dead gateway's 5,900 streams ended, new calls' p99 was 1.8 s for three seconds.

## Beside the last release

1e89b94a and 36e4428a ran in turn, three times each, with the release profile and the later one's lab, on 32 idle cores **without IFMA.** Every run was valid, no call failed, and no answer was wrong.

| | 1e89b94a | 36e4428a | Ratio of the medians | Goal |
|---|---|---|--:|--:|
| Short sealed calls at 5,200 a second for 15 s, on 12 threads: the provider's µs | 1,955, 1,884, 2,018 | 1,074, 1,108, 1,118 | 0.57 | 0.5 |
| The relay's µs | 185, 184, 192 | 174, 181, 178 | 0.96 | 0.6 |
| p99, ms | 25.9, 24.2, 24.2 | 25.1, 25.0, 27.4 | | 25 |
| Paced chats at 1,200 a second for 20 s, through four relays with a socket for each: the provider's µs | 3,995, 4,077, 4,015 | 2,266, 2,577, 2,723 | 0.64 | 0.5 |
| The relays' µs | 3,594, 3,806, 3,796 | 2,058, 2,197, 2,154 | 0.57 | 0.45 |
| p99 of first bytes, ms | 26.8, 27.5, 28.5 | 28.3, 27.6, 27.4 | | |
| p99 of events, ms | 53, 53, 53 | 102, 102, 102 | | 110 |

So all four goals of cost are missed, and the short call's p99 just misses too.

`quietmeter-lab bench --workload crates/lab/workloads/paced.toml --rate 5200 --duration 120s --gateways 1 --relays 4` ran once, on 36e4428a. **It was valid, and missed its goal.**
It served 4,960 a second with no wrong answer, and 4.6% of calls failed, where 0.1% may. Most refusals that it listed were the relays', for want of time. p99 was 89 ms to the first byte and 233 for events, against 40 and 110.
A chat cost the provider 2,118 µs and the relays 1,562, so the relays had filled their eight cores.
