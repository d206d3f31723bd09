# A back-up answered the ping for a gateway that was cut off

Script: `free-call-hangs-behind-balancer`, found by a model that tested [the ping](bug-slow-free-call-runs-twice.md).

**How it showed.** Behind the provisioned nginx, a free call whose gateway's packets were dropped had no answer in 70 s, beside two healthy gateways.

**Cause.** A frozen gateway's kernel accepts connections, but one that is cut off does not. After a second nginx took the ping to a back-up, and the wallet went on waiting. It would have taken nginx's own 504 for life as well.

**Fix.** Pings go to upstreams that hold one gateway each. `proxy_next_upstream off` would not do, since nginx goes straight to the back-ups for 10 s after a failure. The wallet takes a 504 as silence, and asks again
after 5 s, so that one lost packet ends no call. A 502 still counts as life: a gateway that refuses connections is either finishing its calls, or is gone and has left the call to a back-up.

**Tests.** `nginx_lets_no_other_gateway_answer_a_ping` and `a_free_call_gets_past_a_gateway_that_its_balancer_cannot_reach`. Both fail without the fix.

**Cost.** While a gateway is cut off, a free call in its sectors that takes over 25 s at a back-up is sent a second time.

## Through a relay

**Still open.** `relayed-free-call-hangs-behind-balancer`: a relayed ping is sealed, so a balancer behind the relay cannot tell it from a call, and takes it to a back-up. Giving sealed requests no back-up would fail paid calls
whenever a gateway is down, and marking pings would tell the relay who has a slow free call. The ping would have to name its call, and the gateway say whether it has that.

**Still open.** `frozen-gateway-holds-free-calls`: a relayed free request that meets a gateway which has just frozen takes over 20 s. To answer within 13 s the wallet would have to ping after a second or two
and give up after 10 s of silence. Most free calls on a slow line would then send a ping, and a gateway that pauses for 10 s would have its slow free calls run twice. That was not built.
