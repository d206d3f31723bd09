# `renew` succeeded without renewing

`expires-despite-renew` and `renew-succeeds-unrenewed` were found by the first independent check of 0.3.0, and `renew-succeeds-uncrossed`
by a reading of the code and then a run. All testers were models.

## How it showed

- `balance` said that credit expires "unless a call, `serve` or `renew` runs before then". Both ran, in the first half of the lifetime, and $100 expired on that date.
- With the store down, a second `renew` printed "base fees paid: 0" and exited 0.
- After a change of the refund key, with one call running, it exited 0 and left all the money under the ended key.

## Cause

`renew` was the upkeep that runs beside calls. That is meant to be cheap and never to block: it leaves young lanes alone, passes over a lane
that has just failed, and drops a crossing that must wait. Its one answer, "nothing to do", also meant "not just now".

## Fix

`renew` has a plan of its own. It renews every lane of an earlier epoch, ignores rests, and waits for a crossing. It then counts what is left
from the lanes, and fails with that amount. The library's `upkeep` had the same mistake, and now fails if it passed over a resting lane that is
due. `balance` gives the date from which calls renew.

Lanes are compared with the epoch in which the command began. With short epochs it would otherwise never finish.

## Tests

The three tests in `quietmeter/tests/wallet/renewal.rs`, and those in `core/lanes/renewal.rs`. Each fails with the fix taken out. The model fails if a renewal ends with anything left.

## Cost

`renew` pays a base fee for each lane, at most once an epoch, where it mostly paid none. It can wait 30 s.
