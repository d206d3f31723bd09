# A job with no report was judged by its words

**Symptom.** A result with the word "error" was free. A failed job cost its reserve if its log ended in `[ERROR] …` or had a control byte. An open bracket hid a later report.

**Cause.** The meter guessed a reply's framing from its bytes, and its outcome from lists of words.

**Fix.** [Both are declared](../declared-billing.md#then-the-words-went-too): the framing by `Content-Type`, and the outcome by the route.

**Tests.** `no_word_in_a_result_makes_a_job_free`, `no_reply_costs_its_reserve_unless_its_route_declares_that` and their neighbours.
