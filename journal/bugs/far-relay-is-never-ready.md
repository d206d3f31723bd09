# A relay that was a second from its gateways never became ready

No script. Suspected by a model that saw a distant relay miss one fetch, and then run on real processes.

**How it showed.** Behind a round trip of 1.2 s, a relay logged "it did not answer in time" for every fetch, and was not ready after a minute. At 0.6 s it was.

**Cause.** Heads, prices, notices and tiles each had a fixed second.

**Fix.** No round of heads or documents waits for another, so a short limit gained nothing there, and they now have 5 s. New heads do wait for their tiles, and a frozen gateway must not hold those up for long.
So a tile has a second, and twice what the heads took on the same connection.

**Test.** `it_follows_a_gateway_whose_answers_take_over_a_second`, seen to fail without the fix.

**Cost.** A frozen gateway has up to five times as many of a relay's fetches open.
