# The page accepted a price that it had not shown

**Found by** a tester (a model), with `tests/bugs/page-accepts-unseen-price`, which is the test. A click on a question about $12 accepted $1,200.

**Cause.** `prices({ accept: true })` accepts whatever it fetches. The refusal also named only one of the lines that a click accepted.

**Fix.** The page lists every risen line, and gives that list as `accept`. The wallet compares and accepts one and the same table, so a provider cannot change it between the two. If it differs, the page asks again.

**Cost.** One more fetch of the prices. `accept: true` stays as it was, for programs of 0.4.0.
