# Gemini's stored context outran its reserve

`geminis-cached-content-outruns-reserve` was found by a tester of 0.5.0, which was a model.

**How it showed.** A call named 800,000 stored tokens as `extra_body.google.cached_content`. It reserved only for its bytes, so work of $0.40 cost a cent.

**Cause.** The check of features knew that servers read `extra_body` as a request's own fields, and the survey of its content did not. Neither looked inside `google`.

**Fix.** Both go through one list of a request's wrapped objects. Stored content or an attachment in one reserves the model's context. Its text adds nothing to an estimate, since not every backend reads it.

**Tests.** The script, and `stored_content_reserves_the_context_inside_a_wrapper_too`.

316 recorded exchanges with vendors were replayed through 0.5.0 and through this change, with the others to the meter. Statuses, forwarded requests and charges were the same.

**Cost.** A wrapper is parsed twice.
