# A request that had run was sent again, or the app was told to send it again

Scripts: `spend-sent-twice`, `bad-tls-record-runs-again` and `retry-advised-after-run`. The first two were found by the first independent check of 0.3.0, and the third by
a reading of the code. All testers were models.

**How it showed.** A backend that did the work and then closed with a reset ran one spend twice. One damaged TLS record ran it on every server of a pool. After a plain close the
502 said `x-should-retry: true`, so an SDK ran one job three times.

**Cause.** No evidence was read as "it did not happen". A reset after a close was taken to prove that the request had come too late, but a backend can send one, and the gateway's own TLS alert draws one.

**Fix.** A request moves on only if its writing failed, or HTTP/2 says that it was not looked at. A retry is advised only if no backend had it, on model routes too, since a repeat is a second payment.

A request that really crosses the close of an idle connection is now lost. To make that rare, the gateway peeks at a kept socket in the kernel before it uses it. It used to trust the runtime, which hears of a close late on a busy thread.

**Considered and dropped.** Bytes that are still unacknowledged after the peer's close looked like a real proof. Reading that count needs `unsafe`, and a TLS alert adds to it. It was [tried later](backend-reload-fails-calls.md), and turned out to be no proof.

**Tests.** `a_request_that_was_written_whole_is_neither_sent_nor_advised_again`. Two tests in `pools.rs` pinned the wrong advice, and now require `false`. The unit test of a missed request now uses one that is cut while it is written.

**Cost.** One system call for each call on a kept connection. A call that crosses a close gets a final 502 and pays the base fee, where it used to be served. That takes a backend that restarts, or closes idle connections within 1.5 s.
