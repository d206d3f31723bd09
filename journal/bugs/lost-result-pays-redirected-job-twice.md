# A job that redirects was paid for again after its result was lost

`lost-result-pays-redirected-job-twice`, found by a model that tested the package. Our own fix for redirects caused it.

**How it showed.** A job of $1 answered 303, and the backend's connection broke during the second step, or the program reopened its wallet. The app repeated its `fetch`, and the job ran again.

**Cause.** Reading the redirect to its end told the wallet that the app had its answer. Only the later request, which the app never made, was guarded.

**Fix.** Each step's app counts as waiting until the last reply has ended. If that is an error, a refusal or a break, every step is marked as lost, and its repeat is refused once. An abort is the app's own hang-up, as elsewhere.

**What the fix broke.** The refusal cleared only the first step's mark. If the result's URL was the same again, the third request paid, and had its own second step refused (`repaid-redirected-job-gets-no-result`, by the next tester).
A later step that is refused as a repeat is now sent once more.

**Test.** The script, which failed before.

**Cost.** Any error at a later step, a 404 too, has the next identical request refused once.

**Elsewhere.** Behind the proxy the app's own client follows redirects. The proxy cannot tell which request a later one belongs to, so a repeat is paid for there.
