# The ledger disowned a payment if `once` differed

A tester, which is a model, checked a payment as the manual writes it, without `once`, and got `same_payment: false`. A repeat that had begun to say `once` got `other_payment` (`once-calls-own-payment-another`). Both tell billing to refund a deposit that stands.

**Cause.** An id has one hash with `once` and another without, and only the request's was compared.

**Fix.** A check compares both. A deposit that gets `other_payment` is asked again with its other hash, which can change nothing, since the code is funded. Putting both hashes into the log's entry would have needed a new format.

**Test.** `a_payment_is_known_with_and_without_once_and_can_be_closed`.

**Cost.** One more entry of the log for a batch that has such a refusal.

Another tester then had a [closed](repaid-debt-is-listed-again.md) payment fund a code by leaving `once` out (`closed-payment-funds-a-code-without-once`). A payment that the ledger knows with `once` now counts as having it, which costs each batch of other payments one look-up.
The reverse cannot be seen: without `once`, a payment's hash has its code in it, on purpose.
