# Holding JSON timed apps out, and a 502 had curl pay twice

Scripts: `held-json-times-app-out` and `retry-of-cut-json-pays-twice`, found by a model that tested the fixes for [slow JSON](slow-json-cut-pays-twice.md) and [unnumbered repeats](unnumbered-retry-pays-twice.md).

**How they showed.** An app with a limit of 10 s on silence asked for 4 MB of JSON over a line of 200 kB/s. It got no byte, and paid $1. And when the line broke during a JSON reply, `curl --retry` ran a job of $1 twice.

**Causes.** JSON of a declared length was held to its end, so that a cut could be a 502, and the app heard nothing meanwhile. That 502 was taken to end the matter, but only the vendors' SDKs heed `x-should-retry`.
So the hold lost answers, and did not even protect the clients that it was for.

**Fix.** A reply is held for 3 s and then flows. A cut after that is a reset, and its repeat is refused. This also goes for a reply that the gateway had whole, once 64 KiB of it have come, since an image
takes as long on a slow line. A shorter one only waits for its ticket, and JSON-RPC has to be whole before its ids can be put back. `Quietmeter-Answer: sized` had no other use, and is gone.

Every `answer_lost` to a client that does not number its tries now has the proxy expect a repeat, which gets the 410. That includes an answer that was lost before its head, and a call that may have run.

**Set aside.**

- A hold of 8 s would have satisfied both this script and `slow-json-cut-pays-twice`, which demands a 502 for a cut after 6 s. But httpx gives up after 5 s. That script now sees a reset and then a 410, and one charge.
- A 410 in place of the first 502 needs no memory, but 0.3.0 documents the 502.

**Tests.** `json_on_a_slow_line_flows_and_is_paid_for_once_if_it_is_cut` replaces the test that demanded the long hold. `a_client_that_repeats_after_a_502_does_not_pay_again` has a cut and a lost reply. Both fail without the fix.

**Cost.** A long reply that takes over 3 s has no `quietmeter-cost`, only its receipt. An app that means to repeat a lost call gets one 410 first. A client that retries even a 410, or after its own time limit, pays again.
