# Store nodes that had been down ended the wait for a witness

Found on real processes by a model that tested [the fix before](blank-witness-ends-the-hearing.md), which left this gap.

**How it showed.** One store node was down while a $15 voucher was redeemed. After a power cut the ledger came back from snapshots, with that node and another whose disk was empty. The voucher was redeemed again before the third started.

**Cause.** The ledger waits for a shard's majority, but a milestone is not written to one before the answer. A whole disk may so be out of date.

**Not fixed.** It was found too late for an attempt. Waiting for every store node would let one dead machine stop deposits. The right fix is to hold each answer until a majority has synced its milestone.
The runbook starts every store node before the ledger, which avoids it.

**Test.** `a_majority_that_was_down_does_not_end_the_wait_for_the_witness_that_knows` is expected to fail.

**How it ended.** [Keepers](../keepers.md) closed it, and that test passes.
