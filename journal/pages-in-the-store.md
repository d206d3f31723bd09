# Pages in the store

## The problem

Copies of a wallet need a place where one of them can write something once, and every other is sure to see it. The store already gives that for a nullifier, through catch-up, moves, sealing,
pruning and damage. But every record had 32 bytes of state that had to be a field element, and sealed files find a record by scaling its key, which needs records of one size.
A page has 512 B to 64 KiB. A second proof scheme will also add up to 309 B to some spends. A paid call's record had to stay at 62 B.

## A page is a record

| Option | Why not |
|---|---|
| A second store for pages | Rejoin, cover, horizon and repair would all be written twice |
| A chain of 32-byte records | 2,048 registers for one page, and no step at which it is filed |
| The register holds a hash, and the bytes lie elsewhere | The bytes need their own copying, scrubbing and pruning, and a hash can outlive them |
| A small claim, and the page only in the accept | A recovery finds no page, and must decide a blank. A gateway's crash would burn the name |

So the claim carries the page, and a state is opaque bytes: a head of 32 and an annex. That sends and logs a page four times, as it does a paid call's state. A record in memory grew by the annex's
pointer, 8 bytes, and is no longer `Copy`. Messages and log entries of spends have the bytes that they had.

## On disk

| Option | Cost |
|---|---|
| Records of any length, in key order | One page pushes its neighbours 16 blocks from their homes, and every look-up in that file then reads that far |
| A file of pages beside each table and sealed file | A second kind of file to name, set aside, export and recover |
| A flag above the charge, as a payout has | A sealed block stores charges at the width of its widest, so one flag adds about 4 B to each of its 65 records |
| **A pointer in place of the state, and a long area in the same file** | One more read for a long state, and nothing for others |

A pointer is told by its last eight bytes, which no element has. A state that looks like one is itself stored as long. Scrubbing, export and setting aside needed no change, since they go by a file's blocks.
A table's long area is written in the same pass as its records, by a second writer further on in the file. A sealed file's is written in the pass that counts its homes.

Totals cover keys and charges, and a peer may seal again while its file is being copied. The old long area with the new records then has right checksums and right totals, and wrong pages. So each block of the area
carries its file's fingerprint.

Batches closed by count, and the open one is kept in memory and rewritten every 20 s. That would have been 8 GiB of pages. They now close by weight, so 128 large pages can close a batch that hides few calls.
That costs what 131,072 built-in calls do, which could always close one. Two places at first rounded weights differently, so annexes could make a flush due that then closed nothing, for ever.

## A name can recur

The store leans on C5: every use of a ticket lies within the floor of every other. The design gave pages their own floors and assumed the same. But no proof binds a page's floor, and an honest name is used again
after a lifetime. With the rules for spends unchanged:

- The mark of the earlier page removed the later one's record, and filed the earlier page a second time. One hostile wallet could have put a key twice into an epoch.
- A replica that still held the earlier page undecided united it with the later claim. Its accept, of a higher ballot, then won the recovery.
- Ignoring early marks alone leaves such a record open for ever, which stops the horizon.

Putting a birth epoch into the key would restore C5, but a restored wallet does not know the birth of what it looks for. Searching a lifetime for every filing costs 365 reads, and still leaves the boundary. So S23 keeps
the two apart. Its third part was missing at first, and the simulator found that on 2 of 3,000 seeds: a read from epoch 0 saw both records, and proposed the earlier page under the later claim.

Three in ten runs of the simulator have pages, but none in which a shard is reopened. A quarter of their names have careless floors. Six mistakes are planted. The exhaustive models have no pages.

## The key

Every gateway's bundle has generation 0's seed for good, so the page key is derived from it, and no deployment needs a step. A key of its own would be stolen with the same gateway.
`rotate --now` leaves it with the thief. Pages are encrypted, their names are secret, and his certificate is revoked, so he can only aim his own pages. A key for each generation would free every name at a switch, or need
one filing to win on two shards.

## Upgrades and room

A release in the shard map would say exactly which shards can hold pages, but needs a new command and the ledger's upgrade first. Links already tell versions. What they cannot tell is a peer that is down at a start,
so a disk that 0.3.1 wrote remembers that it is being upgraded until it has reached all its peers.

A refusal after the claim would charge for each retry, so a gateway first asks the page's shard for room. That is one more round trip. A fixed margin of 64 MiB is 16 s of pages, so they must also leave room to rewrite all live tables.
A share of the disk was rejected, since a laptop with 10 GB free of 500 would refuse every page.

## What it costs a paid call

Its record has the same bytes in every file. The disk engine's user CPU for 2 million calls, by `capacity DIR load 2000000` in release builds, taken in turn on a busy machine:

| Median of seven or nine runs | Before | After |
|---|---|---|
| As first written | 1.67 s | 1.89 s |
| Stubs made in place, and a flush's cache misses overlapped | 1.60 s | 1.69 s |
| Streams without `flat_map` | 1.66 s | 1.74 s |

That leaves 0.04 µs for each replica, of the 50 µs that the store spends on a call. The likely cause is a record that is 8 bytes longer and has a destructor.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **S22 Page.** A key for each generation would free every name at a switch. Without the page in the claim, a gateway's crash would fill the name with a blank.
- **S23 A name can recur.** No proof binds a page's floor, so one name can have pages in two epochs, and messages about one must not decide the other.
- **S24 Pages go first.** Pages must not crowd out calls, and a refused page must cost nothing.
