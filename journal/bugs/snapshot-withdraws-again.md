# A disk snapshot withdrew again

`snapshot-withdraws-again` was found by a model that tested the wallet's fixes.

**How it showed.** A payout came from a top-up that the snapshot had never seen. The snapshot paid the same reference out again from its old lane.

**Cause.** A snapshot learns that it is old only by spending a ticket that the original has spent. Both took the largest lane, and that need not be the same one.
We first blamed the search for other copies' deposits, which stops after 32 epochs. But a larger deposit after the restore does the same, with nothing left to find.

**Fix.** Every new payout now spends the ticket of the lane that has gone unused the longest, by a renewal if gathering has not. A lane loses that place only by being spent, and newer lanes line up behind it. So whatever
ticket a snapshot picks by this rule, the original had spent it by the time of its payout, and the snapshot catches up before it pays anything out.

A snapshot that held no money has no such lane, but it has missed a deposit. So a new payout also finishes the search for other copies' deposits. It does so as a backlog, which holds up no call, even if `withdraw` is killed halfway.

**What lost.** Looking up every lane, as `balance --catch-up` does, costs no fee. It shows each lane's next ticket beside a payout whose owner the provider knows, and so ties those calls to a name.
Renewing every lane is private, and costs a fee for each.

**Tests.** `a_snapshot_with_a_larger_deposit_since_finds_the_payout_that_it_missed` and `a_snapshot_finds_a_payout_from_a_deposit_that_it_never_saw`. Both were seen to fail without the fix.

**Cost.** At most one more base fee, and none if the payout comes from that lane, as it mostly does. A payout fails while that lane's shard is down. It downloads the deposits since the last full search.

The original must have followed the rule, which a wallet of 0.3.0 did not. That took [one more fix](snapshot-misses-old-payout.md).
