# An allowance expired before the date that its owner was shown

**Found by** a tester, which is a model, on real processes: `allowance-expires-before-the-date-shown`.

**How it showed.** The owner ran `renew`, and came back before `expires_at`. `take-back` brought nothing of $5.

**Cause.** `renew` visited an allowance only once in a period, and the date left allowances out. The field `tended` said when a visit was made, which is up to three periods later than
the oldest thing that the visit left behind.

**Fix.** `tended` is now the epoch from which all of the allowance lasts a lifetime, as the last visitor saw it. The date counts it, a visit is due when it is two periods old, and
`renew` always visits, closes holders' purses that have no page in this period, and fails if that was not enough. A call's rescue of ageing credit reads the same date.

**A wrong guess.** Renewing the notes looked like enough. But a visitor is never saved, so it finds the pages only from a signpost, and a period has just one. That is pruned
a lifetime after it was filed, however young the notes are. So an allowance lasts from the start of the period, and the date says so.

**Test.** `an_allowance_lasts_until_the_date_that_its_owner_is_shown`, which failed before the fix.

**Cost.** Each `renew` reads each allowance's pages. With an allowance, the date can be up to an eighth of a lifetime earlier. No format changed.

**What is left.** An allowance that does expire, since nobody ran in time, is not added to the owner's `expired`. A value of `tended` from 0.4.0 can be too late until the next visit.
