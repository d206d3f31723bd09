# A gateway with a fast clock refused spends that had a home

Found by the simulator, in five seeds. We had [slowed its clocks](../homes-by-default.md) and narrowed the promise.

**Cause.** Both claims shared a fixed 3 s, however long a round trip took. A slow path has the same effect as a fast clock, and a topology may have round trips of 2 s.

**Fix.** A caller's claim or look-up always has time for four round trips to its shard's nearest majority, up to 12 s. The gateway's pings measure those on the same clock, so its rate cancels out.
The second claim of a call that has started keeps its 3 s, on which H7 relies.

**Tests.** `both_claims_get_their_time_however_long_a_round_trip_seems`, which failed before, and `a_gateway_whose_clock_is_fast_refuses_no_refund`.
The simulator slows no clock any more. After healing it reports round trips as a real link would measure them, with the distance and the clock's rate.

**Cost.** Where a majority is over 250 ms away, a refusal can come later.

## A slow clock

`every_gateway_heeds_a_closing_in_time` failed because the check was wrong. It waited 5 s of true time, and a gateway counts H7's 5 s on its own clock, which ran slow.
It has no other, and to count fewer would let a cancel overtake a second claim. The check now waits until the slowest gateway's clock has counted them, and no longer than before if none is slow.
