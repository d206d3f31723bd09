# A claim that met a move waited half a second, and could then be barred by its own copy

`nodes_are_added_drained_and_replaced_unasked` failed in about one run of 40 on a busy machine, on 0.4.0 too, mostly with 54 to 58 refusals.

**Cause.** Two replicas granted a claim within 20 ms, in different views, so they had to be asked again. The gateway first waited 500 ms for the third seat, whose node had just left the shard.
Meanwhile the newcomer copied the claim, which pins it. Once one of the two had died, the claim could neither win nor be withdrawn, and its caller heard `in_progress` for a whole lease.
With no death, the call only waited that half second.

**Fix.** With a majority's grants in hand, the gateway asks again after 25 ms, whoever else is silent. No rule of safety changes.

**Wrong guesses.**

1. We read 55 refusals as six lanes for a second, and looked for a stale map or a slow redial. Printing each refusal showed one lane for six seconds.
2. We had the test wait until the map gave the newcomers their votes. It still failed.
3. We blamed the test for killing a node before the newcomer was ready, landed a wait for that, and wrote this file without rerunning it. It failed in the next 30 runs, and a tester called the new test weaker. The wait is gone again.

What found it was a build that printed every answer to a refused claim, with its view and its time. Two runs of 150 showed the same gap, from 19 ms to 520.

**Test.** `grants_in_two_views_are_asked_for_again_without_waiting_for_a_silent_seat`, whose claim took 521 ms before the fix.

**Cost.** A few more questions while views differ.

**The rest.** A claim could still be copied in those 25 ms. A rejoin pinned whatever it copied, while a cover left a grant that met no other claim as a grant. Only a meeting of two claims needs the pin,
so both now have the cover's rule, and no attempt is barred by its own copy. Both models have it. Their quick searches hold, and so do the five thorough ones that were run again, in up to 33 million states.
Those with a horizon and a restart of any kind, with two old disks of five, and the thorough ones of benching were not. `so_can_one_that_a_rejoin_has_copied_though_another_replica_then_dies` is its test.

**Left.** In two runs of 90, at a load of 140 and a low priority, a claim found no majority for 3 s after a node died just as a newcomer had caught up. That is not traced.

The same wait refused the claim in `no_claim_at_a_home_is_refused_while_nodes_restart_in_turn`: its trace has grants in views 359 and 363, and then nothing for 400 ms. That test now passes.
