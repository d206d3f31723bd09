# A purse full of open calls held up a rotation, and could fail to close for good

**Seen.** With 600 streams open, a proxy paid for no new call after a rotation until they had ended, with $2,200 free. With 100 it paid after 11 s.

**Cause.** A closing lists the lanes that calls hold on the next common page, which has room for about 200. A full purse has 256. Its closing counted as finished all the same,
so the crossing took its money to be moments away, and waited.

The model then showed worse. Each lane whose call ended was moved out by itself, and a moved lane needs the same room on that page. If the calls ended one by one, no page
could ever list the purse, and its money would have stayed there until it expired.

**Fix.** A closing only merges until a page has room for its rest. Beside more than 32 calls it also lets the common purse's money cross first. Without that, some call was always just ending,
and a new call still waited with 100 or 1,500 open. A purse that an earlier build left with all its lanes moved may take the whole of a page.

**Tests.** `a_throng_of_calls_holds_up_no_new_one_after_a_switch` waits 4 to 8 round trips, and `a_full_purse_whose_calls_end_one_by_one_is_closed_in_the_end` also covers the earlier build's state. Both failed without the fix.

**Left.** The free money in a full purse crosses only once fewer than about 200 of its calls are open. So new calls wait if the common purse has nothing.
