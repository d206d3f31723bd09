# A repaid debt was listed again after a restore

The manual listed this as a limit: only the billing node's disk knew that a debt had been struck off, so the operator could repay it twice. [Reading the chain](../every-payment-ends.md) would have made it worse, by also listing debts that began after the backup.

**Fix.** `owed --returned` marks the record, and waits until the node has had the ledger *close* the payment. The ledger does that by a deposit of one nano-dollar, with that payment and `once`, to a code that nobody can open.
Every copy of the node then finds the payment used, and strikes its own debt off.

| Option | Why it lost |
|---|---|
| A set of closed payments at the ledger, or a deposit of nothing | Either is a new format of the ledger, which ends the way back to the last release. The set also needs its own list at the keepers |
| Strike a debt off when the chain shows a transfer back | The operator may repay from another account, and a payout to the same customer would look the same |

**Tests.** The till's model, with `ReturnIsNotRecorded`. On anvil, `a payment that the ledger refuses is listed as owed` restores the disk after the repayment.

**Cost.** The audit has one deposit and one nano-dollar more for each repaid debt.
