# The shard map

## Founding a shard

The first members of a shard have nobody to copy from, so they must be let in empty. If "the first start of this node" decided that, a
crash between the ledger's answer and the first sync would leave a disk that may neither found nor serve as a source. If the disk
decided, a wiped node would found again.

So the shard decides. Nobody votes until all members have marked their disks and the map says `open`. Before that there is nothing to
forget, and any start founds. After it, none does. Opening on a majority would let a cluster start with a region missing, but it would
begin life with its fault budget spent.

## One counter

View numbers and incarnations are the map's version at the time. A restore then has one number to move on, and each entry's stamp gives
any watcher its delta with no history kept.

A start first carried only a nonce. A dead process's late request could then oust its live successor, so it now also names the
incarnation that it follows.

## Placement

Twelve seats a node: a restart changes twelve views and reads from at most 24 peers, and a move shifts a twelfth of a node's load.
That figure is reasoned, not measured. Seats were first scattered, and are now [kept in runs](sectors.md).

Every gateway calls every shard, so a shard cannot be near its callers. The choice is only which regions go together. Trading seats between
shards keeps loads exactly as they are. With 300 nodes and the six regions' assumed round trips in `crates/shardmap/tests/map.rs`, the mean
round trip to the nearest majority falls from 115.9 to 110.2 ms. That is a small gain: with equal loads, the remote regions must hold
their share of the seats.

## Replacement

Silence counts only while the leader has been listening, or an outage of the ledger would look like the death of every store node. The map
still counts a dead member as caught up, so the plan also asks that the sources be up. Nothing moves in a wide outage: copying a sixth of
all data between regions would load the survivors for a cut that usually heals.
