# The app was told that a call ran which no backend saw

Script: `unrun-call-reported-as-run`. Found by the first independent check of 0.3.0, and met again in three storms by a tester of the core.

**How it showed.** A relay died between a call's claim and its backend. The call cost the base fee, and the app got a final error which said that it had run.

**Cause.** A caller who left before any backend was called paid the same base fee as a call that ran and failed, so the wallet could not tell them apart.

**Fix.** A caller who leaves before the claim pays nothing. One who leaves after it, before any byte has gone to a backend, pays one nano-dollar less than the base fee.
No other charge lies between nothing and that fee, so the signed ticket itself says that the call did not run, and the wallet pays again.

**What lost.** Settling for nothing would let one cent buy any number of year-long records, and a full refund is also what a dead gateway's call gets. Releasing the claim makes claims free.

**Test.** The script. The wallet's half has no other test, and chaos and `tests/reconcile` still accept either fee for a call that was deserted.

**Cost.** Such a call pays nearly two base fees in all.
