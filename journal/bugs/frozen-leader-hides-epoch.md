# A frozen ledger node hid new epochs from store nodes

Found by a model, in the first run of `chaos --faults survived`.

**How it showed.** With the ledger's leader paused and epochs of 2 s, 45 calls got `shard_unavailable` after 3 s each. All were of the second epoch after the pause began.
Calls of the epoch before were served at once.

**Cause.** Gateways watch every ledger node for heads. A store node asked one at a time, and waited 4 s at a frozen one, so in that run it heard nothing for 9 s.
It takes no claim that is two epochs ahead of what it knows (K2). With epochs of a day that needs two turns within seconds, as by `rotate --now`.

**Fix.** Store nodes follow heads in the same way as gateways, through `LedgerClient::next_head`.

**Test.** `store_nodes_hear_of_new_epochs_whichever_ledger_node_is_frozen`, which fails without the fix. A short run of chaos was tried first, and passed three times
of three without the fix: the frozen node must be the one that the store nodes happen to ask, and the wait must pass 3 s to become a refusal.
A test that took three prompt rounds in a row for a pass did so too. This one times each call against one of the epoch before, for twelve rounds.

**Cost.** Each store node holds a request open at every ledger node, where it held one in all.
