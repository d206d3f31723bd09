# A full refund was read as "did not run"

`call-run-again`, found by a model in the first independent check of 0.3.0.

A gateway died while its backend worked. The store refunded the call in full, the wallet paid with a new ticket, and the backend did the job twice. The app saw
one 200. The wallet's model had not noticed, since it counted only charged spends as runs.

A full refund after an offer that went unanswered now ends in 502 `answer_lost`, "may have run", unless the route is a model's, where a second run does no
harm. Making every full refund final would be simpler and wrong: a gateway that answers `shard_unavailable` may have left a claim behind, which is refunded in
the same way, and that call must stay retryable. So the wallet goes by whether any offer met silence.

The opposite case has its own sign. A caller who left before any backend was called is charged one nano-dollar under the base fee. The wallet believes that
amount only if prices fetched anew show the same fee, and pays again.

Tests: `a_job_whose_gateway_dies_is_not_sent_again`, and the delivery model, which now counts a refunded run whose reply was lost.

Cost: on routes that are no model's, a gateway's death fails its calls, also those that a second run would not harm.
