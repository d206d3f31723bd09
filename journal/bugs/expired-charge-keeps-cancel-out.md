# A charge that could never be filed kept its ticket from being cancelled

Found by the simulator, in seed 2000007829. Our own [fix for closed homes](closed-home-frees-running-call.md) had caused it.

**How it showed.** After healing, a ticket's repeat and its cancel were both told `in_progress`. We had listed that as a refund that never comes. It would have come about a minute later.

**Cause.** A call started at its home and lost its second claim. By the time it ended, the horizon had passed its floor, so every replica refused its ballot as expired.
The gateway took that for being outbid, and tried higher ballots for 60 s. All that time it named the call as running, and replicas refuse a claim of such a ticket.

**Fix.** Settling ends once a majority has refused its floor. Horizons only rise, so nothing is given up that could have succeeded.

**Test.** `a_charge_that_the_horizon_has_passed_is_given_up_and_keeps_no_cancel_out`, which failed before.

**Cost.** None.

Seed 2000006112 was listed with the same message. Other changes had moved its course, and it passed before this fix, so its cause is not confirmed.
