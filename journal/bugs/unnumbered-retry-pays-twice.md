# A client that did not number its tries paid twice for a cut reply

Script: `unnumbered-retry-pays-twice`. It is what the fix for [SDKs' repeats](sdk-pays-twice-for-cut-reply.md) left open, and the model that made that fix reported it.

**How it showed.** A reply of sound broke off after its head had left the proxy. The client saw a network error, sent the request again, and paid $0.05 twice.

**Cause.** The proxy knew a repeat only by `x-stainless-retry-count`. It was thought that any other could not be told from a call that is meant. That is true, but the two mistakes are not equal:
refusing a call that was meant costs one more try, and serving one that was not costs money.

**Fix.** After a cut, the next identical request within a minute is refused once, with the error that the first could not get. The status is 410 and not 502, because urllib3, curl and most
wrappers that repeat after a reset also repeat after a 502. Three smaller holes closed with it:

- A client that writes a form under a new boundary for each try made another digest. Forms are now compared in one spelling.
- The minute began when the wallet's own connection broke, though an app may be up to 16 MiB behind. It now begins when the app's does.
- Every event stream was exempt, also that of a job with one price. Now only a model's is, whose user has had the start of the answer and may press "again" at once.

The headers that a route lists count, so a download that is resumed with `Range` is no repeat.

**Set aside.** Holding every reply until it is whole would stop speech from flowing. Refusing for the whole minute would leave no way to call again on purpose.

**Tests.** `a_client_that_does_not_number_its_tries_does_not_pay_again` failed before the fix. `a_try_is_like_the_last_under_a_new_boundary_and_not_with_another_range` covers the comparison.

**Cost.** An app that means to repeat a cut call gets one 410 first. A request is kept until its reply ends, and is no longer hashed unless something was cut.
A client that repeats after its own time limit still pays again. [A later fix](held-json-times-app-out.md) covers one that repeats after a 502.
