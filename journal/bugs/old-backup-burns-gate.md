# A crossing used up a gate that other money needed

`old-backup-burns-gate` was found by the first independent check of 0.3.0. The late spend was shown by a scene in the wallet's model, whose
seed 51243 also failed with "money has no gate". The snapshot was found by the model with two copies. All testers were models.

## How it showed

| Case | Loss |
|---|---|
| A backup too old to follow $100 is topped up with $1, and the refund key changes | The $1 crosses through the $100 gate. When the newer state is put back, $99 cannot cross |
| A lane expires while one of its spends is on its way, and the rest crosses | The spend arrives and revives the lane, which has no gate left |
| A disk snapshot takes its lane for expired, and a code from before the change is funded | That money goes to a gate which the original has spent |

## Cause

A gate is used up by whatever passes. The wallet always took the largest, on the belief that it held all the money there was.

## Fix

- It takes the smallest gate that fits, or else the largest. It leaves one part empty only if the others add up to `out_of_reach`.
  Money that must wait stays in the balance and holds up no call. It crosses on `--accept-loss`, or in the last quarter of its lifetime.
- A lane that has just expired with a spend out is cancelled first, with a proof of the epoch before.
- A wallet in which more than dust has expired looks up its gates before it crosses.

Using only the gates of deposits that were followed does not work, since money moves between lanes. "The smallest that fits" alone hides the
late spend in a wallet of two deposits, so its test has one deposit in two lanes.

The new rule showed another fault. A lane that expired in the middle of a crossing's own catch-up was counted as out of reach, with no copy
anywhere, and the rest then waited for it (seeds 741 and 977). Such a pass now counts nothing as out of reach until it meets another copy's spend.

## Tests

`a_backup_that_is_too_old_leaves_the_gates_that_a_newer_one_needs`, `money_that_waits_for_a_gate_crosses_when_the_rest_is_given_up_or_before_it_expires`
and `no_gate_is_used_while_a_spend_of_an_expired_lane_may_yet_arrive` failed before the fix.
`a_snapshot_that_took_its_lane_for_expired_sends_to_no_gate_that_has_been_spent` is the scene of the model's seed 9000.

## Cost

Money may wait, as above. Looking up gates shows the provider that they have one owner.

Two copies that each know of different money could still [send to one gate](two-copies-one-gate.md).
