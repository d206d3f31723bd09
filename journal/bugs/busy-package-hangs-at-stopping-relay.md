# Beside six streams, a call that never left waited as if it had

`busy-package-hangs-at-stopping-relay`, found by a model that tested the package. One of our fixes had undone another.

**How it showed.** A Node.js program had six streams at a relay that was stopping. Its next call had no reply after 60 s, where a program with one stream got a 503.

**Cause.** A failed `fetch` does not say whether it left, so a paid one follows a greeting. That was skipped from six open requests on, since a browser would queue it. It was skipped in Node.js and with HTTPS too, where nothing is queued.

**Fix.** Only a browser that reaches its relay without HTTPS skips it.

**Test.** The script, which failed before.

**Cost.** A busy program pays the greeting's round trip when its relay has been silent for 250 ms.

**Left.** A page on plain HTTP still has the bug.
