# A reset after half a close ran a call twice

Script: `reset-after-half-close-runs-twice`. Found by a tester of the gateway's fixes, a model. It came from the fix of [backend-reload-fails-calls](backend-reload-fails-calls.md).

**How it showed.** A backend 10 ms away closed its own side of idle connections, still ran a request that crossed that close, and then reset the connection. 29 of 240 calls ran twice on one spend.

**Cause.** An orderly close, a reset and bytes that were still unacknowledged were taken for proof that a request was never read. But the reset overtakes a delayed acknowledgement after half a close too.

**Fix.** That resend is gone. In HTTP/1.1 a request goes again only if the connection failed before all of it was written.

**Why no narrower rule.** A server that had closed wholly and one that closed half, read and aborted leave the gateway's socket in the same state. Their resets differ in an acknowledgement number, which the kernel does not pass on. Timing is no proof either, since a read can take microseconds.

**Test.** `a_request_that_is_read_after_half_a_close_is_not_missed`, whose backend now resets once it has read. It was seen to fail without the fix.

**Cost.** A call that crosses a backend's reload again gets a final 502 and pays the base fee. That is the lesser harm.
