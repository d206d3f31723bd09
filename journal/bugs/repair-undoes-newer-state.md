# The worse of two copies of the state won

`repair-undoes-newer-state` and `same-day-state-beats-spare` were found by the first independent check of 0.3.0, whose testers were models.

## How it showed

- The owner put back a newer `state`, as `repair` had advised, and ran `repair` again. It went back to the spare that had lost track of $100.
- A `state` from the morning beat the evening's spare, which was overwritten. The day's history was gone, and `--max-day` began again.

## Cause

Opening a wallet and repairing one each had a rule, and both ordered copies by the epoch of the last spend.

## Fix

Both use one rule. The most recent copy wins, by that epoch, then by a count of saves, and for files of 0.3.0 by the history's length. An older copy
beats it only if it has lost less credit as of the newest epoch that any copy knows, and its own largest lane is still alive. A copy that gives way
is kept, unless it is simply an older spare.

The first idea was that a copy which has lost track comes last. But a backup that is far too old has not lost track until it looks, so every
`repair` would have gone back to it. And a snapshot that took its lane for expired never learns that it lost track. Amounts cover both.

## Tests

`repair_goes_on_from_the_copy_that_has_not_lost_track`, `a_state_from_earlier_in_the_epoch_gives_way_to_its_spare`, and the unit test in `disk/copies.rs`.

## Cost

One more field in the state.
