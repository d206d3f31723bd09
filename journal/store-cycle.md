# A store node's cycle, once spends are routed by sector

With sectors, a node gets about 2,450 claims a second from 6 to 12 gateways, and a gateway writes to about 30 nodes.
On real machines that cost 48 µs a call in the nodes and 21 in the client. The aims were 30 and 15, and a claim's p99
under 9 ms beyond the round trip. **The wait was met, and both costs were missed:** the same cluster now shows 45 and 22.
[The earlier steps](store-cost.md) are in their own entry.

All local figures come from `cargo run --release -p quietmeter-store --example call_cost`. Its `--round-trips` puts
the stores behind delaying relays, since some of the gains exist only at a distance.

## The profile

It is flat. On a busy machine the sync was a third of a node's CPU, socket writes and reads a quarter, and reading
peers about a tenth. The rest was first touches of cold memory, with no function above 4%. A node wakes 160 times a
second for 50 requests, and finds nothing in its caches. I first read 6% into the growth of memtables. That was huge
pages being zeroed, which the shipped binary turns off and the benchmark did not. Now it does.

## Each step

Variants ran at the same moment on the same eight cores of a busy machine, or in turn where it says so. Compare within
a row only.

| Step | Result | Kept |
|---|---|---|
| `O_DIRECT`, with `fdatasync` or `O_DSYNC`, for 6 kB every 5 ms | 275 to 335 µs a sync, against 285 and 334 buffered. The sleeps inside a sync are the cost, and there were as many | No |
| The serving thread syncs, the log grows between syncs, and readiness no longer walks the map | Nodes 78, 78 µs to 72, 68 | Yes |
| No pulls at all, to see what they could give | 72, 68 to 65, 65 | For reference |
| Pulls in a ring, and a head start for the farther replica, in turn | Nodes 66, 68 to 59, 60. Client 47, 48 to 40, 43. Packets 2.08 to 1.81 a call, the relays' included | Yes |
| An inbox that is emptied in bulk, in place of a channel | Nodes 63, 61, 62 to 61, 58, 61, which is hardly above the noise | Yes |
| The client's poll gap from 2 ms to 1 | p99 lower by 0.5 to 1.2 ms, for 2 to 4 µs | At high rates |

**Syncing on the serving thread** spares two wake-ups a cycle. It also ends a hidden wait: the disk's wake-up made the
node read its sockets early, and those votes then waited for a timer that rounds up to a millisecond. The price is that
a device which hangs without warning stops the whole node, where it used to refuse claims. Gateways already survive a
paused node. After one slow sync, or at rates where the thread has no time to spare, the disk's thread takes over again.

**The log grew inside one sync in forty,** which is more than one claim in a hundred. The disk's thread now does it
just after a sync.

**The nearer replica's answer is not waited for.** So its question may be held back by most of the difference in round
trips, and a link that carries only such questions is written 25 times a second. If that replica refuses, the gateway
learns it up to 40 ms later. It then stops relying on it, so only the calls already under way pay.

**Each settlement crossed six links,** because each replica must keep a cursor into both peers. A replica that holds all
that a peer holds also holds what that peer's cursors cover, and a rejoin already used this. Now every light round does,
one way round the seats, so a spoilt cursor cannot circle. The message had the field, and old builds ignore it. On real
machines a node's copies fell from 7,980 a second to 3,990. My first rule spared a peer only when the inherited cursor
was ahead of the reader's own. A reader that had just read that peer was always ahead, and so went on reading it: a
scripted test counted four crossings. The rule is now that the relayed cursor has moved. Inheriting before the round has
finished is a planted bug, which the simulator finds on its fourth seed.

## Before and after, on a quiet machine

Three runs of each in turn, of 5 or 6 s.

| Arguments | Figure | Before | After |
|---|---|---|---|
| `--stores 24 --gateways 6 --rate 31200 --batch 24 --round-trips 0,60,90,130,180,250` | Nodes, µs | 55, 69, 67 | 48, 48, 51 |
| | Client, µs | 30, 37, 37 | 34, 35, 36 |
| | Packets a call, with the relays' | 2.56 | 2.13 |
| `--stores 6 --gateways 6 --rate 7800 --batch 6` | Claim p99, ms | 9.0, 9.1, 9.6 | 8.0, 8.2, 8.0 |
| | Claim p99.9, ms | 14.6, 14.1, 16.6 | 11.3, 10.9, 12.3 |
| | Nodes, µs | 52, 56, 65 | 49, 48, 47 |
| | Client, µs | 35, 39, 46 | 51, 52, 48 |

The client's gain from fewer writes went into the shorter poll gap. The last row, at 1,300 calls a second a gateway,
showed that gap to be too dear at low rates. It is now 2 ms up to 1,500 calls a second and 1 ms from 3,000.

Real machines gained far less than this one: 48 µs to 45, and a third fewer packets from each node. There a cycle has a
fixed cost of about 200 µs, which is 25 µs a call. Only a longer cycle or fewer nodes would cut it, at about 3.5 µs for
the next millisecond.

## The tail

At high rates the pages of all twelve shards arrived together, and were handled before the votes that came with them.
Now votes leave first, and peers get what is left of the cycle. Three nodes at 25,000 calls a second, p99 in ms:

| Records a node | Step | Before | After |
|---|---|---|---|
| None | Claim | 18 to 21 | 12 to 15 |
| | Settling | 27 to 30 | 19 to 21 |
| 100 million | Claim | 17 to 24 | 12 to 13 |
| | Settling | 28 to 32 | 19 to 20 |

A full node's settling had once shown [a p99 of 46 to 61 ms](storage-engine.md), with claims unharmed. These bursts would
explain it. They are longer on a full node, and a claim escapes to the third replica after 20 ms, but a settlement only
after 45. That remains a guess, since at 100 million records the old build did not show the gap, and 200 million was not
run again.

One run of 320 s at a node's full-size rate, on the busy machine, had three turns of the epoch, 15 flushes and 72
sealings, but no merge. Claims took 9.4 ms at p99 and 13.0 at p99.9. Pulls used 1.5 to 3 ms of the serving thread a few
times every 2 s. Three times it was held for 20 ms, each within seconds of an epoch's turn. I suspect the allocator
returning the flushed memory, and did not confirm it. It is too rare to move p99.9.

## Long calls

Streams come at a low rate, so the waits that grow with the rate stayed near zero and nothing was shared. The rate was
only ever a sign that there is more than one caller. The number of calls under way is a better one, and now either gives
the full waits. With `--stores 12 --gateways 3 --rate 1080 --batch 1 --backend 4000` at the same distances, and all the
steps above:

| | Before | After |
|---|---|---|
| Nodes, µs | 885, 837 | 387, 373 |
| Client, µs | 358, 326 | 208, 189 |
| Claim p99 beyond the farthest majority, ms | 4, 5 | 9, 10 |

So a stream's first byte now waits as long as it would at full load, and its ticket up to 25 ms more. An idle node's cost
was left alone, at about a thousandth of a core.

## A second try at the fixed cost

At 204 nodes over half of a node's cost comes with each cycle, whatever it serves. **That was not cut.** In a profile at a full-size node's rate, the write and the sync were 28% of the serving thread,
socket reads and writes about 22%, and going to sleep about 8%. A cycle sleeps three times: for the rest, the write and the flush. The virtual disk has a write cache and no forced unit access, so the last two cannot be made one.

Variants ran side by side with `--stores 6 --gateways 6 --rate 7800 --batch 13`, under a load of 70 to 90. A crowded machine never idles, so it understates what a wake-up costs, and `call_cost` now counts them too.

| Variant | Serving thread, µs a call | Its wake-ups a call | Claim p99, ms | Kept |
|---|---|---|---|---|
| A cycle of 6 ms, then 8 | 56, 57, 58 to 50, 51, 48 | 0.48 to 0.38 | 13.6, 14.4, 15.1 to 14.3, 14.9, 16.2 | No. A call has one budget of waiting, and the gateway's round makes better use of those 2 ms |
| Sync 5 ms after the first vote comes, with no rest otherwise. With `--round-trips 0,30,60` | 49, 46 to 45, 43 | 0.42, 0.39 to 0.39, 0.37 | 55, 54 to 59, 56 | No. It is a longer cycle by another name, with one more wake-up in each |
| The client never rests, at the same distances | The client: 30, 27 to 29, 31 | The client: 0.37 to 0.78 | No change | No |

Telling the node which votes are urgent was worked out and not built. At full size about 300 urgent bursts reach a node each second, so five cycles in six would still have one, and about 7% of the syncs would go.
What is left is fewer and larger nodes.

The waits for long calls were shortened instead. A sync for settlements alone starts no rest at a low rate, and one for claims starts 3 ms in place of 6. The client rests by the rate alone while a first byte waits.
With `--stores 3 --gateways 2 --rate 600 --batch 1 --backend 4000`, a claim's median fell from 6.7 to 3.9 ms and its p99 from 13.5 to 12.3. The price was 518 µs a call for nodes and client, against 425.

## Not tried

- **Fewer bare acknowledgements.** They are a quarter to a third of a node's packets to gateways. Linux sends one whenever
  more than a segment is unacknowledged, and I know of no socket option against that.
- **One map of undecided records,** where the rules and the disk each keep their own. The profile promises 1 or 2 µs.
