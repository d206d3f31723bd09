# `balance` took 9 s with 400 lanes

**Found by** a tester, which is a model, with a round trip of 150 ms. Release 0.4.0 took 1.3 s.

**Cause.** [An earlier fix](balance-misses-calls-of-another-size.md) has it look up every lane, and only 16 look-ups were out at once.

**Fix.** That limit is for wide searches, which store nodes ration. Up to 200 may be out if they span two epochs at most.

**Test.** `a_check_of_400_lanes_takes_few_round_trips` allows four round trips.

**What is left.** Lanes that have lain idle for two epochs are still looked up 16 at a time. A proxy merges idle lanes after ten minutes, so only one that was stopped in a burst leaves so many.
