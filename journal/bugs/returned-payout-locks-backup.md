# A payout that had come back locked a backup's money

`returned-payout-locks-backup` was found by a model that tested [the fix for unmarked merges](unmarked-merge-lost.md), which had caused it.

**How it showed.** A backup had $1 out of reach, and caught up over a payout of $20 that had been voided. It could then neither pay nor withdraw. `withdraw` blamed "spends that have not ended", and advised `cancel`.

**Cause.** A payout's salt lacks the mark of other spends, and a voided one is refunded in full. So it passed for a built-in call of 0.3.0 whose gateway had died, and its lane waited as a merge's possible target.

**Fix.** A spend that left nothing in its lane is no first half of a merge, since no release makes one so. Reading the payout's own mark instead would have missed the payouts of 0.3.0.
Where a lane does wait for credit that is out of reach, `withdraw` now says that, and names the ways out.

**Test.** `a_payout_that_has_come_back_is_not_taken_for_half_of_a_merge`, which fails without the fix.

**Cost.** None.
