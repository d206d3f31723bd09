# `reopen` called shards shut that it had reopened

**Found by** a whole run of the tests on a saturated disk. `reopen --accept-loss` ended with "300 shards are still shut: shard 8 has changed since it was inspected".

**Cause.** The ledger answers a reopening only once the keepers have it, and says "unavailable" if that takes too long. The client then sends it again. By then the first has changed the shard's view, so the second was refused.
That this is what happened in that run is inferred from its message. Nothing was lost, and a second `reopen` would have found nothing to do.

**Fix.** A refused reopening whose lost seats have been seated anew since its view is answered as made. That is decided by the node that answers, and not in the replicated state, where old and new nodes would disagree about an entry.
A move of a seat was safe to repeat already.

**Test.** `a_reopening_that_is_sent_again_is_answered_as_made`.
