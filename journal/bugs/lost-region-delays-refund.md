# When a region lost power, refunds took over 10 s

Found by a model that tested the core.

**Cause.** The region's store node is covered after 4 to 6 s, just before the leases of its gateway's calls end. The cover copied their claims to the
third replica with a whole new lease, and with one seat gone that replica is in every majority.

**Fix.** A cover's copy gets two heartbeats' time, or what is left of the lease if the call [has been named](one-cut-link-makes-calls-free.md) there.
The first idea was to send the rest of the source's lease with each record. That needs a new message, and gains nothing: a recovery must also ask
a replica that granted the claim, which has the true lease.

**Test.** `a_cover_does_not_keep_an_orphan_from_its_refund`. On real processes the last refusal came 6.4 s after the power went.

**Cost.** None.
