# `reopen` called a loss lossless, and no loss a possible one

A tester, which is a model, retired a gateway while a store node was down, and then lost the other two disks (`reopen-calls-a-loss-lossless`). `reopen` said "lossless", and a spend ran again.

**Cause.** It called the roll of the topology's gateways only.

**Fix.** It also counts each gateway that has ever had a certificate, unless that was revoked or had expired before the survivors' window began. A survivor that has restarted has no window, so any retired gateway then leaves a doubt. That errs on the safe side.

**Test.** `gateways_hand_over_what_no_disk_has_and_reopen_says_whether_all_have`.

## The opposite

Another tester had one lost node stay away until its seats moved (`reopen-blames-running-gateways`). `reopen` then blamed gateways that had run all along, for good.

**Cause.** A gateway was sure of a whole node, or not. Any new seat shook that, and beside a shut shard the node can never again copy all its peers.

**Fix.** A gateway remembers which shards its doubts are of, and answers the roll for those that have no majority in its map. If its map shows none, it goes by the whole node as before.
Naming the shards in the roll call would be exact, but changes the store's protocol. As it is, a gateway and a survivor that are both cut off from the ledger could miss a shard that shut later.

**Test.** `notices_that_were_passed_over_cast_doubt_only_on_their_own_shards`. The simulator holds every "lossless" against what was forgotten.

**Cost.** One more walk over the shards for each new map.
