# `balance` called a wrong figure current

`snapshot-balance` was found by the first independent check of 0.3.0, and `pending-spend-hides-copy` by testing of the wallet. All testers were models.

## How it showed

- A disk snapshot from the middle of a burst showed money that later calls had spent.
- A wallet of one lane, whose spend never arrived, missed what a copy spent in the next epoch, and called its figure exhaustive.

## Cause

`balance` asks about the one ticket that any copy would spend next. That is well defined only for a state with nothing in flight. And a
ticket with a spend out was searched for only in the epochs of the wallet's own attempts, or not at all if those had been refused.

## Fix

The lanes note when a spend is found settled that no process was waiting for. The next `balance` then asks about every lane, once.
A look-up also records whether it covered the ticket's whole life, and only such a one confirms a lane. `balance` repeats any other with the wider search.

Saying "not current" would have passed the script, and the second `balance` would have been wrong again. Marking every lane as unchecked was
no good either, since one dead shard would then stop all calls after a mere `balance`.

## Tests

`a_snapshot_from_mid_burst_shows_the_true_balance` replaces a test that allowed the miss. `a_spend_that_never_arrived_does_not_hide_another_copys` is new.

## Cost

After a killed or cut call, one `balance` shows the provider the next ticket of each lane, which lets it link those lanes' next calls. A provider can bring that
about by cutting a call. A spend from an earlier epoch that never arrived takes two look-ups.
