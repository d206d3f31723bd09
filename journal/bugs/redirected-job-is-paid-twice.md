# A job that answered 303 was paid twice

Script: `redirected-job-is-paid-twice`. Found by a model that tried to break [the following of redirects](package-ignores-redirects.md), which caused it. No release had it.

**How it showed.** The relays went down as the package followed a paid job's redirect. The app got that step's retryable 503, repeated its request, and the job ran again.

**Cause.** A later step's refusal was handed on as that of the whole request.

**Fix.** The app then gets the last redirect, with its `Location`. Marking the 503 as final would not do, since many clients go by the status.

**Test.** The script. **Cost.** None.
