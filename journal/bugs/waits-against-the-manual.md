# The waits of a call, measured against the manual

A model listed the waits of wallet, relay and gateway, and timed calls on a `dev` cluster with each kind of node killed and frozen. [The manual](../../docs/pay/apps.md#how-long-a-failure-takes) now has the limits and the sums.

| Found | Done |
|---|---|
| A 503 "after 12 s" took 17 to 19 s. The 12 s begin when the first spend has failed, and a try that has begun is finished | The manual says so |
| "Offered elsewhere for 30 s more" took 70 s with two frozen gateways, for the same reason | Likewise |
| A settled call is noticed up to a minute late, since look-ups back off | Likewise |
| The last of those pauses could carry the 11 minutes to 12 | It ends at the limit |
| A paid call outlasted a restart of its only relay, and a free one failed at once | It tries for 3 s. `a_free_call_outlasts_the_restart_of_its_only_relay` failed without that |
| A direct upload of 1 MB through a tunnel of 20 kB/s ended in `answer_lost` | See below |

## The free call's 3 s fetched a bad reply over and over

A tester, also a model, found that those 3 s took a broken or overlong reply for a restarting relay, and fetched it 8 to 14 times: `broken-free-reply-fetched-often`. A call now gets no further round once any reply has begun.
Within its round a relay still has two tries. `a_free_reply_that_is_too_large_is_fetched_for_one_round_only` counted 8 fetches without the fix.

## An upload in a tunnel

The tunnel took the upload at once, and had one queue for all its connections. The wallet's probe waited behind the upload, so after 30 s the connection counted as dead, and its spend then arrived with nobody to hear the answer.
A connection is now kept while the look-up cannot reach anyone either, for as long as the upload could take at 2 kB/s. `an_upload_that_holds_up_every_other_request_keeps_its_answer` failed without that.
The cost is that a large direct call on a line that is really dead fails up to two minutes later.

**A fair tunnel.** `tunnelled-upload-sent-twice`: a tunnel that shares its line fairly lets the look-up pass, and below 50 kB/s the spend was offered again beside the first. It was charged once, but the copies slowed each other down.
Treating every loopback address as a proxy would mend `ssh -L`, and make each large call to a frozen node on the same machine wait for 30 s or more. Asking the gateway whether the call is arriving would
also say yes for a connection that has died in mid-upload, and hold that call for 120 s.

So a loopback address gets a proxy's patience only while it answers on new connections, which a frozen node does not. The cost is up to 120 s for a large call whose gateway freezes behind a balancer on this machine.
A tunnel on another machine is still not known as one.
