# The checkout both refunded and funded a payment, or did neither

| Script | Found by | What happened |
|---|---|---|
| `checkout-old-orders` | The first independent check of 0.3.0 | An order that was open in a backup had its payment refunded, though that payment had funded the code |
| `checkout-refunded-then-funded` | The same | A payment that was refunded while its deposit waited was deposited in full |
| `reconcile-stops-at-one-order` | Testing of the connectors | One order that Stripe did not know ended `reconcile`, every day |
| `checkout-restored-keeps-payment` | A later tester of the operator's tools | A payment for an order newer than the backup got neither credit nor refund |
| `checkout-failed-refund` | The same | A refund that failed was taken for done |
| `checkout-dispute-keeps-payment` | The same | A dispute before the deposit was taken for final, even when the shop won it |
| `reconcile-misses-chargeback` | The same | A loss was listed only if its event had come |

**Cause.** The example said that every decision rests on what Stripe and the ledger say now, but it trusted its own rows: for what a funded code means, for the amount
to send, for an order being over, and for which payments exist.

**Fix.**

- Before any refund, an order asks whether its own payment funded the code. A deposit to a funded code changes nothing, so it sends its own `payment`, and then a made-up one.
  Only a code that accepts the first and refuses the second is its own. A code that was funded by hand accepts both.
- An order is decided again when less is left than it was about to send, when its money turns out to have stayed, and when a deposit that it gave up may have arrived.
- It is `returned` only once Stripe's list of refunds shows nothing kept.
- Each payment carries its order's code and `payment`, masked under a key in `orders.db`. So any backup can rebuild a later order, and Stripe still sees no code.
- `reconcile` reads Stripe's list of payments, goes on past a failure, and exits 1 if anything is left.

**A case that this fix caused:** `checkout-refunds-after-restores`, found by a later tester of the operator's tools. With `orders.db` and the ledger both restored, later deposits
come from the tiles and name no payment. Each looked funded by hand, so `reconcile` refunded every payment since the backups. Neither store could tell the two apart,
so the third one now does: the amount is noted on the payment at Stripe before it is sent, and taken off if the ledger refuses it. Such a deposit belongs to the first order
that sent as much. Matching on the amount alone would keep a customer's money for a code that the operator had funded as a gift. It costs one more request to Stripe for each order.
Two tests cover it, and both failed on the code before.

**A case that it missed:** `checkout-misses-failed-part-refund`, which the same tester met in 4 of 638 random orders. A partial refund lowered the deposit and then failed, and a funded order was
only ever checked for too little money. It is now checked for too much as well, which is refunded, and named while that fails. Its test failed on the code before.
That in turn caused `slow-webhook-refunds-twice`, found by the next tester: a slow request held its old figure against an order that another had funded for less. The figure is now read again before any such refund, and a test overtakes a request.

**Two more, found by reading the fix.** `reconcile` never asked the ledger about an order that it had on record as funded. After a restore that forgot deposits, their customers had paid for nothing, and it exited 0.
It now sends every funded order again, a thousand at a time, which changes nothing where the deposit stands. One that the ledger refuses is named and not refunded, since its credit may have been spent before the restore.
And 0.3.0's payments carry no note of what was sent, so with both stores restored they were still refunded. They now count as sent whole. If the operator funded such an order's code by hand with the very same amount, the shop keeps that payment.
Each has a test on a real cluster, and both failed on the code before.
The next tester found `export-breaks-second-restore`: an order that stayed lost kept its old index, so every later export made `restore` refuse. Such an order now loses its index and is left out. That check failed before too.
Its fix knew a refunded order's deposit by code and amount alone. So in `refunded-order-takes-anothers-index`, found by a tester of the operator's tools, a model, that order took the index of a later payment for the same code.
`reconcile` now repeats such a deposit once the code is known to be funded, and the ledger says whose it is. `test_a_refunded_order_keeps_its_own_deposits_index_and_takes_no_others` failed before. It costs one more request for each such order.

**A test that failed by chance,** once in 48 runs on a busy machine. It killed the whole ledger just after a deposit was confirmed, and `restore` exited 1. Its message was not kept.
With the gateways frozen over that moment, `restore` refuses, rightly: billing has an index that no head reaches. The test now waits until the wallet sees the deposit.

**What lost.** Refunding a payment whose order is unknown pays twice if it had been funded. Reading the status of the new refund misses one that fails days later,
and Stripe repeats its first answer for a day. Whether `amount_refunded` falls again after a failed refund is not in the SDK's text, so the list of refunds is read.
Keeping `kept_cents` from ever rising, which guarded against slow requests, was wrong for a dispute that is won.

**Tests.** Nine new ones in `tests/outside/checkout/test_checkout.py`. With the old example, that suite had nine failures.
The mock's disputes and failed refunds follow the types in Stripe's SDK, and have not been run against Stripe.

**Cost.** `orders.db` is version 2, with one more table, and an old file gets it when it is opened. Payments from before that cannot be rebuilt, and are named.
`reconcile` makes one request for each 100 payments ever taken, and a few for each returned or disputed one.
