# A nearly full node never pruned

Found by a model, in the first independent check of 0.3.0.

**Cause.** A node with no room dropped its peers' pages as if they were lost. Its round then asked for the same page for ever, and never came to the next summary, which says what may be pruned.

**Fix.** The page fails its round instead.

**Test.** `a_node_with_no_room_for_its_peers_pages_still_prunes`.

**Cost.** None.
