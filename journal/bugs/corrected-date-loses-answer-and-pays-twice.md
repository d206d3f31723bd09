# A date that was put right lost a paid answer

A tester, which is a model, found this in 0.5.0. A wallet's date was two days behind, and was corrected after an outage. The repeat was refused, and the next one ran the job again.

**Cause.** The token's file had a date of expiry.

**Fix.** An entry ages by the steady clock, and its age is added up over restarts of the machine. In a browser that clock still follows the date.

**Test.** `a_lost_answer_is_kept_for_a_day_of_uptime_whatever_the_date`, and the last case of `paid-download-is-not-collected-after-ten-minutes`.

**Cost.** A machine that was off for days may refuse a request once, when its answer has long gone.
