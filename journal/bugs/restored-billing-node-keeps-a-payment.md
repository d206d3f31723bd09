# A restored billing node kept a payment

A tester, which is a model, killed the node while a transfer waited for its confirmations, and started it from a backup (`restored-billing-node-keeps-a-payment`). The repeat got 409 `used`, and the next `topup` paid again: $10 for $5, with nothing owed.

**Cause.** A used nonce with no order was refused, as a guard against authorizations that are copied from the chain.

**Fix.** [The node reads every payment to the payee](../every-payment-ends.md), and lists those that neither it nor the ledger knows. A repeat is told `owed` at once. It is not deposited, since the code that comes with it may be a thief's.
A debt can therefore lack a code, which is version 2 of a record. All others are still written as version 1.

**Tests.** The till's model, with the planted mistakes `ChainIsNotRead` and `PlaceIsNotRestored`. On anvil, `a payment whose order is lost is listed as owed, though nobody asks`.

**Cost.** That customer must be repaid by hand.
