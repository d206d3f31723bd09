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

A tail is not the 4 kB that its module claimed. OpenAI pads each event with about ten random letters, so an event's code has 21 bytes, half of them noise.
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
