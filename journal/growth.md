# From three nodes to a thousand

**The problem.** Three nodes were founded with 12 shards for good, so a 37th node got nothing, without a word. The planner gave seats to full disks. It moved them in waves, each of which waited for
its slowest copy at 768 KiB a round trip: 54 days from 252 nodes to 1,002, by calculation. All that time, each moving shard had only two votes.

## Many shards from the start

| Option | Why it lost |
|---|---|
| A layout for each generation | Growth would need a rotation, so every wallet would cross. Retiring old shards takes the keepers away |
| Splitting a shard on a key's low bits | It touches files, cursors, totals and views. A gateway or a backup from before a split takes the parent for whole, and a spend runs twice. It can still be added later |
| **1,024 shards** | No rule changes. A small node must then hold all of them cheaply |

With 1,024 shards a call cost three nodes 2.5 times as much. The guess was the rounds between replicas, 512 a second on each node. The profile said otherwise: most of it was walks over all shards.

| Change | The serving threads' CPU for a call, 12 shards and 1,024 |
|---|---|
| Before | 503 and 914 µs, with a median claim of 14 and 43 ms |
| Readiness is worked out once for each look at all shards, and routine rounds share four looks a second | 510 and 1,076 µs, with 13 and 17 ms. The nodes had been falling behind, and now had time for more turns |
| Open records are counted once for each look too, and not in every turn of the loop | 462 and 645 µs, with 8 and 10 ms. With the syncs that is 1.34 times |

Each row is one run of `call_cost --rate 500 --batch 1 --shards N` in the development profile, under a load of over 100. Only the last pair ran side by side, and a pair that ran in turn had 368 and 915 µs, with syncs ten times apart.
So the ratio needs a quiet machine. Three nodes with 3,072 sealed files each and one call a second took 1.8% of a core each. A year's files have not been run.

**Many files.** A year gives such a node 375,000 sealed files. Each summary listed them to add them up, five kinds of upkeep walked them, and each new log repeated them, 22 MB every 20 s. Wholly sealed epochs
now lie in a map of their own with a running sum, and a *catalogue* file holds that map. The totals of pruned epochs went with them, since those would have been as large by the second year.

- A catalogue that is shared by pointer with each shard shows which shards have changed, with no flags to keep right.
- Listing changed shards whole was simpler than differences, but each day's pruning changes them all, and that one snapshot would have stalled calls.
- Comparing sealed epochs one by one, every two minutes, would have been 45 MB from each pair of peers. A change of their sum already sets that off, so the timer is now an hour.

## Moves

**Heirs.** The first idea was a new transfer of sealed files alone. But a replica without a seat can run the ordinary round: settlements are true in every view, and a disk with files from an earlier stay was already
no source. So an heir also copies the live epochs and takes over cursors, and the only new rule is whom a source answers. In the simulator any node is made an heir amid any fault, and is often never given the seat.
Seats under 1 MiB skip it, since asking takes longer than copying.

**Ten portions at once,** counted for each source and not for each shard. A count for each shard would put 768 MB on its way to an empty node with 1,024 seats. One count for the node would let a dead source
hold every place. Ten is what a link's queue holds.

**Room.** Loads in proportion to disks would make the largest disk the busiest node. So loads stay even, and room is only a limit: a node takes a seat while a fifth stays free, and sheds at a tenth. Both are
shares of what the store uses and could use, so a file system that others have filled does not count against it. Disks are reported through the log, a few times a day, which keeps the planner a function of the map.

**No waves.** Tidying used to wait until every shard was at rest. It now waits only while something is wrong, and a round of steps is one entry of the log.

On that machine, with 70 ms to every node, a new node took 697 MB in 15.6 s, counted from its start, and 423 MB in 10.5 s. The old limit was 22 MB/s before any overhead, so that is twice as fast at the least. Ten portions allow
112 MB/s from each source, which these short moves on a busy machine could not show. Nor could they show the cost to calls: p99 was 100 ms in one move and 238 in the other, against 129 with none.

`tests/grow` took one cluster through 6, 24, 96 and 200 processes in 18, 32, 32 and 56 s. Through 29 kills, stops and freezes all 7,027 calls ran once, and the audit matched the wallets exactly.
Draining 194 nodes took 311 s under a load of 275, mostly for the last four shards. We take that for the five minutes' rest after six benchings: a benched node asks to return at once, and a slow ledger lets it.
Its pause doubles only if the next benching comes within 32 s, while the ledger counts benchings for five minutes. So a node that the map shows to be drained, or to have an heir, now stays benched for 4 s unless its shard lacks a majority.
A flag on the benching itself would have needed a new field in views, which 0.3.1 reads too.

## Not built

Buckets for old files, which would cut the disks' cost to a tenth. A removed key must never look like a miss, every read must leave the serving thread, and replicas must compare whole epochs first. None of that could be had in part.
