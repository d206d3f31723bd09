# A copy of the wallet spent a merge's target

This covers `merge-lost`, found by the first independent check of 0.3.0, and `old-backup-burns-refill`, found by testing of the wallet.
All testers were models.

## How it showed

- A wallet was suspended between the two halves of a merge, and a copy made one small call. $10 of $20 was then in neither copy.
- A backup that was too old to follow the bulk made one call from a young top-up that `serve` had refilled from that bulk. The refill was gone.

## Cause

The first half of a merge issues a ticket, and the second sends to it. Whoever spends that ticket without the transfer destroys the transfer.
The hold that prevents this was saved only in the copy that made it. To any other copy the first half looked like a renewal.

The wallet's model hid this. It deleted every built-in call that was on its way before it restored a backup, never ran two copies, and
never had restores and expiry in one run.

## Fix

The first half seals the source's name in its state, as a transfer of nothing, which the statement already allowed. A copy that meets
the hold ends it by spending the source, so that the store decides between the two.

- If the source is none of the copy's own tickets, the copy looks that one ticket up, and takes in only its transfer.
- If it is unspent too, the copy can only wait. A second half is now proved at most one epoch after the first, which bounds the wait.
- A source that has just expired can still send for one epoch. Its hold used to end at once unless the wallet knew of such a spend.
  Now it is cancelled with a proof of the epoch before, which also saves its money.

## Tests

The model's store now fails any run in which an accepted spend destroys a transfer. With that check, and with built-in calls kept across
a restore, the old code failed both existing random tests. `two_copies_of_any_age_destroy_no_money_through_any_faults` adds two live copies,
expiry and pruning. It and four scenes in `copies_tests.rs`, from `a_call_from_a_copy_between_the_halves_of_a_merge_destroys_nothing` on,
failed before the fix.

## Cost

The state's format has new fields. The protocol is unchanged, and 0.3.0 ignores the mark. A catch-up may make one more look-up for a held lane.
A copy that cannot follow an unspent source leaves the target unused for up to three epochs, or four in an ended generation.

Merges that 0.3.0 made have no mark, and are [a bug of their own](unmarked-merge-lost.md).

## Wrong guesses

- Ending a hold once the source's lane is seen at a later ticket looks free, and is wrong: a copy can join a lane in the middle, past the transfer.
- Putting the unknown source among the lanes, to be followed like any other, would follow closed lanes again and count their payouts twice.
- Bounding the wait by the epoch of the look-up alone held up a crossing over the wallet's own old merge. The payout model found that within 12,000 seeds.
- Looking an expired source up every half second before cancelling it. With six of them in a crossing, one was always due and none was ever cancelled, which a run of 100,000 seeds met.
  A source that can still be spent is now looked up once. `many_sources_that_have_just_expired_are_spent_and_not_looked_up_for_ever` fails without that.
