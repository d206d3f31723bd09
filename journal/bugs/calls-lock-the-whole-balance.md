# Calls that reserved 15% of the balance locked all of it

Covers `slow-arrivals-lock-whole-balance` and `signed-spends-lock-whole-balance`, found by a model that tested the wallet of 0.4.0.

**How it showed.** The 100th long call waited with $17 of $20 free, and the 57th `sign` hung with $83 of $100 free.

**Cause.** A call locks its whole lane. The n-th lane got a third of the money divided by n, and that series has no bound. Signed spends were not counted in n, and a draw's lanes have their own size anyway.

**Fix.** The rule is now on what is locked, however a lane came to be. The *slack* is half of the device's money, less what open calls lock beyond their reserves. A call takes a lane only if that uses a quarter of the slack at most, or cannot be split.
Otherwise the lane is split first. If no split can start, the call takes it all the same.

**What lost.** The constants were chosen by trying 33 sets against three tests of the model.

| Try | Result |
|---|---|
| A third of the money, all of it open to one call | Both scripts held. But once the slack was gone, lanes were worn by one call: 924 built-in calls for 12,000 paid ones, where a test allows 600. One device of eight starved |
| 33% or 42%, with any share | Too many built-in calls |
| New lanes of exactly a quarter of the slack | The 63rd call waited. By reading, the split's own fee made its lane too large |
| An eighth of the slack for one call | 102 to 111 built-in calls, where a test allows 96 |

**Tests.** Both scripts, and `calls_that_arrive_in_turn_run_until_they_reserve_two_fifths_of_the_balance`, which stops at 99 calls with the rule switched off.

**Cost.** In the six loads of `a_busy_wallet_makes_few_built_in_calls`, built-in calls rose from 220 to 239 in one and from 348 to 547 in another, for 12,000 paid calls. A call can wait for one split where it did not.

**What the fix broke.** A tester found `calls-in-turn-split-and-merge-for-ever`: where every other call reserves nearly all of $1, 150 calls paid 386 base fees for lanes, against 34. Our model missed it, since we tried reserves only up to half.

The split was right, and its size wrong: it took up to a twelfth of the money for the small call. A split now leaves the lane enough for the purse's largest call, if the rest serves the calls that wait.
At first it went by the last call, and a tester brought the bug back with three sizes in turn.
Both sizes then keep a lane each. Not splitting while no other call runs was rejected, since one small, long call would lock the whole balance again.
Two calls that together reserve more than the balance still split and merge, for that reason. The script and `small_calls_leave_large_ones_their_lane_and_never_lock_it` show it.
A purse whose head has given all its money to the large call cannot pay for its page, so it is closed and drawn again after 64 calls. That rule is older than the slack.
