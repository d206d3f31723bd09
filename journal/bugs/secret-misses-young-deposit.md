# The secret alone lost a young deposit that was merged into an old lane

`secret-misses-young-deposit` was found by the first independent check of 0.3.0, whose testers were models.

## How it showed

A fresh $10 was merged into a lane that had begun more than a lifetime before. `repair` from the secret showed neither it nor a warning
of it, and the history called it spent by another copy.

## Cause

Catching up keeps each transfer until it reaches the target. At its end it dropped the rest, as having gone to lanes that had since closed.
A lane that cannot be followed from its start looked the same.

## Fix

The wallet notes which lanes it has followed to their end. Any other transfer names a recent ticket of a lane that it has lost. The refund
ticket before that one says all that the lane held, so the wallet looks it up and follows the lane from there. That finds the old money too.
Only if the store has forgotten that ticket is the transfer counted as out of reach.

Money that is found in this way, or behind a gate, comes off `expired` and `out_of_reach`, and the history gets a `recovered` entry.

The first plan was only to count the transfer as out of reach. That would have passed the script, and left the manual's promise broken.
Subtracting each found lane from `out_of_reach` was wrong too, since money that moves between two such lanes would come off twice. The
amount is now what the lanes hold beyond the history's own sum.

The first version joined a lane at its latest transfer, to save look-ups. The model with two copies lost sight of money in a few runs of 100,000,
such as seed 37413: the lane had split it off in between. It now joins at the earliest, and a transfer to a still earlier ticket counts as out of reach.

## Tests

`the_secret_alone_follows_a_young_deposit_into_an_old_lane` and `money_sent_to_a_lane_that_cannot_be_found_counts_as_out_of_reach` failed
before the fix.

## Cost

One wide look-up for each such lane, and a new kind of entry in the history.
