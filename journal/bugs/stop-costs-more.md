# A stopped or broken call cost more than the finished one, or far less than its work

Scripts: `stop-costs-more`, `broken-stream-costs-reserve`, `stop-forfeits-cache`, `estimate-above-real-usage`, `stop-in-tool-call-underpays`. Found by the first independent check of 0.3.0, a reading of the code and testing of the connectors and clients, all by models.

**How it showed.** Under `full-price`, one token and a stop cost 1,400 times the finished answer. A stop on vLLM's messages API lost the cache's discount. A broken stream with a Russian or padded prompt cost more than a whole one. A stop during a tool call paid for the words before it.

**Cause.** `full-price` replaced every estimate. Any usage in Anthropic's shape was taken to tell of the cache. Five bytes to a token holds only for English. And a count that stands still was taken for a model that does.

**Fix.** `full-price` is only for an answer that ran to its end. Usage tells of the cache only if it has a count of it. Text is weighed by script, and padding counts for little. With tools on offer, a stop waits for the next output, whose count covers the silence.

**Tests.** In the meter, `the_full_price_is_only_for_an_answer_that_ended_well`, `a_stop_waits_for_the_cache_counts_that_the_first_event_lacks`, `the_estimate_stays_below_what_tokenizers_make_of_padding_and_of_other_scripts` and `a_stop_waits_for_the_next_count_if_a_tool_call_may_be_held_back`.

**Cost.** A quote makes one more pass over the prompt's text. With both `full-price` and `on_hang_up = "cancel"`, a caller who leaves pays the estimate. The weights rest on two tokenizers' counts, and are no proof for every text.

**What failed.** The first weights took every repeated space for padding. Text with double spaces then fell under 80% of its work, and the lab's
`failures_stalls_and_slow_readers_are_billed_as_documented` failed. Padding now begins after a run of eight.

**What was set aside.** Treating tools as hidden work would have read every agent's stopped call to its end, at the caller's cost.
