# A stopped call was charged too little or too much

Scripts: `stop-behind-backlog-underpays` and `unsent-call-costs-full-price`. Found by models that tested the connectors.

**How it showed.** On a line slower than the model, Stop paid for half of the work done. On a route with one price, a caller who left paid all of it, even if the backend had
only a part of the request or had already answered 503.

**Cause.** The gateway settled on a hang-up without using what it knew, or could read at once.

**Fix.** Before it cancels a stream, the gateway meters what has arrived. A read of 8 KiB or more shows a backlog, more of which may wait at the backend behind TCP's or HTTP/2's window. It then reads on until it
has waited 200 ms in all, or has read 32 MiB. Only waiting counts, so a busy gateway still gets to the end, and a quick backend is still cancelled. A request that was not sent whole, or whose reply is an error, costs what a failed one does.

**Tests.** `a_stream_that_is_stopped_far_behind_its_backend_costs_the_work_that_was_sent` and `leaving_a_call_that_is_unsent_or_has_failed_costs_the_base_fee`.

**Cost.** A backend whose caller was far behind runs up to 200 ms longer, and the caller pays for that.
