# A burst of deposits deposed healthy leaders

Found by a model that tested the limits, with `burst-of-deposits-deposes-healthy-leaders`. Forty requests of billing at once made followers turn on one leader after another. Roots came 12 s apart, and most requests failed and began again.

**Cause.** The leader let 32,768 deposits into its log, which is 3 to 8 s of applying. Roots, reads and the followers' trial write waited behind them, and the trial has 2 s. A write that timed out gave up its place with its entry still in the log, so the queue grew on.

**Fix.** The ledger has an [intake](../../crates/ledger/src/raft/intake.rs).

- The leader lets 600 ms of applying into its log, by what a deposit has lately taken it, and always two writes. Others wait their turn. A place lasts until its entry is applied, whether or not its caller does.
- Each node runs four of billing's long requests at a time, and the rest wait up to 20 s before they begin. If all shared the leader, each would be refused halfway and start again.
- A write of up to 16 deposits passes both queues.
- A follower holds against the leader only time in which it had nothing to apply itself. A leader that gets nothing done leaves it idle, and so is replaced as before.

**Tests.** `the_log_takes_as_many_batches_as_are_soon_applied_and_brief_writes_pass` and `work_is_overdue_only_for_the_time_in_which_this_node_had_nothing_to_apply`.

**Cost.** None for a call. A long request of billing can wait 20 s for a 503, and 10 s longer than before if its leader falls silent.
