# A repeated `renew` passed over a lane whose call had long ended

`second-renew-skips-lane` was found by a model that tested the wallet's fixes. 0.3.0 has it too.

**How it showed.** `balance` once saw a signed call running. Much later `renew` failed in an outage of the store, and was repeated within 10 s. It exited 0, and $11.25 of $20 expired.

**Cause.** A lane that is paying for a call needs no renewal, and `renew` believed a look-up of any age that said so. It relied on upkeep to look again, but upkeep passes over a lane that has just failed,
and thins out the look-ups of one spend. [The earlier fix](renew-succeeds-unrenewed.md) made `renew` ignore rests only for lanes that it already counted as due.

**Fix.** `renew` believes only a look-up made since it began, and makes one otherwise. The library's `upkeep` no longer believes one that a failure has followed.

**Test.** `a_call_that_was_once_seen_running_does_not_excuse_its_lane`, with a resting lane and with a thinned-out look-up.

**Cost.** `renew` makes one more look-up for each old lane with a call that may be running.
