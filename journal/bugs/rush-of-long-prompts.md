# A rush of long prompts stopped a gateway for good

Found by a model that tested the limits, with `rush-of-long-prompts-stops-gateway-for-good`. A gateway of one core served 97 prompts of 600 kB a second. Offered 600 for 12 s, it served 1, and a minute later still 3 of 100.
It evicted 33,610 uploads and refused none as `overloaded`. A real wallet's calls, which had never run, ended as `answer_lost`.

**Cause.** The gateway read every upload at once, and each asked for memory three or four times on its way. The memory filled with first parts. The search for room then evicted those that had waited longest, which were the nearest to being served, and new ones took their place.
With no paid call left on a link, an evicted stream was reset. The relay took that for a lost gateway, so callers uploaded again for 30 s.

**Fix.** A request over 64 KiB that may pay has a place among the [uploads](../../crates/gateway/src/load/uploads.rs) until it is priced.

- Room goes to the oldest first, and each is judged only against older ones. So the oldest always goes on, and the rest wait unread.
- New ones are refused while those that wait would take over 1.25 s, at the pace at which they have been leaving.
- No source takes more room than is still free, and one with under four waiting is not refused for the others' wait.
- Room follows what has arrived, and lapses for a caller who falls a second behind filling it in 8 s. Such a caller goes on, and can be evicted as before.
- A whole request is not evicted. An evicted stream always gets a 503.
- Relays pass on the length of a request over 256 KiB, so one of 600 kB takes that much and not 2 MiB.

[The design](../bounding-work.md#long-uploads) has what else was tried, and the figures.

**Tests.** `a_rush_of_long_requests_is_served_at_capacity_and_leaves_nothing_behind`, `a_burst_and_many_slow_callers_are_served_whole` and `a_source_that_floods_or_dawdles_gets_no_others_request_refused`, in virtual time.

**Cost.** Nothing for a request of up to 64 KiB. A longer one takes a lock and a walk over the uploads under way about five times. One relay's uploads can fill a third of the free memory, where they could fill all of it.
A gateway can now tell a client that sends over 256 KiB with no length from a wallet, which always gives one.
