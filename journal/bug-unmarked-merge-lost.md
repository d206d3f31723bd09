# A copy destroyed the money in a merge that 0.3.0 made

Left over from [`merge-lost`](bug-merge-lost.md), and shown in the wallet's model by the model that fixed that.

## How it showed

- A copy made a call between the two halves of such a merge. The second half then arrived at a spent ticket, and $10 of $11 was gone.
- A backup too old to follow the source spent the target without its transfer, and $100 of $101 was gone.

## Cause

The first half names no source, so to another copy it looks like a renewal. Holding every renewed lane was rejected as too costly, since nothing told
an old renewal from a new one.

## Fix

[Salts now carry a mark](bug-altered-state-of-a-copys-spend.md), which tells them apart. A ticket is a *suspect* only if another copy's spend issued it, and that spend has no mark,
sent nothing, and was charged as a built-in call is. A suspect with no transfer is held for every ticket that could be its source.

- Those that the wallet knows, and that are no younger, are spent first. A late second half then finds its own ticket spent.
- While credit is out of reach the suspect waits, as money does for a gate: for a newer state, `--accept-loss`, or the last quarter of its lifetime.

## Tests

`a_call_from_a_copy_between_the_halves_of_an_unmarked_merge_destroys_nothing` failed before, and now tries both sizes and each moment of arrival.
`a_backup_that_cannot_follow_an_unmarked_merges_source_leaves_its_transfer_to_a_newer_one` replaces a test which asked that the backup itself take the transfer in. It cannot:
the source may be any ticket of a lane with a random number. It fails without the fix too.
`unmarked_merges_are_lost_only_where_source_and_target_look_alike` runs two live copies whose merges are all unmarked.

It caught a wrong guess at seed 5361. A spend after which its lane held no less than before was taken for a refunded built-in call. A paid call looks the same
if its ticket had a transfer that catching up has yet to meet. Seed 57193 caught another: a held lane was ruled out as a source, though the other copy knew that its hold was over.

## Cost

A copy that meets a suspect pays a base fee for each other lane, once. A backup that is too old cannot pay from a lane that 0.3.0 last renewed until its owner has
given up the rest. No wallet that is the only copy is affected.

## What no rule can mend

**Still open.** If source and target are both suspects of one epoch, the store shows the same whichever is the target, and 0.3.0 sets no time by which a second half must come.
One must be spent first. The wallet takes the larger, and the other straight after. So the smaller is lost if it is the source and its half arrives between the two.
`an_unmarked_merge_survives_a_copy_that_cannot_tell_its_source_from_its_target` shows that, and is expected to fail. The random test excuses just this case, and met it in 1,034 of 100,000 runs, in which every merge is unmarked and any spend may be held up. Nor can this release stop a copy that still runs 0.3.0 from spending a target.
