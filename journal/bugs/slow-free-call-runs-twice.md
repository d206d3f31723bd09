# A slow free call ran twice, and a frozen gateway behind a balancer hung one

Script: `slow-free-call-runs-twice`. It was the stated cost of [an earlier fix](reply-without-ticket-dropped.md), whose model reported it. The hang was a tester's lead, also a model's.

**How it showed.** A free `GET` that took 15 s reached the backend twice. And with a balancer as the only URL, one that met a frozen gateway waited for the balancer's 11 minutes.

**Cause.** The wallet could not tell a long poll from a frozen gateway, so after 10 s it asked a second hop, if there was one. Its usual probe is no help behind a balancer, where any gateway may answer it.

**Fix.** The wallet asks the very gateway that has the call. A free call names a random sector, as a sealed one always did, and the provisioned nginx routes by it. Every 10 s the wallet sends
`GET /quietmeter/v1/ping` in that sector, sealed if it uses a relay. While those are answered it waits. After 20 s of silence it gives the call up, and tries the opposite sector, at the same address if it has no other.

**Set aside.** A `102 Processing` from the gateway would need no routing, but balancers cannot be relied on to pass it. Asking the store would let unpaid calls write to it.

**Left as it was.** A paid answer whose ticket came in its head does not use the ping. After a detour or a failed connection, its gateway is not that of its sector, and a ping to the wrong one could end a
paid answer that is only quiet. It waited for the balancer's limit until [pings named their call](relayed-free-call-hangs-behind-balancer.md).

**Tests.** `a_slow_free_call_is_sent_once` and `a_free_call_gets_past_a_gateway_that_is_frozen_behind_a_balancer` failed before the fix.

**Cost.** A frozen gateway delays a free call by 30 s in place of 10. There is one new route, and a gateway of 0.3.0 answers it with a 404, which does as well. A balancer that does not route by the header still hides a frozen gateway.
A free call is still sent again when its connection breaks, as HTTP allows for a `GET`.

The comparison of two wallets' requests rightly flagged the new header. It now treats it as a field that is drawn afresh, takes 48 samples of it, and must catch a wallet that favours one sector.
