# A copy that still runs 0.3.0 destroys a new copy's merge

**Still open.** `old-copy-destroys-new-merge` was found by a model that tested [the fixes for copies](bug-merge-lost.md).

## How it showed

Of two copies of a wallet with $28 in three lanes, one was upgraded and one ran 0.3.0. Each made one call after a change of key, with no faults. Whole lanes vanished, $3 or $8, in 7 of 39 such pairs,
and in none of 18 where both were upgraded. The manual allowed two copies at once and did not say that both must be upgraded.

## Cause

It is `merge-lost`, in the program that has that bug. 0.3.0 ignores the hold that is sealed in a merge's first half and spends the target, so the second half goes to a spent ticket.

## Why this release cannot mend it

The losing spend is made by the old program, and is valid. A gateway sees neither which release made it nor that its ticket is a target, and must not. That leaves what the new copy writes into the store.
Each of these was checked against the code of 0.3.0 and the statement. None was built.

| Idea | Why it fails |
|---|---|
| Seal a state that 0.3.0 refuses, so that it stops before the target | C4 makes every field fit its width, and 0.3.0 opens every such state. It reads nothing from the salt |
| Send first, and issue the target afterwards | 0.3.0 forgets a transfer to a ticket that it has not reached once its catching up ends, and later spends that ticket without it. The same goes for a target in a new lane |
| Hide the target's lane, by sending all of it to its own next ticket, so that 0.3.0 takes it for empty | The old copy then drops that money from its state, also for after its upgrade. It crosses with what it still sees, and can take the gate that the new copy needs |
| Cross without merges, each lane through a gate of its own | There can be more lanes than gates. And merging into one lane is what makes two copies compete for one ticket. Without it, both can send to the largest gate |
| Look the target up just before the second half | The old copy can spend the target after that half has arrived, if it looked at the source before. It would also show the provider that the two have one owner |
| Have gateways refuse every wallet of 0.3.0 | It would stop all of them, to protect those that have a second copy in use |

The root is that a ticket takes one transfer. So joining two lanes needs a ticket that carries one of them, which any copy can find and spend, and a transfer that no proof is obliged to show.
Only another statement could change that, and the old program would not use it.

## What was done

The manual and the changelog say what such a copy can do, and to upgrade every copy first. Part of the loss in these runs may have been the other way round, a new copy's
[wrong guess about an old merge](bug-unmarked-merge-lost.md#the-guess-was-wrong-for-every-crossing), which is now rarer. A run after that change still lost $8 in two of six such pairs, and nothing in six where both were upgraded.

`a_merge_survives_a_copy_that_still_runs_a_release_without_holds` shows the bug in the model, and is expected to fail.
