# A wallet could go back one root and no more

`no-fallback-after-two-roots`, found by a model in the first independent check of 0.3.0.

With the ledger down, and the gateways that had its last roots gone too, a wallet falls back to the root that the others have. It remembered only the tree before
its newest, so one that had seen two such roots refused every call until the ledger returned.

Going back to any tree would let a provider pick one with very few deposits. The wallet now keeps a lower bound that trails its newest root by 15 to 30 s. Two
trees are enough for that: the bound, and the one that will replace it.

Test: `a_head_from_the_future_stops_the_spends_that_would_name_it`. Its case of two roots in quick succession now falls back, and the same two roots 30 s apart still must not.

Cost: one more tree edge in the state. A provider can move a wallet back by up to 30 s of roots, which it could also have withheld from the start.
