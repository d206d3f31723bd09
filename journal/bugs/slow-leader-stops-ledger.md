# A leader that was slow, or whose clock had stopped, kept the lead

Scripts: `slow-leader-stops-ledger` and `stopped-clock-stops-roots`, found by a model that tested the core.

**How it showed.** With 1.2 s between the leader and everybody else, no deposit was funded, though two healthy nodes were a majority. With the leader's clock stopped, no root came and no epoch turned, and `status` was healthy.

**Cause.** Raft judges a leader by whether it is heard from. Late appends still renew its lease with the followers, and their own questions make even a leader without timers send some.

**Fix.** `depose.rs`. The followers judge it by progress: a failed write, 5 s without being current, or a tick or root 5 s late. One asks the others, each checks for itself, and those that agree refuse that term's appends for 6 s. Raft then elects as after a cut.
A timer in the leader would not do, since that is what has stopped. Standing for election would not either, since openraft refuses votes while the lease holds. One slow follower finds no second. Ticks are not due in a restore, nor roots in a dispute.

**Tests.** `links::a_leader_on_a_slow_link_is_replaced`, and `a_leader_that_publishes_no_root_is_replaced`, where an hour's `root_interval` stands in for the stopped clock.

**Cost.** One request between ledger nodes, in format 3, so it works once a majority is upgraded. An empty log entry for each suspicion. Where all links are slow there is a useless election, at pauses that grow to 160 s.
