# A failed job, or one that reported 3 units, cost the whole reserve

Scripts: `failed-job-costs-max-units`, `reported-units-cost-max`. Found by a tester of the meter's fixes, a model. Both came from the fix of [free-transcription](free-transcription.md).

**How it showed.** A job that failed inside its stream cost $1.20, where the finished job cost $0.006 and 0.3.0 had charged the base fee. So did a job that reported 3 units in events labelled `text/plain`, if they had one comment or `event:` line.

**Cause.** That fix charges the reserve for a reply that flows and ends well with no report, and both halves of the test were loose. Errors were known in one shape and forgotten at the next event, and any `*.completed` event, however early, counted as the end. A line that was not `data:` made mislabelled events pass for the caller's text, and their report was dropped.

**Fix.** The reserve is due only after a known last event, with no sign of failure anywhere, and never for a web page or a short text. There are two grades of sign. A plain error, which now includes an event's name and `object`, frees even a job whose request fixes its units, and lasts through closing events. A weaker one, such as `"status": "failed"`, only rules out the reserve, since it can be the true answer of a job that checks something. All fields of an event stream are recognised under any label, and a report amid other text is preferred to the reserve.

**Tests.** In the meter, `a_job_that_fails_in_its_stream_costs_no_units`, `only_a_reply_with_no_sign_of_failure_costs_its_reserve` and `a_report_counts_in_events_that_are_labelled_as_text`.

**Cost.** Where a backend reports nothing and the request fixes nothing, more jobs go for the base fee. `units_missing` counts them.

**What it left.** [Failures in unknown words](unknown-failure-costs-max-units.md), and [errors and work that its list of names mistook](work-after-error-is-free.md).
