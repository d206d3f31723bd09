# A stock client paid again and again for a code that was owed

A tester, which is a model, had the ledger refuse a paid deposit while the client had only heard 202 (`stock-client-pays-again-for-an-owed-code`). Five repeats of one top-up of $5 paid $25.

**Cause.** A debt was found only by its payer and nonce. A stock client repeats with no signature, and answers the 402 with a new nonce.

**Fix.** The book also finds debts by their code. Any payment for that code gets `owed`, until the debt is returned. That comes before `already_funded`, or a client whose code was funded in another way would never hear of its money.

**Tests.** The till's model asserts that no code has two debts. On anvil, `a payment that the ledger refuses is listed as owed` repeats with the stock client.

**Cost.** A walk over the debts for each offer.
