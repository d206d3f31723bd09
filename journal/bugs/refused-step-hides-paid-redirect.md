# A refused second step hid a paid job's redirect

`refused-step-hides-paid-redirect`, found by a model that tested the package. Our own fix for redirects caused it.

**How it showed.** A job of $1 answered 303. The cap had no room for fetching the result, and the app's one `fetch` got a 402 with no `Location`.

**Cause.** The redirect was handed back only if the refusal was retryable. We had thought only of an SDK's own repeats, and not of a user who pays in and tries again.

**Fix.** Any refusal of the wallet's gives the redirect back. They all have `x-should-retry`.

**Test.** The script, which failed before.

**Cost.** A backend's own error with that header, after a redirect, also shows as the redirect.
