# A cut of 3.5 s cost a gateway its running calls' charges

Found by a model that tested the core. The documents promised about 5 s.

**Cause.** Three waits came out of a lease of 6 s, besides the cut itself:

| Wait | Was | Is |
|---|---|---|
| Age of the last heartbeat when the cut begins | Up to 2.1 s | Up to 1.04 s |
| From the end of the cut to the next dial | Up to 1 s, which is TCP's own retry | Up to 0.25 s |
| From the new link to the next heartbeat | Up to 1.45 s | None |

**Fix.** A gateway names its running calls as soon as a link is back. For 4 s after a link is lost, an unanswered dial is joined by another every 250 ms.
Heartbeats come every 625 ms, and the lease is 6.5 s. The first change alone leaves a worst case of under 3 s on paper, so all were needed.
The sweep's turns are 500 ms apart in place of 600, which keeps an orphan's refund within 10 s. A compile-time assertion ties the lease to the 5 s.

A later seed showed that a call's age must count from its claim and not from its win. A slow claim's first lease is already partly spent.

**Tests.** The simulator's `ShortCut` takes a gateway off for up to 5 s and allows no robbed call. `a_gateway_names_its_calls_as_soon_as_a_link_is_back`
failed before the fix. `a_path_that_heals_is_found_at_once` covers the dials. On real processes 80 to 230 ms apart, 0 of 54 calls were free, against 11% before.

**Cost.** Twice as many heartbeats. An orphan waits 0.5 s longer. A far node may see up to four handshakes after a lost link, of which one is kept.
