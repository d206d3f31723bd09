# Under overload, calls queued without limit and were charged after their callers had left

Scripts: `sealed-overload-collapses` and `large-requests-wait`. Found by the first independent check of 0.3.0 and by a reading of the code, both by models.

**How it showed.** A gateway that was offered too many sealed calls refused none. Its relay gave them up, and the gateway claimed and charged each one seconds later. A paid large call waited 16 s behind large bodies whose senders had gone.

**Cause.** In each round of its tasks a thread reads many requests and opens eight, so its rounds stay short and it does not look swamped. The queue between had no bound. Nor had that for large bodies, and nothing looked for a hang-up before the claim.

**Fix.** While 256 sealed requests wait and the oldest has waited 500 ms, three in four are opened only to be refused inside their seals, where a wallet believes it. Past 4,096 they are refused unopened.
A request leaves the queues for opening, for large bodies and for proofs when its caller does, and a large one also after 20 s. Once its batch has begun it is waited for, since a claim must be settled.

**Considered and dropped.** Refusing every late request serves nobody once refusing alone takes all the time. A short queue that refuses outside the seal would turn a stall of the machine into what a wallet takes for a broken connection.

**Result.** With a quarter of a core for 3,000 calls a second, 26,280 were refused, and none was lost or charged without an answer.

**Tests.** `a_queue_that_is_long_and_late_sheds_requests_and_still_serves_some`, `a_request_leaves_the_queue_with_its_caller_or_once_it_is_late` and `a_caller_that_has_left_before_the_claim_keeps_its_ticket`.

**Cost.** An allocation and a few looks at the caller's connection for each call.

**Still open.** The script is marginal. It held once and failed once on a nearly idle machine (p99 5.6 s against 5). Beside fifteen other scripts, 2,205 calls were spent without an answer.
