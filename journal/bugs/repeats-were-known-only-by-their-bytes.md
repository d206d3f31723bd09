# A repeat was known only by its bytes, and refused even if nothing had run

Testers, which are models, found these.

| How it showed | Fix | Test |
|---|---|---|
| A repeat that differed from its lost or refused call, as by a timestamp, was paid for too | A request with an `Idempotency-Key` is known by that | `a_repeat_that_differs_is_known_by_its_idempotency_key` |
| In the package, a job behind a free redirect to a signed URL was paid for twice | Each later step is also known by the first request and its number | `free-redirect-to-signed-url-pays-twice` |
| After an outage, the retry of a call that had never arrived was refused as a paid one | Its ticket is decided first, and a call that a cancel has shut out has no entry (U7) | `a_call_that_never_arrived_has_its_repeat_served` |
| The error said that `balance` collects the refund, and it stayed pending for ten minutes or until `cancel` | A spend that its call has given up is cancelled after 20 s, also by `balance` | `the_balance_brings_back_the_reserve_of_a_call_that_never_arrived` |

A step keeps the guard of its own URL as well. With only the new one, an app that asks for the redirect's target itself would have paid again.

Serving every repeat whose entry is void lost. An identical call's earlier spend can win the ticket, which leaves this entry void and the request charged. So only an entry that was still open when its app heard of the loss is dropped,
and the proxy saves that it has told the app before it does so.

With no key, nothing marks two different requests as one, and they are two calls.

**Cost.** One hash for each call of the proxy, and one write when a call ends in doubt.
