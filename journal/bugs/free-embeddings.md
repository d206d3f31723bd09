# An answer in an unexpected shape was nearly free

Scripts: `free-embeddings`, `unknown-answer-key-is-free`, `usage-ignored`, `estimate-skips-tools`, `estimate-skips-other-case`. Found by the first independent check of 0.3.0 and a reading of the code, all by models.

**How it showed.** Embeddings as raw bytes, a bare list or `{"embedding": ...}` cost the base fee. Counts after `[DONE]` or in JSON lines were passed over. Without counts, text in a tool's description or under `Content` was free.

**Cause.** The meter knew a list of successes and took all else for failure, and knew three keys for text.

**Fix.** The list is now of failures: an error, an empty reply, a web page, or an object with only the members of a notice. Any other 200 costs the estimate. A stream that ends without counts is read for half a second more, and JSON lines are metered line by line. The estimate of a finished answer counts tools, their calls, `suffix`, formats and text documents.

**Tests.** In the meter, `an_answer_in_an_unknown_shape_costs_the_estimate`, `usage_counts_after_the_last_event_and_in_json_lines` and `a_finished_answer_without_usage_pays_for_text_wherever_it_stands`. In the gateway, `counts_that_come_after_the_last_event_are_waited_for`.

**Cost.** The last event of a stream without counts waits for the end of its reply, for at most half a second. The list of failures was too short at first: see [busy-notice-charged-for-prompt](busy-notice-charged-for-prompt.md).

**Why two estimates.** Not every backend reads a schema or a deferred tool, so counting those in a broken stream could charge more than the finished call. The bytes that size a reserve are counted as before, since wallets of 0.3.0 must reach the same quote.
