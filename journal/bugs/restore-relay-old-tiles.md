# After a restore, a relay served the lost tree

Script: `restore-relay-old-tiles`, found by the first independent check of 0.3.0, by a model.

**How it showed.** After `--forget-later-heads`, a relay that had kept running showed the new heads with the old tiles, so a new wallet could not pay until the new tree had outgrown the lost one.

**Cause.** The mirror took any smaller tree for a part of the one that it held, and did not check it.

**Fix.** It checks every head's root. A smaller tree that fits costs no fetch and no tile. One that does not fit takes the path that larger ones already took: fetch the whole edge, see the contradiction and start again.

**Test.** `it_follows_a_restored_tree_that_is_smaller_than_the_lost_one`. An older test asserted that a smaller head is not looked at, and now asserts that it needs no fetch and costs no tile.
