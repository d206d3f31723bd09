# Failures were billed as work, and work as failure

Scripts: `charged-for-nothing`, `rpc-long-reply-charges-all`, `rpc-stream-skips-rules`, `rpc-null-id`, `failed-image-stream-charged`, `unit-reply-misread`. Found by the first independent check of 0.3.0 and testing of the connectors and clients, all by models.

**How it showed.** A JSON-RPC call that was turned away was refunded at the cheapest method's price, and not at all in a long reply or an event stream. Images that failed and half a JSON document were charged. Meanwhile a null id, an empty `error`, or text that began as JSON made served work free.

**Cause.** JSON-RPC was read only when short and whole, and remembered no ids. The meter of units took any `/error` in the first document for failure and none later, and chose what to search by the first byte.

**Fix.** Answers are followed as they pass, and one whose id names just one call takes off that call's price. Unsold methods get their errors as events too. A JSON document's ticket waits for its end. An error must say something, and be the only document or a last one with nothing else in it. The label decides what is searched, and an item of `data` must hold more than an error.

**Tests.** In the gateway, `each_call_that_is_turned_away_is_taken_off_however_the_reply_comes`, `only_the_backends_own_error_makes_a_job_free` and `json_that_an_orderly_close_cuts_is_the_backends_failure`.

**Cost.** Long JSON-RPC replies are walked, and a wallet's lane is busy until such a reply, or any JSON document, has ended. At first a caller that takes no trailers [still paid in full](chunked-estimate-not-marked.md) for an event stream.

**What was set aside.** Searching only replies labelled as JSON would lose the reports of servers that label theirs as text, as Go's does by default. Taking any late error for failure would let a caller put one bad item last in a list.
