# The ledger's storage

The goal was 2 million deposits with room for a hundred times that, and 5,000 a second.

## No deposits in snapshots

The usual Raft snapshot writes out the whole state: 8 GB of leaves at 200 million, again and again. But leaves only grow, and a position never
changes its leaf. So a snapshot is the small state with the tree's right edge, and its receiver fetches the leaves that it lacks and hashes them up to that
edge. A rejoin and a backup use the same code, which makes backups incremental and checked for free. The price is the hashing, on one thread: an empty node
takes 100 to 130 s for 2 million. Copying the upper tiles unchecked, or hashing tiles in parallel, would be faster, and neither was tried.

## redb

Chosen without a contest: it is pure Rust, has transactions across tables, and can check every page when it opens. One file for log and state means
that applying needs no sync of its own. redb does not check pages on ordinary reads, so values carry a CRC as well, all but the index's. The leader
also states each root, so that a node whose tree has gone wrong cannot sign a rival head. Neither was enough: see [ledger-damage.md](ledger-damage.md).

Of 520 single flipped bits in a small file, 320 of them in its header, 218 made the node set the file aside and the rest changed nothing. At first one of them,
in the format byte, kept the node from starting: redb reports it as an old format and not as damage.

## Where we leave openraft's advice

Its storage suite passed at the first try, and now runs with the other tests. Two departures stay.

**`apply` is not synced, and `committed` is not saved.** The library asks for one or the other, since otherwise a restarted node can
answer from an older state than it showed before. It names a third way, which is to serve nothing until a commit confirmed by a majority has been
applied. We do that: a first answer goes through a read index, and a watcher is only sent what is newer than it has. The other danger is a log that is
purged before the state that replaces it is safe. Log and state share one file, so the purge's own sync carries the state. A sync for each apply would add a second
one to every entry and buy nothing, since a node distrusts its disk at each start anyway. Its cost was not measured. The power-cut test mixes unsynced applies with purges,
and checks that state and log always add up to all that was acknowledged.

**`allow_log_reversion` is on,** which the library warns against because it makes no erased disk safe. It does not have to: the
[rejoin](ledger-rejoin.md) does, before Raft starts. The flag only matters after a wrong `vouch`, when a follower's log is shorter than the
leader knew it. With it off, the leader would stop, and that is an intact node. With it on, the leader sends the entries again, which is the best that can still happen.

## Measured

`quietmeter-lab deposits`, development profile, on a 32-core machine at a load of 45 to 75, so rates are floors. The second and third ran side by side.

| Deposits | A second | Slowest quarter | Peak MiB | Empty rejoin, s |
|---|---|---|---|---|
| 2,000,000 | 7,869 | 6,399 | 327 | 105 |
| 2,000,000 | 6,726 | 5,980 | 303 | 131 |
| 2,000,000 | 6,766 | 6,235 | 328 | 131 |
| 500,000 | 6,929 | 5,458 | 271 | 24 |
| 2,000,000, answers built as text | 7,324 | 6,229 | 278 | 102 |

I guessed that the JSON values of 50,000 results were much of the memory. One run says 25 to 50 MiB of it. The cache is 64 MiB, and the rest was not traced.

With 120 idle store nodes watching, each ledger node used 2 to 3% of a core.

## The billing API, from outside

The Rust tests passed, and curl could not load the billing key at all: OpenSSL 3.0 refused the Ed25519 keys as rcgen wrote them. Certificates now use P-256, and curl and
Python's strict verification both work. The amount is called `nano_dollars`, because a code is funded once, and `"amount": 20` meant as dollars would have used it up.
