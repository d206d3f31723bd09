# An app that hung up on a draining proxy was refused twice

Script: `hang-up-in-drain-refuses-next-call`, written by the model that fixed it, from an earlier observation.

**How it showed.** An app hung up on a job after the next proxy had started. The same request then got 502 and 400 before it was served, where the manual serves it at once.

**Cause.** The new proxy had put the spend among the wallet's doubts, since [its note](proxy-restart-pays-twice.md) said that an app was waiting. The hang-up deleted the note and left the doubt.

**Fix.** Such a doubt is marked, and is void once no note has its digest. That is safe only because [a lost answer keeps its note](restart-pays-twice-for-cut-in-drain.md).

**Test.** `a_call_that_its_app_has_left_since_the_next_proxy_started_may_be_made_anew`.

**Cost.** One optional field in `state`, and a request that meets such a doubt lists `locks`.
