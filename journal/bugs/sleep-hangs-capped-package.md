# A capped wallet hung after sleeping past midnight

`sleep-after-call-hangs-capped-package`, found by a model that tested the package.

**How it showed.** With a daily cap, the machine slept into the next day just after a call. The next call never began.

**Cause.** The purses take each charge off the day's room themselves, and the driver tells them the room only when it differs from what it last told. The new day's room equalled that, so they never heard of it.

**Fix.** The driver takes each charge off its own copy too.

**Test.** The script, which was an expected failure.

**Cost.** None that we know of.
