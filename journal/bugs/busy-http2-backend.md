# A busy backend or a slow caller was cut off long before the stated limit

Scripts: `busy-http2-backend`, `busy-backend-long-upload` and `slow-direct-reader-cut-off`. Found by the first independent check of 0.3.0, by testing of the connectors and by a reading of the code, all by models.

**How it showed.** An HTTP/2 backend that answered no ping while it worked lost its call after 70 s, and one that left a large body unread after 60 s, where the manual says 600.
A direct caller that read steadily at 16 KB/s was taken to have left.

**Cause.** Backends were held to the limits for callers. And the kernel takes megabytes of a reply, and says that there is room again only when a large part has left.

**Fix.** A backend's connection keeps its open streams through 600 s of silence, and as before gets no new calls after 30 s. A request may wait as long to be read. Meanwhile the gateway listens for a refusal,
or one that comes without a close would now hold the call for ten minutes. Callers' sockets keep at most 64 KiB unsent, as a relay's do.

**Tests.** `a_patient_client_keeps_its_streams_through_a_long_silence_and_no_longer` in `mux`, and in the gateway `a_busy_backend_may_leave_a_long_body_waiting`,
`a_long_upload_that_is_refused_and_left_unread_gets_its_refusal` and `little_of_a_reply_waits_in_the_kernel_for_a_caller_that_does_not_read`.

**Cost.** Calls on a dead HTTP/2 backend fail after ten minutes and not one, as they do in HTTP/1.1. A waiting body stays in the gateway's memory, where it is counted. A large download takes more writes.
