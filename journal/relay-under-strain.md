# The relay: spares, memory and threads

## Which spare

When a region's gateway died, its relay drew a spare at random. With spares 65 to 250 ms away, p99 was 1 to 3.5 s: every link's window had to open from ten packets, a round trip for each doubling.
That takes five round trips for a gateway's share, so the distance counts six times.

| Option | Verdict |
|---|---|
| The nearest, by the time of a request that is repeated every 5 s | Built. Four links to each, not two, save one doubling |
| The nearest by pings | A balancer answers those itself |
| Keep windows open with padding | Linux closes an idle window after one timeout, so each spare would need its full traffic all day |
| The topology's round trips | A third party's relay has no topology |

The nearest spare has its own region to serve. Each of its refusals for overload takes a sixteenth from its share of the calls, and each answer adds a 512th, so about one call in 32 is refused and the rest go to the next nearest.
The first version used steps of a fixed size. A spare with room for a fifth then served as little as 61% of that, since each step was a fifth of its share.

The relay sees only refusals outside the seal. A gateway that has no room for streams refuses inside it, and the wallet's next offer then draws again among the nearest.

## Counting what is held

A stream whose reader was behind counted as its whole window at the gateway, 128 KiB, though it might hold six bytes. The gateway had the same fault, and [cut paid calls](table-of-streams.md) by it. A relay's default memory would have been
full at 8,000 such streams. It now counts what has arrived.

## Threads and pauses

Sealed short calls at 5,200 a second, on an AMD EPYC with nothing else running. Three runs each, in turn, with every answer checked.

| Threads, and the least time between polls | Relay µs a call | p99 of the added wait, ms |
|---|---|---|
| 0.3.1, four | 160 to 172 | 22.7 to 22.9 |
| Four, none | 167 to 173 | 22.5 to 23.0 |
| Four, 0.5 ms | 168 to 173 | 22.7 to 23.8 |
| **Four, 1 ms** | **141 to 152** | 22.4 to 23.0 |
| One, none | 117 to 129 | 23.4 to 24.4 |
| One, 0.5 ms | 113 to 128 | 24.1 to 25.7 |

The pause is the gateway's, and shrinks to nothing on a quiet relay. One thread is cheaper still, since Tokio wakes a second worker whenever two tasks are ready, but one core carries only about 500 chats a second.
Holding spare workers asleep in the parking hook would give both. It was not built: such a worker counts as searching, so the runtime would wake nobody for a task from another thread.

## What is left for chat

A profile at 400 chats a second has 67% in the kernel, for one write to a wallet's socket in every 48 ms of every stream. So even a relay with no work of its own would cost 0.67 of today's, and the goal is 0.7.
The rest is spread over cold memory: finding the target stream (4%), copies (3%), and TLS (10%). Fewer writes would make events later than 60 ms.

The relay has no limit on open streams by their lateness. When it runs out of time it reads its links late, which the gateway's own limit for each link sees. A limit by how many of its callers are behind was rejected,
because anyone can be behind on purpose.

## Idle wallets

A running wallet fetched 64 heads and the sealing key from two relays every 10 s, with the newest tile, and the prices each minute: 3.1 kB a second, or 8 GB a month. Almost all of it was known already.

| Option | Verdict |
|---|---|
| A page's difference from the last, found by that one's last 16 bytes | Built. One rule covers heads, tiles, keys, prices and the list, and the wallet checks the very bytes that it did before |
| A route for each kind of news, such as the heads after a height | The checks for forks and lag would have a second form |
| Fetch less often while idle | The first call would wait for heads, and with notes for a tree proof |
| Remember pages for each connection, so that a mark can tag nobody | Each request draws its relay, so among many the last page there is minutes old. The wallet forgets all pages when it refuses one instead |

With two relays and a deposit every 2.5 s, an idle `serve` exchanged 310 bytes a second over two minutes, and 0.3.1 2,840, in one run side by side. That counts HTTP/2, and no TLS or TCP. Most of what is left is the new heads, from each of two relays.
