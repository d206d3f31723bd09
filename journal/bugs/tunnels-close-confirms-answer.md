# A tunnel's close confirmed an answer that it had not delivered

**Found by** a tester (a model), with `tunnels-close-confirms-undelivered-answer`.

**How it showed.** A wallet's line to its SOCKS proxy fell silent. The proxy took the answer from the gateway, and closed 2 s later. The answer was never parked, and a restart lost it.

**Cause.** An orderly close counted as the caller's word if the request had `Connection: te`, which an HTTP proxy drops. A tunnel passes it on. A relay took any orderly close in HTTP/1.1 for that word too.

**Fix.** Only another request confirms, at both. A wallet's connection in HTTP/1.1 serves one call, so the wallet now ends it with `HEAD deployment`. That is the same from everyone, and a gateway or relay of 0.5.0 takes it too.
My first version sent it in the background, and `likeness` failed: a command often ended first, which told it from a proxy. It is now written before the app gets the reply's end.

**Test.** `an_answer_is_parked_if_its_connection_only_closes_as_a_tunnels_does`, `in_http1_only_another_request_confirms_a_reply_and_a_close_does_not`, and `a_direct_wallet_confirms_its_answers_so_that_none_is_parked`.

**Cost.** One short request after each direct call. Every answer of a direct wallet of 0.5.0 is now parked, and so is that of any client which closes its HTTP/1.1 connection to a relay after one call.
