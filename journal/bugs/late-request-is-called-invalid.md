# A request that arrived too slowly was called invalid

The recorder, which a model ran, saw it once in a storm: a direct wallet's valid chat got 400 `invalid_request`, "it took too long", which nothing retries.

**Cause.** Every fault in reading a request but its size had that code, though a stalled line or a paused gateway causes a time-out too.

**Fix.** A time-out gets 503 `overloaded`. Nothing has been claimed by then. A new code with status 408 lost, since released wallets could not read it.

**Test.** `input_past_a_limit_or_beyond_reading_is_refused_with_its_cause`, which expected the 400.

**Cost.** An upload that can never arrive in 120 s now ends in an error that apps retry. A relay's own refusal is still a 400, but wallets retry any that is not sealed.
