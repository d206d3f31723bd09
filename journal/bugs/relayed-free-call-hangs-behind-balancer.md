# A ping did not say which call it was about

Scripts: `relayed-free-call-hangs-behind-balancer` and `frozen-gateway-holds-free-calls`, both found by models that tested [earlier fixes](free-call-hangs-behind-balancer.md).
A third case had no script: a paid answer whose ticket came in its head, at a gateway that froze behind a balancer.

**How it showed.** A relayed free call waited 11 minutes for a gateway that was cut off behind nginx, and over 20 s for one that had just frozen. The paid answer waited 11 minutes too.

**Cause.** A ping was answered by whichever gateway got it. Relays and balancers take it past a failed gateway, which is their job, and the wallet took the answer for a sign of life from the one that had its call.
For the same reason a paid answer could not use pings at all: silence from the wrong gateway would have ended it.

**Fix.** A ping names its call, and the gateway says whether it has that. It lists free calls by a random name that the wallet sends, and answers that were settled ahead by their nullifier. No other call touches the list.
The two kinds act on different evidence, since only one can be repeated.

- A free call that no ping finds is sent once more, beside the first try, as an overdue spend is. Wrong routing can thus cost a second run, and never the answer. Up to 16 pings are tried first,
  since each meets a random gateway while a sector's own is down.
- A begun answer ends only if its sector's gateway is silent and the gateways of all other sectors say no, or are silent too. A balancer may have taken the call to a back-up.

**Set aside.** Ending an answer on a plain no: a gateway that is being stopped finishes its answers while others get its pings. Heartbeats inside the body: a proxy that buffers would hold them back, and the wallet would drop
a healthy answer. Learning the gateway with one ping as the answer begins: that costs every such call a request, and misses a freeze that comes first.

**Tests.** `a_relayed_free_call_is_sent_again_when_another_gateway_answers_its_pings`, `a_slow_free_call_that_no_ping_finds_is_sent_twice_and_keeps_its_first_answer` and
`an_answer_that_was_paid_first_ends_when_its_gateway_freezes_behind_a_balancer` failed without the fix. `a_quiet_answer_at_a_back_up_is_kept_though_its_sectors_gateway_is_silent` guards the honest neighbour.
`a_slow_free_call_is_sent_once` used to hold its call in front of the gateway, which now rightly counts as lost. It has a slow backend instead, and covers a relayed wallet too.

**Cost.** A free call has one more header. Behind a balancer that ignores sectors, a free call of over 5 s may run twice. A quiet answer sends a ping every 10 s, and 64 once if its gateway is silent.
The search cannot reach a gateway that has no sector, as in a region of over 64.

**Still open.** `relayed-answer-hangs-behind-balancer`: with both a relay and a balancer, a begun answer whose gateway is cut off still waits 11 minutes. Its pings get a no from a back-up, exactly as when that gateway is being stopped and will finish the answer.
The same holds if only the answer's own connection has died unseen, as a proxy's circuit can.
