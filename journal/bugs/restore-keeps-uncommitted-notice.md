# A restore could keep a notice that was never committed

A model found this by [reading](../review-money-and-leaks.md). It was shown by a unit test and not on real processes, where the leader must lose its majority between the check and the write of one request.

**Cause.** A restore from a node's own file applies the end of its log. It left out a switch that was not known to be committed, but took a notice without one. If another `rotate` had its own notice of that number committed, and no gateway was there to show it,
the restored ledger refused the store nodes' chain as a fork.

**Fix.** A notice in the log is taken only with its switch. Until then it has no effect, and if it was committed, gateways and the operator's directory offer it again.

**Test.** `a_notice_is_taken_only_with_its_switch`, seen to fail without the fix. The fix costs nothing.
