# Lists of names mistook work for errors, and errors for work

Scripts: `work-after-error-is-free`, `failed-job-costs-full-price`, `notice-costs-the-prompt`. Found by a tester of the clients, a model. The first came from the fix of [failed-job-costs-max-units](failed-job-costs-max-units.md), and the last from that of [free-embeddings](free-embeddings.md).

**How it showed.** One `event: error` made 99 later pages free, if they were plain text or stood in `message`. A job that ended in `event: error` cost its full price if that event had a member such as `retryable`, and so did `{"detail": "busy"}` in place of images. A model's `{"errcode": 45009, "errmsg": "..."}` cost the whole prompt.

**Cause.** One list of an error's member names decided all three, and the meter did not know where an event ends.

**Fix.** Amounts decide where names did. The walker reports blank lines, so a trace of many lines is one event. After an error, a third event or a long one is work, whatever it holds. An event that calls itself an error is one, whatever else it has, unless over 1 KiB of text or lists came before: then it may be about the last page, which a caller can spoil.
Images and speech know a notice. For a model, the list is turned round: short JSON in no API's shape is a notice unless it shows an answer, and a stream of such events is an answer from its third.

**Tests.** In the meter, `an_error_in_one_part_does_not_make_the_rest_of_the_work_free`, `a_notice_in_place_of_images_or_speech_costs_the_base_fee`, and new cases of `a_job_that_fails_in_its_stream_costs_no_units` and `a_models_notice_costs_the_base_fee_in_any_shape`. All were seen to fail without the fix.

**Cost.** A model's true answer of up to 1 KiB, with no counts and under an unknown name, goes for the base fee, as in 0.3.0. A job that logs over 1 KiB and then fails with unusual members still costs its price.

## What that fix got wrong

Scripts: `long-pages-before-error-are-free`, `failed-job-with-long-reason-is-charged` and `answer-before-done-is-free`, found by the next tester. Seven pages of 24 kB and one failed page
were free. A failure with a reason of 140 bytes, or with three heartbeats after it, cost its full price. A last event with 9 kB under `result` was taken for a remark.

**Cause.** The amounts were not real. The walker cuts each value to 128 bytes, so that was the most that any text counted for, and a number of events stood in for the rest.

**Fix.** The walker says how much it cut, and one amount, 1 KiB, now decides all three. Heartbeats and events that repeat the failure count for nothing.
New cases in three tests of `failures.rs` were seen to fail without it. Work of under 1 KiB that follows an error, with none but an error's names, is free.

## What the real amounts got wrong

Script: `long-error-bills-failed-job`, found by the next tester of the clients. A job that did nothing cost its full price if its error had a trace of over 1 KiB, or if its first event repeated a prompt as long, and it then ended with a `job.failed` that named its model.

**Cause.** With true lengths, any text passed for work, so the last event was taken to be about one part of the job.

**Fix.** A failure's own text is no work, and nor is what stands under four names for the request. The meter keeps no request once it has been sent, so it goes by the names.
`neither_an_errors_text_nor_a_repeated_request_is_work` was seen to fail without it. A request that is repeated under another name still counts as work.

That caused `written-prompts-are-free`, found by the next tester: a job whose 99 results each stood under `prompt` was free if its last one failed. Now only the first such text is discounted, and exact repeats of it. The script still failed, since its 99 results were all the same, so nothing under `output`, `result` or `results` is discounted either.
The new case of that test was seen to fail before. A job whose only result stands under one of those names, and which then fails, is free.

That in turn caused `failed-job-pays-for-its-prompt`, found by a tester of clients and connectors, a model. One hash covered all that an event showed of the request, so a seed that the backend filled in made the whole prompt work, and a failed job cost $0.50.
`meter/src/echo.rs` now remembers up to 128 such values one by one. The first request is no work, and a value that is added later counts once. Discounting each new name too was dropped: a list that grows by one result in each event would be free.
The test is `a_request_that_the_backend_fills_in_is_still_no_work`, which fails without the fix. It costs a job that shows its request at most 3 KiB.
The next tester found `failed-job-pays-for-its-list`: a list of 60 texts used up an event's places, so a default beside it made the rest work. A list's items past the tenth now count as one value.
