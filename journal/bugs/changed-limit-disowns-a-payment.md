# A changed limit called a payment invalid that had been taken

A tester, which is a model, raised `deposits.min` while a payment waited for its confirmations (`changed-limit-calls-taken-payment-invalid`). The repeat got a 400, which means that nothing was taken.

**Cause.** The request was held against the present settings before its order was looked up.

**Fix.** What the settings rule out is still put to the till, which can only say how an earlier payment stands. It is refused if there is none.

**Test.** The script.

**Cost.** A wrong amount gets a 503 while the ledger is down.
