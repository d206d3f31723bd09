# The default cap ended Codex sessions

**Symptom.** OpenAI refused each compaction, and other answers ended at 4,096 tokens.

**Cause.** Every request with no cap got that one.

**Fix.** [It gets what its reserve buys](../unchanged-requests.md#the-cap).

**Tests.** `no_cap_of_the_gateways_stops_a_compaction` and `a_call_with_no_cap_gets_the_one_that_its_reserve_buys`.
