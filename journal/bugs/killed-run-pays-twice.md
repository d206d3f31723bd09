# A repeat after a kill of `wallet run` was paid for

Script: `killed-run-pays-twice`. A model found it by reading.

**How it showed.** `wallet run` was killed during a job and started again. The job ran and was paid for twice.

**Cause.** A proxy on a port that the system picks took over no entries, and `run` left none, because no app can come back to such a port. But the app itself is started again.

**Fix.** `run` takes entries over, and leaves those of calls that were open when it died. It still leaves none for an answer that it has told its app is lost, which `run-leaves-notes-that-serve-refuses` guards.
An app that is interrupted hangs up, which leaves no entry either.

**Test.** `a_repeat_of_a_call_whose_run_was_killed_is_not_paid_for`.

**What stays.** A `serve` on port 0 still takes none over, since `killing_the_wallet_loses_nothing` counts on its serving an equal request.
A repeat that differs from its first try is a new request to any wallet.

**The opposite mistake cannot go too.** After a crash, a new call that equals one which was just answered is refused once. The app's getting the reply and the disk's recording that are two events, and a crash can fall between them in either order.
Recording first pays twice, and recording last refuses once, at no charge. `a_call_like_one_that_was_answered_before_a_crash_is_paid_for` gives the wallet the very state of an app that never had its reply, and stays an expected failure.
A sync after each reply would shorten those 4 s and not end them, and would add half to a call's syncs.
