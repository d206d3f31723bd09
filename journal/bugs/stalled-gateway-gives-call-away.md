# A stalled gateway gives its running calls away

Script: `stalled-gateway-gives-call-away`, by a model. It stays open.

**How it shows.** A gateway is frozen for 15 s while its backend works. The store refunds the call in full.

**Why no fix keeps the other promises.** Until it wakes, a frozen gateway sends what a dead one does, which is nothing. A dead one's calls must be refunded, and a nullifier has one refund ticket, which is final.
So any stall that outlasts the wait for a refund is free.

| Weighed, and not built | Why not |
|---|---|
| A longer lease | It moves the bound, and every dead gateway then locks its callers' money for as long |
| Refund only when a wallet asks | The script would pass, since its caller never asks. A real wallet asks after 10 s of silence |
| Record that the backend was called, and charge such orphans | A dead gateway's answers would be lost and charged |
| Take the charge from a later spend | That links two calls |
| Withhold the answer on waking | The work is done, so the provider gains nothing |

The loss is the provider's, and no caller can cause it.
