# A snapshot missed a payout from a lane that it took for expired

`snapshot-with-expired-lane-withdraws-again` was found by a model that tested [the fix for snapshots](snapshot-withdraws-again.md).

**How it showed.** A payout took a whole deposit of $8, which was also the lane that had gone unused the longest. A snapshot was put back after that deposit's lifetime, though within the payout's, and the same command took another $8.

**Cause.** A snapshot learns of a payout by spending that lane's ticket. An expired ticket cannot be spent, so it chose the next lane, which the payout had never touched.

**Fix.** A new payout first looks up every expired lane that the wallet still has, other than dust. Live lanes are not looked up because that would name their next calls, and an expired one has none.

**Test.** In the model, `a_snapshot_finds_a_payout_from_a_lane_that_it_takes_for_expired`, which was seen to fail without the fix.

**Cost.** A look-up for each such lane, and a payout fails while that lane's shard is down. Once the store has forgotten the payout itself, a lifetime after it, nothing can find it.
