# With some tokens, every payment was taken and none deposited

A tester, which is a model, gave a mock chain the order of logs that it had read of USDC on Arc, where the chain logs its own coin's transfer before the token's (`log-before-transfer-loses-the-payment`).
Each top-up was paid, got 409 `used`, and left no debt and no line in the log.

**Cause.** Only the log directly after `AuthorizationUsed` counted. Anything else was a payment of nothing, and its order was dropped like a cancelled one. EIP-3009 promises no such order.

**Fix.** `outside/events.rs` looks only at the token's own uses and transfers by that payer. If they end with a use, the token logs its transfers first, and the list is read backwards. Each transfer to the payee then counts for the use before it, and so for exactly one.
A use with no transfer at all is an error, so its order [waits and is reported](../every-payment-ends.md).

Summing all of a payer's transfers to the payee would have been simpler. But one transaction can hold two nonces, and one that its payer had sent to himself would be credited with the other's money.

**Test.** `each_transfer_counts_for_its_own_nonce_in_any_order_of_logs`. No real chain but anvil was tried.

**Cost.** None.
