# An upload hung if its backend answered before it had read all of it

Scripts: `piped-upload-hangs` and `early-refusal-hangs-upload`. Found by a tester of clients and connectors, a model. 0.3.0 had both.

**How it showed.** A backend that converts as it reads never finished 1 MB in HTTP/2, or 16 MB in HTTP/1.1. An HTTP/2 backend's early 415 never reached the app.

**Cause.** The gateway read no reply until the request had left, except for an error in HTTP/1.1. Each end waited for the other for ten minutes.

**Fix.** While a request cannot be written, its reply is read and kept, and counted against the call. It is passed on once the request has left.
An error in HTTP/2 ends the sending, as in HTTP/1.1. A success [never does](early-answer-cuts-upload.md).

**Considered and dropped.** Passing the reply on while the request is still being sent would need no buffer. But a reply that ended first would settle the call and cut off an upload that was paid for.

**Tests.** `a_backend_may_answer_an_upload_as_it_reads_it` and `an_http2_backend_may_answer_an_upload_before_it_has_read_it`. Both hung without the fix.

**Cost.** Such a reply's first byte waits for the end of the upload. Other calls are as before.
