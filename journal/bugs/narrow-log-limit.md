# A narrow limit on searches stranded a payment

A tester, which is a model, had the chain's node refuse searches of over ten blocks, as a free plan does (`narrow-log-limit-strands-payment`). A transfer that took 16 blocks was never deposited, and nothing said so.

**Cause.** Each search spanned up to 500 blocks, and a refused one was only repeated, ever wider.

**Fix.** Any failed search is halved, since nodes word their limits in many ways. The width is remembered, and grows again by an eighth with each success. A search that fails at one block goes on from there next time.
An order that keeps failing [raises an alert, and is named by `status` and `owed`](../every-payment-ends.md).

**Tests.** The till's model has limits of 1, 3 and 10 blocks. `an_order_that_cannot_end_is_reported` has a node that searches none, and `stuck-order-is-named` does that to real processes.

**Cost.** Against a limit of ten blocks, about one search in four is refused while the node catches up.
