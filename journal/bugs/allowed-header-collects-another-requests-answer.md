# A request with another allowed header got a lost answer

A tester, which is a model, found this in 0.5.0. A proxy had `--allow-header accept-language`. A request for French was lost in an outage, and the next one, for German, got the French answer and never ran.

**Cause.** The likeness left out each header that could tag a request, since an SDK gives each try a new trace id. It did so too for one that the owner allows, and the wallet sends.

**Fix.** The likeness has every header that is sent.

**Test.** `tries_are_alike_in_all_that_is_not_sent_and_differ_in_all_that_is`.

**Cost.** An allowed header that differs from try to try makes each try a new call, even with an `Idempotency-Key`.
