# A running call's ticket was called barred, and then charged

Script: `barred-ticket-is-charged-later`. Found by a model that tested [the fix of look-ups](look-up-denies-call-that-ran.md).

**How it showed.** A long call started at its home as that region was cut off, and the home closed. After the cut had healed, look-ups and a replay said `not_spent` and `ticket_barred` until the call ended and was charged.

**Cause.** The spread shard's replicas knew from heartbeats that the call ran, and told a claim so, but not a look-up.

**Fix.** They tell both. A replica forgets a call's name once it learns its settlement, or a search of other epochs would call it running for 6 s more.

**Tests.** The script, and `a_lease_without_a_record_bars_a_refund_and_a_claim_but_only_until_it_ends`, which had asserted the old answer.

**Cost.** None. During the cut nobody outside can know, so H8 now says that only a cancel shuts a charge out.
