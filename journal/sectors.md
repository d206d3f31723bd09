# Sectors: a cost that does not grow with the cluster

## The problem

A call cost 197 µs with 6 gateways and 24 store nodes, and 413 µs with 48 and 204. p99 went from 25 ms to 107
([the runs](full-size.md)). A gateway's batch of about 25 calls makes 50 claims, and over 204 nodes nearly each of those is a socket
write of its own, and so is each grant. A write costs [a dozen times what a message does](store-cost.md).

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
wallet with an unusual list sends a sector where nobody else does. Hence [one URL for all users](../docs/routing.md).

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
