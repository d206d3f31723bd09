# A rotation had every wallet read the whole tree

`crossing-reads-whole-tree` was found by the first independent check of 0.3.0, whose testers were models.

**How it showed.** A wallet that was 100,000 deposits old read all of them, 4 MB, while its calls waited for a crossing. At 2 million that is 80 MB for each wallet, all at once.

**Cause.** Each crossing searched every leaf for deposits that another copy might have made, since such a copy could choose the same gate.

**Fix.** With over 1,024 leaves unsearched, the wallet counts as one that may have lost track of a lane. It looks up its gates and [goes to a meeting](two-copies-one-gate.md), and reads the tree
only once it meets another copy's spend.

Searching only after a look-up of the wallet's own lanes has shown a copy is not enough. Two copies can share the gate of a used-up deposit, and no lane.

**Test.** `a_crossing_reads_the_deposits_of_others_only_once_it_meets_another_copy`, which fails if every crossing searches, and also if meeting a copy starts no search.

**Cost.** Most wallets of a large deployment pay three more base fees for each gate that they use, and look up each of their gates. A deposit that another copy made and never touched is no longer found by a crossing, but [by a later search](renew-lets-other-devices-deposit-expire.md).
