# The documented way back to 0.2.0 failed

Found by a model, in the first independent check of 0.3.0.

**Cause.** An upgraded store node at once told the ledger that it heeds benching, and from then on the ledger refuses 0.2.0 under that name. The documents allowed going back until all of a shard's nodes were upgraded.

**Fix.** A node holds that report back until each of its peers has either made it too, or been reached and speaks the newer protocol.

**Test.** `a_node_can_go_back_to_the_older_release_for_as_long_as_it_has_a_peer_of_that`. Only `store-cannot-go-back` runs the old release itself.

**Cost.** One old node now holds back benching in all shards of its peers, and not only in its own.

**How it ended.** Nodes [no longer speak to 0.2.0](../old-programs.md), so the way back is gone, with its test and script.
