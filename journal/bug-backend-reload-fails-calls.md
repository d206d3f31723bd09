# A backend's reload failed calls that it never read

Script: `backend-reload-fails-calls`. Found by a tester of the gateway's fixes, a model. It came from the fix of [spend-sent-twice](bug-spend-sent-twice.md).

**How it showed.** nginx, 100 ms away, was reloaded each second. Calls that were on their way when it closed its idle connections got a final 502 and paid the base fee. 0.3.0 had sent them again.

**Cause.** 0.3.0's proof that a request was never read, a reset after a close, was false, and was removed with nothing in its place.

**Fix.** There is a true proof. Every TCP segment acknowledges all that its sender has received, and so does the one that closes. If some of the request is unacknowledged after an orderly close, the backend closed before it had the request.
The gateway asks the kernel for that count (`SIOCOUTQ`), waits for the reset that the late bytes draw, and asks again. Only then does it send the request again. A 408 before the close counts as a close.

Each condition shuts out one way to run a call twice.

| Condition | Without it |
|---|---|
| Bytes are unacknowledged | A backend reads, works, closes and aborts: `spend-sent-twice` |
| The close was orderly | A reset can overtake a delayed acknowledgement. And after a damaged TLS record, the gateway's own alert is what is unacknowledged: `bad-tls-record-runs-again` |
| The reset has come, and they still are | A server that has closed only its sending side can still read and run the request, as Node.js does after `socket.end()` |

HTTP/2 needed nothing: a stream above a `GOAWAY`'s last was sent again already.

**What cannot be told.** A close with the request unread in the server's socket sends only a reset, and so does an abort after the work. That window is the time that a server takes to read, and no longer a round trip.
A server that closes its side, drains and discards, as Apache does, acknowledges the request. Both calls still get a final 502.
The proof would be fooled by a server that closes its side, runs a later request, and aborts before its kernel has acknowledged it.

**Tests.** `a_request_that_crosses_a_close_is_missed`, seen to fail without the fix, and `a_request_that_is_read_after_half_a_close_is_not_missed`, seen to fail without the wait for the reset.

**Cost.** The first `unsafe` block outside `curve`, since neither rustix nor socket2 has this call. A request is again kept in memory until its reply begins, for up to 1 s. Other systems than Linux get no proof.
