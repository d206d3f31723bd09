# A short outage let a busy proxy's credit expire

A tester, a model, found it with a lifetime of 64 s and two outages of 7 s.

**Cause.** Each failure doubles a lane's pause, up to 320 s whatever the lifetime. Waiting calls try twice a second, so a few seconds reach that. Upkeep never cut a pause short.

**Fix.** Every pause ends with its epoch: those of lanes, pages, searches and closings. Bounding a pause by the time that is left would need the length of an epoch, which the rules do not have.
Test: `a_short_outage_puts_no_renewal_off_for_longer_than_an_epoch`.

**Cost.** One more try a day for whatever is failing.

## A second cause: renewals began again with the same lanes

After that fix, one of the script's seven tries still lost $1.94 of $100, with eight clusters and two other scripts on two cores.

**How it was traced.** With four clusters on one core, a proxy's history showed 165 lanes and about 80 renewals in some periods of 8 s. So it could not renew all within a period.

**Cause.** Each period makes every lane due again. A device renewed 32 at a time, in the order of their keys, so a slow one renewed the same first lanes in each period and never reached the last.
The common purse came after those and shared their 32 places, so its rescue at half a lifetime was starved too. The outages only left many lanes behind.
The single run that lost $1.94 was not kept, so it is matched to this cause only by its conditions.

**Fix.** The oldest lanes go first. The rescue covers a device's own purses too, begins before other upkeep, and counts only the renewals of lanes that are as old. It costs no fee and no call anything.

In the model, at about 130 spends a period, credit expired in 4 of 4 seeds without the fix, and in none of 20 with it.
On real processes, the script's proxy was held to 3 or 4% of a core after its outages, in one try each:

| Build | Lanes | Renewals in a period | Expired of $100 |
|---|--:|--:|--:|
| Before | 106 | 53 to 82 | $87.51, the whole common purse |
| Before | 80 | 27 to 77 | $62.30 |
| After, a debug build | 134 | 35 to 62 | Nothing |
| After, a debug build | 95 | 13 to 48 | Nothing |

Test: `a_busy_proxy_on_a_slow_machine_lets_no_credit_expire`.

**What no order helps.** A first model was slow during the bursts too, with 200 jobs sharing 18 spends a second. Most proofs were then two epochs old when they arrived, and were refused, so nearly all expired with the fix too.
That needs a spend to take longer than an epoch, which is a day by default. A real proxy that was held to 2% of a core lost most of its $100 too, with the fix and without.
A device that never renews a whole purse within one period also files no page for it.
