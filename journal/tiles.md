# Following the tree without showing one's leaf

A wallet needs its leaf's path to each new root. The tree may reach 200 million leaves, tiles must be cacheable, and what a wallet fetches must not point at its leaf.

| Option | Why not |
|---|---|
| Ask for the path | Names the leaf |
| Fetch the tiles above the leaf | Names it to within 256 |
| Read every new leaf | 40 bytes and 20 µs each: 8 GB for a wallet that slept through the tree's growth |
| **Fetch the tiles that were unfinished last time, and those unfinished now** | Taken |

Any node that a path still lacks is on the tree's right edge or beside it. So it will appear in a tile that is
unfinished today, whichever leaf the path starts from. Eight tiles at most, under 60 KB, chosen by two sizes.

Three things fell out of this.

- The ledger's frontier and a wallet's path are one structure: the finished nodes beside one position. Filling in the old
  frontier as if it were a path proves that the new tree extends the old, at no further fetch.
- A wallet stores finished nodes only, which never change. So one stored path serves the newest root and the checkpoint, given each one's frontier.
- A tile is a byte range of one of four append-only logs, so the ledger keeps no object for each tile.

Finding a deposit still takes a scan. Comparing commitments without hashing would be much faster, but one flipped bit in a cached
tile would then make a wallet pass its own deposit and never look back. So a scan hashes everything: about 0.2 s and 400 KB for 10,000 deposits.
Stopping at the wallet's own leaf would point it out, and never stopping is unbounded, so a scan stops at a multiple of 65,536.
At first it stopped before checking what it had read, which [a later review](review-circuit-and-wallet.md) showed to leak.
What a scan does reveal is when the code was made, which billing may also know. Only an anonymous connection hides that link.

## A mirror at every gateway

Gateways used to fetch a tile when a wallet asked for it. With the ledger down they still showed the newest head, and a wallet
could not get the tiles to prove under it. A relay cannot fetch on demand at all, since a miss would mark the wallet that caused it.

| Option | Why not |
|---|---|
| Keep only the edge tiles of the 64 roots | A wallet also reads the tiles that were unfinished when it last looked, which may be any |
| Rebuild the tree from the left, as the ledger does | Nothing can be served until all is hashed, and memory has no bound |
| **Check from the top down** | Taken |

The edge tiles are checked together against the signed root, and each full tile against its entry in the tile above. So the newest come first,
and the oldest can be left out. Only the widest copy of a tile is held, since every narrower name is a prefix of it. Two million
deposits take 80 MB, and 17 s of one core to check. A new root then takes 4 ms (the `mirror_speed` example, in a development build on an
overloaded Zen 5). Hashing tiles in lanes was added for this, and speeds up a wallet's scan too.

A head is shown to wallets only once its tiles are held. Otherwise a ledger that died between the two would strand every wallet.

A frozen ledger node cost a tile the whole of a 3 s attempt. Now the next node is asked too after 300 ms, and heads are watched on all
nodes at once. The shard map is still watched on one, since hundreds of nodes follow it and nothing promises its speed.
