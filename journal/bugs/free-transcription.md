# A job whose units were not reported cost the base fee

Scripts: `free-transcription`, `units-left-out`, `invalid-report-is-free`, `list-is-one-unit`, `streamed-estimate-not-marked`. Found by the first independent check of 0.3.0, a reading of the code and testing of the clients, all by models.

**How it showed.** A caller who picked a model that reports tokens, or left out the field that fixes the units, got the whole job for the base fee. `"seconds": [600]` paid for one second. A guess was not marked as one if its reply came in two pieces.

**Cause.** No report was read as no work, and the reply had begun to leave before that was known.

**Fix.** Such an answer is withheld with 502. One JSON document, or a reply whose length rules out a trailer, waits for its report for up to 16 MiB, which also lets the head say that a charge is a guess. A reply that has to flow costs its reserve if it ends well without a report, and an event stream gets the comment that marks a guess. An answer that reports more than a list of numbers fixes is withheld too.

**Tests.** In the gateway, `an_answer_that_cannot_be_paid_for_is_withheld`, `a_finished_reply_that_has_passed_unreported_costs_its_reserve` and `units_that_were_not_reported_are_marked_as_an_estimate`.

**Cost.** JSON on these routes reaches a wallet only once it is whole. Older tests that expected the free answer now expect the refusal.

**What was set aside.** Charging the reserve every time would bill five seconds of speech as an hour. Refusing a request without the field would break backends that report in a header, and refusing `[600]` would break a list of one id.

**What is left.** An event stream with neither a report nor a sign of its end still costs the base fee, since a backend that died behind a proxy looks the same. [No rule can mend that](unknown-failure-costs-max-units.md). A guess on a chunked reply [was marked later](chunked-estimate-not-marked.md).
