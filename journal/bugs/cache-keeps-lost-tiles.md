# After a restore, a cache served the lost tree

Script: `cache-keeps-lost-tiles`, found by a model's reading of the code, and then a run behind nginx.

**Cause.** Tiles are marked immutable for a year. After `--forget-later-heads` a new tree takes the lost one's names, so even a new wallet could not pay through a cache.

**Fix.** A wallet whose tiles do not lead to the signed root asks once more, with `?root=` and that root. Gateways and relays ignore the query. It is the same for every wallet at that head, whose size the tiles' names show anyway.
Telling operators to purge would not have reached a cache that somebody else runs.

**Test.** `restored::a_wallet_gets_past_a_cache_that_holds_the_tiles_of_a_lost_tree`.

**Cost.** Until the cache is purged, each root's tiles are fetched twice. Wallets of 0.3.0 still need the purge, and so does a relay that reads through a cache.
