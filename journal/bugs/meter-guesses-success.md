# The meter guessed whether a reply was a success

The manual admitted it, and a model wrote `meter-guesses-success-wrongly`.

**How it showed.** `{"capital": "Paris"}` from a model was delivered for the base fee. A job's log that ended in "error: no memory" cost `max_units`, though its route said `unreported_stream = "base-fee"`.

**Cause.** A reply that could be either was delivered as a success and billed as a failure. Any long text was taken for a finished job. And failure was sought as a part of any word, so `error_rate` or "a busy day" made a job free.

**Fix.** Short JSON that is neither an answer in a known place nor a notice is withheld, so its bill and its delivery agree. Text with no report costs what the route declares.

**Tests.** `a_reply_in_no_known_shape_is_either_charged_or_withheld` and `a_log_with_no_report_costs_what_its_route_declares`.

**What failed.** The first version had no list of failures for models. All that was no known answer was withheld, and a stream's unknown events waited for an answer or a count to vouch for them.
Nine tests failed, most for something that 0.4.0 does: embeddings as raw bytes, streams of bare text, a notice's words reaching the app, and no byte of a stream being lost.

The second had names and states equal one on a closed list. A tester, a model, found five common failures that then cost `max_units`, such as `execution_error` (`failure-in-two-words-costs-full-price`).
That moved the error from the provider to the caller, so it was undone, and `no_word_in_a_result_makes_a_job_free` is expected to fail.

**The rest, for models.** Short text, and a stream of one or two short events in no known shape, were still delivered for the base fee. Only those events now wait, and whatever comes next frees them, so other streams are as before.
If nothing comes, the app gets an error. `nor_is_a_stream_of_one_event_in_no_known_shape_given_away` shows it. The cost is that a notice in plain text no longer reaches the app, which gets a 502.
The property test that no byte is lost now excepts just that case.

**The rest, for jobs.** No reading tells the result "trial and error" from the failure "CUDA error". So a route can declare its `success`, and no other word then counts (`where_success_is_declared_no_other_word_counts`).

**Still open.** A route with `reserve` and no `success` still goes by words, as 0.4.0 promised. Dropping them would charge failures `max_units`, and demanding the setting would refuse that release's price files.
