# `gather` blamed a running call for an unsent spend

**Found by** a tester, which is a model: `unsent-sign-holds-up-gather`.

**Cause.** Every goal that stalled was reported as waiting for a call.

**Fix.** If a signed spend is open, `gather` names it and `cancel`. It still waits first, and cancels nothing itself, since someone may be about to send that spend.
