# A stream of single letters was cut within its cap

**Symptom.** An answer of 200 tokens under a cap of 500 ended after 578 letters, and cost the whole cap.

**Cause.** Each event counted as a token.

**Fix.** [The cut goes by the text](../named-counts.md#events).

**Tests.** `a_stream_within_its_cap_is_whole_however_small_its_events`.
