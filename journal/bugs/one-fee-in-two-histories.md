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
2. **Both devices made the very same spend. Open.** A salt is six bytes of amount and two of chance, and the state follows from it. So two devices that make one merge send the same claim once in about 60,000 times, and each takes the ticket for its own.
   That run had some 60 merges in such a race, which makes about one chance in 1,000. No money moves twice, and the balance is right.
   Expected failure: `two_devices_that_draw_one_salt_for_the_same_merge_list_its_fee_once`.

| Way to end the second | Why not |
|---|---|
| More chance in the salt | The store's record and the refund ticket have no more room, so it needs new formats of both |
| Chance in the reserve | A merge's second half sends all that its lane has, so each would leave dust |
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

**Half open, and now shown in the model.** No record of that run was kept. The same storm stops all four processes wherever they are, and has a new device count.
In 4 of 600 seeds, a count that called itself exact was too high: by $0.0001 in seed 45, by $0.00001 and $0.00002 in seeds 52 and 512, and by $0.64 in seed 470.
Expected failure: `a_count_beside_devices_that_stopped_in_mid_closing_is_no_more_than_is_left`.

Each had a closed purse's rest. In seed 45 the excess is exactly the rests' figure, and in seed 470 it is within three fees of that.

**One cause is fixed,** which ends seeds 52 and 512. A count took any transfer of a hold's source, though another closer may have merged that source into a lane which has since left the purse.
Such a target is never seen to be spent, so its money counted twice. Only a transfer to the held ticket counts now.

Seeds 45 and 470 still fail, and are not traced. Three leads, by reading `count.rs`:

- A lane of a rest may itself have sent to such a target. Seed 470's excess is about one transfer.
- A count follows a rest's lanes through a move to the common purse, and adds the new lane although a page may list that already.
- It only lowers a purse's listed bound, and only if it found a lane. `counted` then calls that bound exact, also where the count's own sum was higher.

**A wrong guess.** Twenty seeds passed, and the first explanation was a figure from two moments, [as in chaos](fee-after-the-last-balance.md): an idle proxy files a due page up to 10 s after its last call. That may still be what the one run saw.
