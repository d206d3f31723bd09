# A lost job behind a free redirect was paid for twice

**Found by** a tester, which is a model, on real processes: `free-redirect-pays-twice`. [Our own fix](lost-result-pays-redirected-job-twice.md) caused it.

**How it showed.** A free route redirected to a job of $1, whose answer broke off and was charged. The program's repeat ran the job again.

**Cause.** The package sent any later step again that was refused as a repeat, since the first step's guard had let the request through. A free step has no guard.

**Fix.** It does so only if an earlier step of this `fetch` was paid for. Otherwise the app gets the refusal, and not the redirect, which would only lead it to pay.

**Test.** The script, which failed before.

**Cost.** None.

**Left.** A second tester gave the redirect a new signed URL each time, and the repeat was paid for: `free-redirect-to-signed-url-pays-twice`.
The guard would have to go by the first request, which is free and so is never entered in the wallet's roll. That was not attempted.
