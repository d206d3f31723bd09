# Homes in the map

A call waits about 100 ms for a claim on far regions. A *home* is a set of shards in one region that decides only who may run a ticket, so the backend can start after a near round trip.
This entry is about how homes come and go: their place in the map, on store nodes and in the operator's hands.

## Naming shards

The map was a vector, and a shard's number its position. A home's shards must never reuse a number, or a gateway with an old map would find an empty shard and run tickets again.

| Option | Verdict |
|---|---|
| Count on from the spread shards, in 32 bits | A restore forgets the count, and no disk may show a home. Numbers would come again |
| A pair of home and position | Changes every message and every log record |
| **One 64-bit number: the name, a byte of position, and an offset** | Postcard writes a `u32` and a `u64` alike, and block checksums already took 64 bits. No stored byte changed |

A home's shard number takes 3 bytes on the wire in a young cluster, and 9 after a restore. One byte of position allows 256 shards, which is four seats a node in a sixth of a thousand nodes.

`shards()` still means the spread shards, and `all_shards()` is new. The other way round, every caller that was overlooked would have put homes into an audit, a showing or a reopening. One home's horizon in
a showing would expire all credit over three epochs old. This way an overlooked caller only lacks a link.

## Seats move

The design reshapes a home by founding another, with no data moved. For a drain that would take two epochs, which is two days, and cost every lane there a base fee. A home shard already follows S1 to S21,
so its seats move as any do, within the region and across its zones. That took 60 lines of planner. A new home is founded only when a region has grown fourfold, since the number of shards is fixed.

## The list

A copy of a wallet must try every name that was ever listed, so the list may lose none. Each entry has the version that listed it and the one that closed it, and wallets see only what the keepers have synced.
The keepers' record carries the whole list, and a restored ledger takes it back with the payouts.

Two mistakes were found by reading, before any test ran:

- Names that came back from the keepers were closed in a version that was not yet kept. For a moment they would have been listed as open. They now count at once.
- A restore goes on from the date, and past every version that a disk shows. No disk shows a home, so with a wrong date a name could come twice. The version now also passes the list's number.

Closing is not announced first (M4). If a rollback brings a closed home back, the disks that deleted it count as empty, and it closes again.

## When to close

The first rule was the design's: a shard with no majority for 10 s, as the ledger's leader hears it. A model that reviewed it saw that a leader which is cut off from the store, or a slow restart of everything, would close
every region's home for ten minutes. Closing frees a lane only if its spread shard answers. So nothing closes while most spread shards seem down too, nor for 10 s after.

Hearing a node does not show that it serves: its port may be blocked while its link to the ledger works. Replicas already report whom they miss, for benching. A shard now also counts as shut if no voter reaches a majority.

The wait for a new home doubles with each loss. The design does not say when that ends, and a region with one loss a year would in time wait for a day. Each epoch with an open home now forgives one loss.
The count is in the map, so a new leader knows it.

A region with no home is only a note in `status`. As a fault it would hold up a rolling restart for ten minutes or more, just when one may be needed. The alert is for that.

## Zones and the switch

A node's description is stored with postcard in logs, backups and every store node's roster, so it cannot gain a field. Zones and `store.homes` are therefore one new command.

| Where the ledger learns them | Verdict |
|---|---|
| From its bundle | A new store node's zone would need a restart of the ledger. During that rollout, homes would open and close with each change of leader |
| **From `found`, `node add` and `home apply`** | One copy, in the map. `status` says when the topology differs |

A node of 0.3.1 is sent a map without homes, and would never found its seat. Every later node reports its disk's room, so no new message was needed to tell the two apart.
At first any such node held back all homes. But a restore forgets the reports, and a node that was written off never sends one. Now only a node that is up holds them back, and one that is down just gets no seat.

The test of zones passed twice with zones switched off. Placement deals six nodes out as the first, third and fifth, and both regular layouts of three zones fit that by chance.

## A wrong guess: blank records as pages

A key can have two records at a home, since its floor ignores the lookback. That is just what S23 handles for pages, so blank records were first given that rule: a later claim replaces an undecided earlier record.
The simulator then ran a ticket twice. A renewal two epochs later replaced a paid call's grant and then released its own, which left nothing. For a page nothing rests on the earlier record, and here everything does.
Only the design's narrower rule stayed: search before filing a mark.
