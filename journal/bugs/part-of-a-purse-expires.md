# The books were wrong after part of a purse had expired

**Found by** the model of the wallet's figures, in 8 of 2,000 seeds.

| How it showed | Cause | Fix |
|---|---|---|
| A lone wallet showed $2.48 as elsewhere, of which $1.87 had expired | A holder with one expired lane took itself for an old copy, and began a closing that `balance` may not pay for | If the head is alive and unspent, no page knows more. So the lane is written off and the purse kept |
| Another device counted all of such a purse as expired | Its page lists the expired lanes | A reader leaves out the lanes that were a lifetime older than the page |
| A holder that had slept called a recall of $2 a copy's spending | The allowance's pages forgot taken notes after a lifetime | They keep the last 16, without their secrets |
| The balance was one fee too high | A slot that took over another dropped its closing, and kept the older bound | It keeps what that closing had found |

**What failed.** Counting the lanes of the holder's own closing mended nothing, since a second expired lane makes that closing a stranger's.

**Tests.** `so_it_is_after_part_of_a_purse_has_expired`, `so_it_is_for_a_holder_that_slept_through_a_recall_and_for_a_closing_by_another_slot` and `another_device_counts_only_the_living_part_of_a_purse`.

**Cost.** About one base fee on an allowance's pages for each old recall.
