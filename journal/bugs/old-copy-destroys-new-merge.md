# A copy that still runs 0.3.0 destroys a new copy's merge

`old-copy-destroys-new-merge` was found by a model that tested [the fixes for copies](merge-lost.md).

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

The old program cannot be stopped, but in a crossing its next move is known. It sorts its lanes by size, pairs them, and spends the larger of each pair first. This release did the same, so its target was the very ticket that
0.3.0 went for. It now merges the larger into the smaller. The old copy's first spend then meets the source, and the store decides between the two.

Two live copies in the model, one of which knows no holds, each made one call after a change of key. Of 6,000 runs for each size, half with equal lanes, so many lost a merge:

| Lanes | Into the larger | Into the smaller | That, and one merge at a time |
|---|---|---|---|
| 2 | 258 | 0 | 0 |
| 3 | 532 | 0 | 0 |
| 5 | 572 | 37 | 9 |
| 9 | 465 | 39 | 14 |

With more lanes the two copies can see different sets, and so pair them differently. One merge at a time does not close that either, and would slow every wallet's crossing, so it was dropped.
On real processes, with $28 in three lanes, 4 of 20 such pairs lost $3 or $11 before, and none of 20 after.
`a_crossing_of_a_few_lanes_survives_a_copy_that_runs_a_release_without_holds` covers the first two rows, holds on 100,000 seeds, and fails with the old order.

Reversing every pair was wrong. The first half renews its lane, so a large lane in its last epoch expired if the merge was interrupted, which `no_gate_is_used_while_a_spend_of_an_expired_lane_may_yet_arrive` caught.
A lane in the last quarter of its lifetime is still the target. The change costs nothing.

Outside a crossing, 0.3.0 chooses a lane by the size of its next call, so no order is safe. One idea would work, and needs a new route: a gateway that takes both halves in one request and settles the first only after the second.
0.3.0 waits for a spend in progress. But that hands the gateway two nullifiers of one owner (P2), and was not built.

The manual and the changelog say what such a copy can do, and to upgrade every copy first.
`a_merge_survives_a_copy_that_still_runs_a_release_without_holds` shows the bug in the model, and is expected to fail.

**How it ended.** Gateways now [refuse old wallets](../old-programs.md), so no such copy can spend. The reversed merges of a crossing went with their tests.
