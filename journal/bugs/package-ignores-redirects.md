# The package did not follow redirects

**Found by** a tester (a model), with `tests/bugs/package-ignores-redirects`, which is the test. A paid job's 303 reached the app empty.

**Cause.** Clients leave redirects to `fetch`, and the package's never read `request.redirect`.

**Fix.** `js/src/redirects.ts` has the three modes and the limit of 20. It reads a redirect's body to its end, since cancelling would stop a paid call. The last reply's receipt is the sum of all.

**Cost.** An app that followed redirects itself now gets the last reply, unless it says `redirect: "manual"`.
