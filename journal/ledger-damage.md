# A ledger that one bad node cannot fool

In 0.2.0, one flipped bit in a running node's index of commitments made it miss a funded code, and billing's next repeat funded it
again. On a follower nothing showed. On the leader the doubled deposit was published, and the two intact nodes exited at every start,
because they took the leader's root for the truth. Chaos had flipped ledger bits for hours and never saw it: it killed the node
soon after, and redb checks its pages at a start.

Those are two faults. A node believed what it read, and the others believed the leader.

## Checking reads

| Option | Why not |
|---|---|
| A CRC on each value of the index | The flip was in a key. A damaged key or branch page gives "not found", which has no value to check |
| Confirm each miss against the tiles | Every new deposit is a miss, and would scan the tree |
| redb's `check_integrity` on a timer | It needs the database to itself, and reads between two checks stay unchecked |
| Checksums on disk, under redb | A new file format, and each page and its checksum must then survive a torn write together |
| **Checksums in memory, under redb** | Chosen |

Only the last was built. The file is read once before redb's own check, which then vouches for the sums. It costs a thousandth of
the file's size in memory and changes no format. It also catches a lost or misdirected write, which a checksum beside the data does not.
It cannot tell a used page from a free one, so a mismatch only reopens the file, and redb's check decides whether to give it up.

A failed sync needed one more step. Linux marks the lost pages clean and keeps them, so a restarted node checked them from the cache and
passed. Now the file is synced and dropped from the cache before the sums are taken. The simulated device models that cache. Without the drop, the sixth of its
60 seeds ends in a file that cannot be opened after the next power cut. The drop is `posix_fadvise`, which is a hint, and no real device was made to fail.

## Agreeing on results

Checksums miss a fault in memory, and damage that 0.2.0 has already written back under a fresh checksum. So nodes compare a hash of their state.

| Option | Why not |
|---|---|
| A follower that differs from a stated root gives up its file | With a wrong leader that empties both intact nodes, which is worse than their exit |
| Followers put their roots in the log | An entry for each node and root, and old builds cannot take part during an upgrade |
| **The leader asks before it publishes or confirms, and every node keeps comparing** | Chosen. An old build shows its state to a rejoin, which serves as its answer |

I first meant to gate only roots. But a wrong leader also hands out receipts: it says `funded` at an index that another deposit then takes, and the wait for a root is
satisfied by that one. So deposits wait for agreement too.

A node gives way only to a majority that agrees within itself. Two more holes turned up on paper:

- With one node away, the other two tie. The returning node used to copy the state of whoever had the best log, so it could make the wrong one a majority. It now replays
  the log on its own state where it can. Deposits stop during a tie, so that the entries it needs stay in the log, and a copy refuses a code that comes twice.
- My first scrub took any doubled code for damage. But an operator who followed 0.2.0's advice and emptied the two "failed" nodes has that deposit on all three, under a signed root, and
  each would then have thrown its file away. What a published root holds now stands. For the same reason a gap in the index is mended in place.

The hash covers the tree, the payments, the total, the head, the time and the map's version. It leaves out the map's contents, whose encoding may differ between builds.

A node restarts inside its process, on a new runtime. So mending needs no supervisor, and is the same code as a start.

## Cost

`quietmeter-lab deposits`, development profile, the two builds side by side on 32 cores at a load of 50 to 70.

| Deposits | A second, 0.2.0 | Now | Peak MiB, 0.2.0 | Now |
|---|---|---|---|---|
| 400,000 | 10,024 | 9,577 | 219 | 338 |
| 400,000 | 10,114 | 9,002 | 216 | 456 |
| 250,000 | 8,487 | 8,013 | 170 | 277 |
| 400,000, four tile reads at once | 5,452 | 6,096 | 222 | 267 |
| 1,000,000, the same, at a load of 80 | 6,466 | 6,219 | 268 | 361 |

So it costs up to a tenth, which is about the noise. A root reached both gateways as fast as before, within 0.75 s. One more run of a million, beside two
chaos runs and with no partner, made 4,675 a second and took 2 s for a root. I blamed the checksums for the memory. Most of it was
threads: gateways had begun to fetch many tiles at once, and two of the nodes had 24 to 28 threads where they used to have 8. The rest was not traced.

## Full disks

A full disk used to end the node with advice to empty its directory, on all three at once. Now it waits for room and says so. Keeping a reserve by refusing deposits was
considered and not built: a ledger grows slowly, and what fills its disk is usually something else. Chaos fills a disk with `RLIMIT_FSIZE`, which needs no privilege.

## Members

Raft uses a new set of members as soon as it is in the log. Draining a live node beside a dead one left two members, one of them dead, and no entry could ever undo it. The leader
now counts who answers first. A node that dies between that count and the entry still stops the ledger until it returns.

## Tests that fail without the fix

With the checks of reads, the drop of the cache, the agreement and the count of members taken out together, five tests failed and two, those of the doubled
deposit, had not ended after five minutes. The first test of the upgrade passed with its rule taken out, since it ended before the leader's next try. It now sends a deposit that needs the new format.
