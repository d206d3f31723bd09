# The wallet's model lost money in one seed, and overstated a balance in another

A run of 100,000 seeds of `no_storm` found both. The ordinary run has 300.

## Seed 17187: money was lost

A device whose head was an epoch old could not see a merge's second half, so money seemed missing (F23). It also took a later ticket of a common lane for a stray, since the look-up of the ticket before that found nothing.
It made up for the missing money from there, by a split that is marked for the common purse, and filed no page. Every other device followed that lane past the split, and ignored what it had opened.

We first blamed the model, which hands a device a page of a later epoch than its head. The real driver fetches heads first. But an old head can also meet half of a merge with no such page, since spends are not filed in the order of their epochs.

**Fix.** Whoever follows a common lane takes in such a split. A wrong guess about a stray then costs one fee. Test: `what_a_copy_makes_up_from_a_listed_lane_is_found_without_its_page`.

## Seed 73710: the balance was too high

A closer moved a purse's last money out, could not afford the page that lists it, and paid for a signpost from it. The next closer trusted that lane's first ticket without a look-up, since filing a page from it would show any spend. It could not afford one either.

**Fix.** A returned lane that another has opened is looked up like any other, and the closing waits for that. Test: `a_closing_follows_what_another_has_paid_from_its_returned_lane`.

**Cost.** One look-up, when two devices close one purse. Nothing for a call.

## What has run since

Both seeds passed once fixed. Later rules changed what each seed does, and only the first 10,000 have run on those. They pass.

## A later run: seeds 38662 and 95074 never finished

A run of 100,000 seeds on later rules lost no money and showed no wrong figure. But in two, a device looked one expired ticket up for ever, with no pause.
It was the head of a purse that was being closed, and was held for a merge. Held lanes are attended to first in each step, so its closing never found it at rest, and never went on.
Only living lanes go first now. Test: `a_closing_goes_on_past_an_expired_head_that_is_held_for_a_merge`. The 100,000 were not run again after this.
