# Followers deposed a healthy leader that had once restarted

Script: `healthy-leader-deposed`, found by a model that tested the ledger's fixes. It came with [the fix for slow leaders](slow-leader-stops-ledger.md).

**How it showed.** A ledger node restarted, later took the lead, and was deposed at the next minute's tick. Billing got 503 for about a second, with no fault under way.

**Cause.** Followers judged a tick late by their own clocks. The leader ticks only once its own clock is there too, and a node that restarts counts on from the last tick, so it may be a whole tick behind.

**Fix.** Followers also allow the longest that a sound clock can need, which is a tick and a quarter (`clock::longest_count`). Letting the leader tick by the others' clocks would have changed how time is agreed, for the sake of a rule on which no safety rests.

**Test.** Only the script shows it: the leader is now kept, and no deposit fails. `stopped-clock-stops-roots` and `slow-leader-stops-ledger` still hold.

**Cost.** Where no deposit waits for a root, a leader whose clock has stopped is replaced up to 75 s later than before.
