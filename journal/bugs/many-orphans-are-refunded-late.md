# A dead gateway's many calls were refunded late

Found by a model that tested the limits, with `dead-gateways-many-calls-are-refunded-late`. A gateway died with 50,000 calls open, and the store nodes were 140 ms apart. Thousands had no refund after the promised 10 s.

**Cause.** A node had 4,096 sweeps under way at most. Each takes three round trips, and their places were filled only every 250 ms. Every seat walked the shards in the same order, so once the later seats' turn had come, all three swept the same calls.

**Fix.** A sweep lists what is due, and the next begins as soon as one ends, up to 8,192 at once. A seat takes the shards for which it is first, and only then the others, from the opposite end. An assertion now holds the limits to 60,000 calls at a round trip of 200 ms. On real processes, all 49,842 calls then had their refunds within 8 s.

**Test.** `a_dead_gateways_many_calls_are_refunded_in_time_by_distant_seats`.

**Cost.** None for a call. A node keeps 32 bytes for each call that waits for its sweep.
