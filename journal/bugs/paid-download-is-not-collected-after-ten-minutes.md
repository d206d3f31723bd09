# A paid `GET` was not collected after ten minutes

A tester, which is a model, found this in 0.5.0. The error promised a day. Eleven minutes later the report was paid for again.

**Cause.** The token of a `GET` was kept for ten minutes, on the guess that a later one wants news. No page said so.

**Fix.** Every lost answer is kept for a day. It has been paid for, and the request after it gets news.

**Test.** `paid-download-is-not-collected-after-ten-minutes`.

**Cost.** The first equal `GET` after an outage can get an answer that is up to a day old.
