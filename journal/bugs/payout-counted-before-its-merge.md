# A backup counted only part of a payout

**Fixed.** The wallet's model passed its usual 1,000 seeds, and failed five of 100,000. Printing every claim and look-up of those runs showed two causes.

**Seeds 36286, 46982, 60670 and 98718: the wallet was wrong.** A merge happened to leave whole cents in a lane, that lane was paid out as it was, and billing redeemed the voucher.
A backup then caught up lane by lane, and reached the payout before the merge's second half. It counted the lane's own money as withdrawn, dropped the lane, and later threw away the
transfer to it. On seed 46982 a payout of $0.03 was booked as $0.020001, and the history called the rest another copy's spending. The balance was right.

Looking at sources first would not do, since another copy can merge and pay out between two look-ups, and a merge of 0.3.0 names no source. So the lanes remember such tickets until
catching up ends, and a transfer to one is added to its payout. The history then has two entries for it.
`a_backup_counts_all_of_a_payout_that_it_finds_before_the_merge_that_funded_it` showed $0.02 of $0.04 without that.

**Seed 50854: the test was wrong.** A run ends by renewing every lane, so that a snapshot meets the original's spends. But a renewal rightly leaves alone a lane with a signed spend out.
This snapshot differed from its original only in two such lanes, so it never spent from them, and showed one call's charge too much. The manual lists that case among those that
`balance` can miss. The run now repeats the renewal in the same epoch, once signed spends are collected. That touches only the lanes which the first passed over, so each lane still gets one
chance to show that it is old. `a_snapshot_with_a_signed_spend_out_catches_up_once_it_spends_from_that_lane` keeps the case.

The first guess was that working ahead paid a fee that nobody booked, since the gap was one base fee. It was a call that had been charged just that much.
