# Old generations and old deposits outgrew memory, or were forgotten

Scripts: `rotations-outgrow-memory`, `rotations-outgrow-relay` and `relay-forgets-old-deposits`. The first and the last were found by the first independent check of 0.3.0, and the second by a reading of the code, all by models.

**How it showed.** Each rotation cost a gateway 38 MB and a relay 16 MB for good, so both passed their `memory` while idle. The copy of the deposit tree could take 336 MB whatever that setting was.
And a relay had no way to serve a tile that it had no room for, so a wallet that had rested for 8 million deposits could not pay through it.

**Cause.** Everything was either kept for ever or gone for ever.

**Fix.** Both keep what most wallets ask for, and get the rest for whoever asks.

| What | Kept | Otherwise |
|---|---|---|
| A gateway's proving keys | Generation 0 and the newest three | Read from the bundle, checked, and counted against the caller |
| A gateway's verifiers | Quick ones for the current and later generations | One with a sixteenth of the tables, made at first use |
| A relay's proving keys | Generation 0, and the newest that fit in an eighth of its memory | Fetched, checked, and counted against the caller |
| Tiles of deposits | The newest that fit in a quarter of the memory, up to 8 million deposits | A gateway asks the ledger as before. A relay asks a gateway, and checks the tile against the level above |

**Considered and dropped.** A small cache of quick verifiers would let false proofs for many old generations make a gateway rebuild them without end.
Dropping only the keys whose credit has ended bounds nothing, since a lifetime has room for every rotation.

**Tests.** `a_tile_that_it_has_no_room_for_is_fetched_and_checked_for_whoever_asks`, `only_the_newest_generations_keys_are_kept_and_older_ones_are_fetched_and_checked` and `a_proving_key_that_is_not_kept_is_read_for_whoever_asks`.
Every test that spends an ended generation's credit now uses a lean verifier. The first two failed with the limits taken out.
Only the two scripts measure the memory: a gateway held 176 MiB after 18 rotations, and a relay 124 MiB after 45.

**Cost.** R5 has an exception: the provider sees that some wallet behind a relay wanted an old tile or key. Before, that wallet had to call directly, which showed its address too.
With less than 1.3 GB of memory, a gateway needs the ledger for old tiles sooner than it did.
