# A copy destroyed the money in a merge that 0.3.0 made

Left over from [`merge-lost`](merge-lost.md), and shown in the wallet's model by the model that fixed that.

## How it showed

- A copy made a call between the two halves of such a merge. The second half then arrived at a spent ticket, and $10 of $11 was gone.
- A backup too old to follow the source spent the target without its transfer, and $100 of $101 was gone.

## Cause

The first half names no source, so to another copy it looks like a renewal. Holding every renewed lane was rejected as too costly, since nothing told
an old renewal from a new one.

## Fix

[Salts now carry a mark](altered-state-of-a-copys-spend.md), which tells them apart. A ticket is a *suspect* only if another copy's spend issued it, and that spend has no mark,
sent nothing, left something in its lane, and was charged as a built-in call is. A suspect with no transfer is held for every ticket that could be its source.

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

## The guess was wrong for every crossing

A model that tested this fix read that every spend in an ended generation names that generation's last epoch. So "two suspects of one epoch", which had been described as a rare case, is the usual one
in a crossing. It also noted that the random test excused such losses and put no bound on them.

Of two such suspects the wallet spent the larger first, to put only the smaller at risk. But a crossing of 0.3.0 always merges the smaller lane into the larger, so that was the target nearly every time.
In a generation's last epoch, once that has ended, the smaller now goes first. Sizes are compared in steps of 128 base fees, with the larger first within a step, since the first half's fee makes the target the smaller of two
lanes that were equal. Comparing each pair with a tolerance would be more exact, but is no order, and three lanes could wait for each other.

| Runs that lose a merge, where every merge is unmarked and any spend may be held up | Larger first | Now |
|---|---|---|
| 10,000 with changes of key | 184 | 28 |
| 10,000 without | 48 | 48 |

`a_copy_takes_the_smaller_of_two_suspects_for_the_source_of_a_crossings_merge` fails without this. The random test now fails if over one run in 100 loses, as it did with the old order.

The price is a refill, which goes from the larger lane to the smaller. If 0.3.0 began one in the last epoch before a change of key, and its second half is held up across that change, the guess is now the wrong one. The table counts these too.

## What no rule can mend

**Still open.** If source and target are both suspects of one epoch, the store shows the same whichever is the target, and 0.3.0 sets no time by which a second half must come.
One must be spent first, and the other follows straight after. If the first was the target and the second half arrives between the two, what it moves is lost.
`an_unmarked_merge_survives_a_copy_that_cannot_tell_its_source_from_its_target` shows that, and is expected to fail.

No other rule can do better. Take a wallet of 0.3.0 with lanes of $1 and $10. In one history it renews the first and begins to merge it into the second. In another it renews the second and begins to refill the first from it.
`a_copy_sees_the_same_whichever_of_two_lanes_an_unmarked_merge_goes_to` runs both, and the copy's state after catching up is equal, field for field. So it acts alike in both, and has three choices:

- It spends one ticket before the other is decided. That is the target in one history, where the second half can then arrive. The store decides each ticket by itself, so sending both at once only lets the network choose.
- It claims a ticket and backs out. But a claim that lapses is settled too, and the ticket is spent without the transfer all the same.
- It waits. The old process may be suspended for any time, and its last chance to spend the source is the copy's last chance to spend either. Both lanes would expire in every wallet whose last two spends were renewals.

**A backup that cannot follow the source** is open too. It waits for a newer state, and without one it never gets what the merge moved. Once the owner has given the rest up, or in the lane's last quarter, its spend destroys that transfer.
Finding it would take a wide look-up of every index of the source's lane, and a lane that a split opened has a random number of 48 bits.
`a_backup_that_cannot_follow_an_unmarked_merges_source_still_takes_in_its_transfer` shows it, and is expected to fail.

Nor can this release [stop a copy that still runs 0.3.0](old-copy-destroys-new-merge.md) from spending a target.

**How it ended.** Gateways now [refuse old wallets](../old-programs.md), so no second half can arrive late, and suspects need no order. Only the backup that cannot follow the source is left.

## Searching for the source

"Any ticket of any lane" was too gloomy. The backup knows the lanes that it has lost, and a lane's tickets are numbered in turn. So once it meets a suspect, it looks up each lost lane's next tickets until the store remembers one.
That refund ticket tells all that the lane held, and following goes on from there, as it does from a stray transfer. This finds the source if it is on such a lane, or on one split from it within the lifetime, and brings the rest of that money back too.

Doubling the stride would not do: the remembered tickets are one run, which may be of one ticket, and a forgotten ticket looks like an unspent one. So the search ends after 1,024.

`a_backup_that_cannot_follow_an_unmarked_merges_source_still_takes_in_its_transfer` was the expected failure, and now passes. It has not run on real processes, since it needs 0.3.0.
It costs such a backup up to 1,024 wide look-ups for each lost lane, once, and the state has a new optional field.

**Still open:** a lane with more forgotten spends than that (`so_does_a_backup_whose_search_for_that_source_ends_too_soon`), and a source whose lane was split off over a lifetime ago, whose number has 48 random bits.
