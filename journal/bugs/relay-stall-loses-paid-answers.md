# A stall between relay and gateway lost paid answers

Script: `relay-stall-loses-paid-answers`. Found by a model that tested the core. 0.3.0 has it too.

**How it showed.** The line stalled for 3 s just after the backend had begun some calls. Nine of twelve ran to their end, were charged in full, and ended in a 502.

**Cause.** The relay gave up a call after 2 s of silence unless a ping that was sent after it had been answered. No pong is not the same as never heard: pings are half a second apart,
and the pong itself may be what is stalled. The wallet's second offer then got `in_progress`, and the answer had nowhere to go.

**Fix.** The relay gives no call up while its connection lasts, which is 20 s of silence. The wallet already does the right thing after 10 s: it asks the store, and offers the spend again
beside the first offer. Two things that the giving up had also done are now done directly. A silent link frees its callers' turns, or a frozen gateway would keep them from the others.
And after 2 s it takes no new calls, so a relay that is cut off still refuses quickly.

**Considered and dropped.** An acknowledgement of each call only narrows the window, since it can be stalled too. The relay cannot try a second gateway itself, for it cannot read which reply is the answer.

**Test.** `a_frozen_gateway_loses_new_calls_and_keeps_all_that_it_may_have_begun` replaces a test that demanded the refusal. The script failed before the fix.
That test left out what becomes of a call that is sent into a freeze, so `calls_that_meet_a_gateway_as_it_freezes_end_with_its_connection_and_are_not_repeated` was added. Both fail if the relay gives calls up once their link is silent.

**Cost.** A call that is sent to a gateway in the first second of its freeze takes 10 s more, where it took 2.
