# An early success cut its upload off, and was charged in full

Script: `early-answer-cuts-upload`. Found by a tester of calls, a model. In HTTP/2 it came from the fix of [piped-upload-hangs](piped-upload-hangs.md).

**How it showed.** An HTTP/2 backend answered 303 at once, or 202 for a job that waited 12 s for a worker. It got a small part of 20 MB, and the caller got the success and paid the whole price.

**Cause.** The sending ended at any status from 300, though a 303 is charged as a success. HTTP/1.1 already had that mistake. And it ended after any whole reply once nothing had been taken for 10 s.

**Fix.** One rule serves both versions: only a reply that cannot be charged as a success ends the sending. After any other, the backend has its usual 600 s to read on, and the call fails for the base fee if it does not.

**Tests.** `an_http2_backend_may_answer_an_upload_before_it_has_read_it` gained both cases, and `a_backend_that_points_to_the_result_at_once_still_gets_the_whole_body` is for HTTP/1.1. The script failed before the fix, and both tests fail when a 303 is again allowed to end the sending. The 202 case was not run without its part of the fix.

**Cost.** A backend that answers with a success, and then neither reads nor closes, holds its call for ten minutes.
