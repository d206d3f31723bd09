# A back-up answered the ping for a gateway that was cut off

Script: `free-call-hangs-behind-balancer`, found by a model that tested [the ping](slow-free-call-runs-twice.md).

**How it showed.** Behind the provisioned nginx, a free call whose gateway's packets were dropped had no answer in 70 s, beside two healthy gateways.

**Cause.** A frozen gateway's kernel accepts connections, but one that is cut off does not. After a second nginx took the ping to a back-up, and the wallet went on waiting. It would have taken nginx's own 504 for life as well.

**Fix.** Pings go to upstreams that hold one gateway each. `proxy_next_upstream off` would not do, since nginx goes straight to the back-ups for 10 s after a failure. The wallet takes a 504 as silence, and asks again
after 5 s, so that one lost packet ends no call. A 502 still counts as life: a gateway that refuses connections is either finishing its calls, or is gone and has left the call to a back-up.

**Tests.** `nginx_lets_no_other_gateway_answer_a_ping` and `a_free_call_gets_past_a_gateway_that_its_balancer_cannot_reach`. Both fail without the fix.

**Cost.** While a gateway is cut off, a free call in its sectors that takes over 25 s at a back-up is sent a second time.

A relayed ping is sealed, so a balancer still took it to a back-up, until [pings named their call](relayed-free-call-hangs-behind-balancer.md).
