# Three small figures that did not add up

Each was seen once. The records of the first two had been kept.

## Two histories listed one fee too many

In `promises reopen`, two devices' histories came to 1,250 nano-dollars more than their account had lost.

**It was not the reopening.** Each device also enters what the other has spent, from the lanes. The last three digits of those entries count the fees of 1,250, and they agree until after the reopening.
The extra fee came later, when both devices and their commands raced to merge lanes for a crossing.

**Nor was it the rules.** A new storm has two devices with two processes each, with kills, adopted slots, refunded merges and switches. In 600 seeds their histories came to exactly what was charged.

Reading the driver and the salt gave two causes. Both are real, and the record cannot say which it was.

1. **A write outlived its slot's lock. Fixed.** A command that ends drops its tasks, and so unlocks its slot, while a write can still wait in another thread for the state's lock.
   Another process could take the slot's older records first. Both then entered the fee, and the late write went into a slot that was no longer its own. The write now holds the slot.
   Test: `a_slot_stays_locked_until_a_write_that_outlives_its_program_is_over`.
2. **Both devices made the very same spend. Fixed for merges.** A salt is six bytes of amount and two of chance, and the state follows from it. So two devices that make one merge send the same claim once in about 60,000 times, and each takes the ticket for its own.
   That run had some 60 merges in such a race, which makes about one chance in 1,000. No money moves twice, and the balance is right.

Our first verdict was that more chance needs new formats. That was wrong for a merge, whose halves each have room that every reader already accepts.

- The first half is a transfer of nothing, which is never shown, and no reader checks a transfer's key. So that key is now drawn. It goes into the lane's state, and so into the salt's pad.
- The second half leaves nothing, and readers try every salt again as a payout's, which has no amount. So all of its eight bytes are now drawn.

`copies_that_make_the_same_half_of_a_merge_never_make_the_same_claim` drafts each half 1,000 times. Before the fix, seven of the holds were repeats. A split has always had a random lane.

**Open: a spend that sends nothing,** such as a cancel or a page. All of its state follows from its salt. A third reading of the salt would end that, but a device of the last release would call every such spend altered, and stop.
That is worse than one base fee in two histories, each of which still adds up to the right balance. Expected failure: `two_devices_that_draw_one_salt_for_the_same_cancel_list_its_fee_once`.

| Other ways | Why not |
|---|---|
| More chance in the salt | The store's record and the refund ticket have no more room, so it needs new formats of both |
| Chance in the reserve | A merge's second half sends all that its lane has, so each would leave dust. For a cancel [it works, and costs too much](../last-losses.md) |
| A nonce that is fixed for each device | Devices have no names, so one pair in 60,000 would collide every time |
| Disown a spend that was answered with `already_spent` | A spend that was sent twice gets that too, and its fee would then be in no history |

## The wallets had lost 2,500 nano-dollars more than the audit charged

**The recorder was wrong.** A merge's second half that is refunded in full leaves its fee of 1,250 in the source, as dust. A wallet lists that as expired.
But an owner's visit to an allowance keeps no history, and the recorder took all that a visit had not brought back for fees.

The record fits. At 195 and 196 s, other wallets had 16 merges refunded at once, amid a rotation and a split network. An allowance was being taken back from 193 to 199 s, and another had just been recalled.
The first guess was a discarded copy, which would hide dust in the same way. The owner loses no more than if the merges had been charged, and no figure of the wallet's is wrong.
`a_merge_that_is_refunded_in_a_visit_leaves_dust_that_nobody_lists_and_costs_no_more` shows it in the model.

The recorder first excused as many merge fees as the other histories showed as refunded. That bounds nothing, and hid a planted fee, so it is exact again.
A second run had the same gap, and there a holder's history listed it as dust, which its owner's balance does not count. The recorder now takes that off. Dust that only a visit saw still fails the check.

## `balance --catch-up` was $0.0001 too high beside an idle device of 0.4.0

**Shown in the model, and fixed.** No record of that run was kept. The same storm stops all four processes wherever they are, and has a new device count.
In 4 of 600 seeds, a count that called itself exact was too high: by $0.0001 in seed 45, by $0.00001 and $0.00002 in seeds 52 and 512, and by $0.64 in seed 470.

Each had a closed purse's rest. In seed 45 the excess is exactly the rests' figure, and in seed 470 it is within three fees of that.

**The first cause** was behind seeds 52 and 512. A count took any transfer of a hold's source, though another closer may have merged that source into a lane which has since left the purse.
Such a target is never seen to be spent, so its money counted twice. Only a transfer to the held ticket counts now.

**The second** was behind seeds 45 and 470, and the first of three leads was right. A closing whose look-ups of one lane keep failing lists that lane as a rest. Another closer had already merged it into a lane that this one moved out.
A count followed the rest to that transfer, never met its target, and so kept it. Dropping every such transfer would be too low beside a holder that opens a lane and merges into it during the count.
So the count asks about all its tickets once more. A target that this pass does not reach is older than the page, and has left. The other two leads were not causes.

**The third was far larger, and nobody had reported it.** We let the other devices run on during the count, and 5 of 300 seeds called themselves exact and were too high, one by $6.84 of $20.
A merge fell between two look-ups: its source was seen unspent, and then its target with the money in it. That was in the common purse, so plain `balance` had it too.
Now, whenever a held ticket or its source turns out to be spent, the lane that leads to the source is looked up again. A count does the same, and no longer follows a returned lane beyond the page that it has read.

`a_count_that_calls_itself_exact_is_so` has both kinds of run, and also fails if a count is too low by more than the dust that the store holds. 1,200 seeds of each kind pass.
A first bound allowed only for the dust that pages list, and 48 of 6,000 runs fell below it. It had missed what holders drop from open purses. Devices in that storm make no new calls during the count.

**Cost.** One more look-up for a merge that was met from the wrong end, and one more for each lane of a purse with such a rest. No fee, and nothing for a call.

**A wrong guess.** Twenty seeds passed, and the first explanation was a figure from two moments, [as in chaos](fee-after-the-last-balance.md): an idle proxy files a due page up to 10 s after its last call. That may still be what the one run saw.
