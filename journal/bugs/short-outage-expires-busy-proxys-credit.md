# A short outage let a busy proxy's credit expire

A tester, a model, found it with a lifetime of 64 s and two outages of 7 s.

**Cause.** Each failure doubles a lane's pause, up to 320 s whatever the lifetime. Waiting calls try twice a second, so a few seconds reach that. Upkeep never cut a pause short.

**Fix.** Every pause ends with its epoch: those of lanes, pages, searches and closings. Bounding a pause by the time that is left would need the length of an epoch, which the rules do not have.
Test: `a_short_outage_puts_no_renewal_off_for_longer_than_an_epoch`.

**Cost.** One more try a day for whatever is failing.

**Still open.** After the fix the tester's script ran twice, each time with eight clusters on two cores. Beside two other scripts, one of its seven tries lost $1.94 of $100. Without those, none lost anything.
That loss was not traced, so starvation is only a guess.
