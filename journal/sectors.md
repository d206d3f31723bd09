# Sectors: a cost that does not grow with the cluster

## The problem

A call cost 197 µs with 6 gateways and 24 store nodes, and 413 µs with 48 and 204. p99 went from 25 ms to 107
([the runs](full-size.md)). A gateway's batch of about 25 calls makes 50 claims, and over 204 nodes nearly each of those is a socket
write of its own, and so is each grant. A write costs [a dozen times what a message does](store-cost.md). I took that for
the whole cause. The last sections say how much of it was.

## Options

Only the last was built. The others were dropped on these sums, for 250,000 calls a second.

| Option | Sum | Verdict |
|---|---|---|
| Wait longer, to gather claims | A link carries 50 claims a second, so two in a write take 20 ms | No room in 25 ms |
| Fewer, larger store nodes | Works, but the disks need hundreds of nodes at this rate | Advice, and no design |
| Each gateway of a region relays for an eighth of the nodes | 400 claims a second on a link, so 1.2 in a write after 3 ms more | A hop for almost nothing |
| One relay in front of each region's store nodes | A fifth of the writes, but two more waits of 2 to 3 ms, and a third of all calls pass through each relay | Work for each call in one place |
| Claim while verifying, to make room for waiting | A claim of a false proof, orphaned by a crash, would be refunded in full | Mints money |
| **Send each gateway the calls of a few nodes** | The full cluster becomes eight copies of the small one | Chosen |

## Who can know where a call belongs

The shard came from a keyed hash, so that callers cannot aim. A balancer could have been given the key, but a wallet that
talks to gateways directly cannot. So six bits of the nullifier are public, and pick a cell of at least 12 shards, and the keyed
hash picks within the cell. The bits are one character of the header, which any balancer can match.

The price is that a caller can aim at a 64th of the store. Only a valid proof is ever claimed, so each such call is paid for. A cell has
nodes in several regions, each of which has served 80,000 calls a second, while the one gateway a region that gets that sector
verifies far fewer. What remains is that a cell's disks can be made to fill sooner than the others, at the base fee for each 62 bytes.

My first plan had the wallet pick among its list of URLs by sector, which needs no new syntax. That would have linked calls: a
wallet with an unusual list sends a sector where nobody else does. Hence [one URL for all users](../docs/operate/gateways.md#routing).

## Placement

Placement still chooses each shard's regions and each node's load as before. It then deals each region's seats out again in
runs, which changes neither. The controller moves first the seats that lie farthest from their node's others, to the light node
whose seats are nearest.

| 204 nodes in six regions | Nodes that an eighth of the sectors reach |
|---|---|
| Scattered, as before | Nearly all |
| Founded | 29, where 26 is the least possible |
| After 20 nodes were lost and replaced, one by one | 29 |
| After 204 more were added at once | 76, where 51 is the least. It took 1,521 moves, where 1,224 would do |

A node now shares shards with fewer peers, so a lost one is copied from fewer disks. We did not measure that.

## Old clusters

A nullifier's shard can never change, so a cluster that was founded before keeps one cell. The number of cells had to be somewhere
that no gateway can miss, since two gateways that disagree would each accept the same spend.

| Where | Verdict |
|---|---|
| A setting, or a file beside the key | Can be lost or differ |
| The deployment's version | Old wallets would refuse a new cluster, though nothing changes for them |
| A field at the end of the shard map | The decoder ignores trailing bytes, so an old gateway would read the map and misplace every nullifier |
| **The upper half of the map's horizon, widened to 64 bits** | Old maps are the same bytes, and an old build fails to decode a new one |

## What it gained, and the diagnosis that was mostly wrong

I expected the full cluster to cost what the small one does. It did not.

| Run at 48 gateways and 204 store nodes | µs a call | p99 beyond the round trip, ms |
|---|---|---|
| 0.1.0, two-core store machines, eight gateways in every region | 413 | 107 |
| Midway, by sector | 312 | 119, with one gateway stuck |
| Midway, at random, on the same cluster | 346 | 153 |
| Final, by sector, two runs of five minutes | 316, 306 | 47, 40 |
| Final, at random, on the same cluster | 341 | 70 |

So sectors are worth about 30 µs and 25 ms, and more than halve a store node's packets. I had blamed fan-out for 216 µs. Part of that gap
was closed by [holding back the nearer replica's questions](store-cycle.md), which helps random routing too. Most of it was never fan-out.

What showed this was a yardstick that I should have had from the start: the CPU of each thread, beside work that cannot depend on the
cluster's size. The simulated backend cost 26 µs a call in the small cluster and 39 in the large one, on the same build. Verifying rose
with it, gateway by gateway: 71 µs where the backend cost 25, and 133 where it cost 50. A bare echo through the tunnels had a p99 of 11 ms.
The large cluster crowds its own hosts, and its tunnels use twice the product's CPU.

The rest of the gain came from [the verifier](verifier-small-batches.md), the store's cycle and the machines' shape. A store node costs 59 µs a call
on two cores and 48 on one, since a wake-up across virtual cores is dear. The two builds in turn on one small cluster, on busy hosts:

| | µs a call | p99, ms |
|---|---|---|
| 0.1.0 | 263, 259, 264 | 48, 60, 76 |
| 0.2.0 | 230, 234, 232 | 66, 56, 57 |

## What the large runs found

- **A stuck gateway.** One on a slow host lost 225,000 calls at its limit of connections. We put it down to [a starved signer](busy-gateway.md),
  found separately, and it did not recur after that fix.
- **A new wallet failed** on one of 48 machines, because its second gateway lagged its first by one root. It had kept the tree it began at, but not that head.
- **A spoilt fault run.** I began the plan late, so the heal came after the load had ended. Its audit showed $0.0029 more than the load's tickets, out of
  $14,967, which is about five calls. I take them to be repeats that TCP delivered after the heal, when the load had already asked for their
  tickets and left. No claim stayed open, and no answer was wrong. That run's data is gone, but the mechanism was reproduced on one machine, with a gateway's packets
  dropped until the load had exited. The audit equalled the tickets until the heal. Then the gateway admitted 11 more calls, and the audit rose by exactly their charges.
- **A lost half-size run.** Its load began before the gateways listened.
