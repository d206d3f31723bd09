# A flood took the memory that was freed for a paid upload

No script. Found by the test `bodies_that_are_held_give_way_even_to_their_own_address`, which failed in a run of CI, and then in 1 of 58 runs by itself.

**How it showed.** Beside 1,500 unpaid uploads of 500 kB, a paid call with a body of 2 MiB had its connection closed without a reply. Nothing was charged.

**Cause.** Whoever lacked memory looked for it every 32 ms, and freed room went to whoever looked next. Some 900 of the flood's connections were looking too, so the room was gone within a few milliseconds.
A trace showed paid uploads waiting up to 1.7 s for one step. An eighth of such a wait counts as the caller's own lag, so after 2 s it was past its 250 ms of grace, and it held more than any of the flood's.

**Fix.** Large requests that may pay take a place in `budget/src/waiters.rs`. While anybody has one, an eighth of the memory is kept from large requests that have none.
Those with a place may use a share of it that grows with their wait, and the first may use it all. In the same trace the longest wait beside that flood was then 120 ms.
Beside stalled uploads of 32 MB it was up to 0.8 s at a load of 100, most of it for those uploads to fall behind.

**Considered and dropped.** A strict queue. One request for more than can be found would then hold up all others for 20 s, also the paid calls whose end would free its room.

**Wrong guesses.** The peak of memory was suspected first, since that had failed before: it stayed under 800 of 1,024 MiB. The first attempt kept a sixteenth, and left waits of 0.9 s.
The closed connections came back as small ones, which may use all the memory, and ate that sixteenth.

The next tester, a model, read that a full gateway would still hold up others for a request that could never fit. In the budget's test it did, for 15 s. Nothing is kept now while the last search found nobody to give way.

**Tests.** `room_that_is_made_goes_to_whoever_may_pay_and_has_waited_longest` finds no room in 20 s without the fix. `one_who_waits_for_more_than_can_be_found_holds_up_nobody` guards against the strict queue. The flood test is unchanged.

**Cost.** While a request that may pay waits for much memory, other large ones have an eighth less. At other times a large request reads one more atomic and the clock.

## Other failures by chance

`false_proofs_leave_room_for_paid_calls_from_their_own_address` failed in a whole run, and in 1 of 8 by itself, while other work held the load at 250 to 340 on 32 cores. Both times a paid call was refused as short of time for proofs,
which is right when 512 proofs wait and the oldest has waited 250 ms. It passed in ten runs at loads near 100. The test is unchanged, and so still needs a machine that is not starved.
Each flood test now counts as eight cores and not four, so fewer run at once.

In one of four whole runs, one test's cluster did not start, since a port that it had reserved was in use. Its reservation was intact. Other clusters and scripts ran on that machine, and whose the port was is unknown.

`a_follower_expires_nothing` failed once on a reset while it polled a node's date. A connection that is open while the node's clocks jump a year is past its time limit. That poll now tries again, and must still see the later year.
