# `renew` failed beside a healthy call

`renew-fails-beside-running-call` was found by a model that tested the wallet's fixes. It came with [the fix that made `renew` count what is left](renew-succeeds-unrenewed.md).

**How it showed.** `serve` had a call running from a lane of the epoch before. `renew` failed at once with "is not renewed yet".

**Cause.** The plan knew from the lane's lock that another process was paying from it, and rightly left it alone. The count that followed did not try the locks, and took the lane for one with a lost spend.

**Fix.** What is left is counted in the very look at the lanes that ends the plan. Trying the locks again would have left a race with a call that ends in between. The library's `upkeep` had the same second look.

**Test.** `renew_leaves_a_lane_to_the_call_that_another_process_has_running`, which fails without the fix.

**Cost.** None.
