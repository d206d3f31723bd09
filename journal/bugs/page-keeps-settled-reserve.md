# The Money card kept a reserve that had been settled

**Found by** a tester (a model), with `tests/bugs/page-keeps-settled-reserve`, which is the test. The header had moved on.

**Cause.** The header was drawn from the history at each change, and from `balance` at other times. The card was drawn from `balance` once. The two also differed by the running calls' reserves.

**Fix.** One function draws both at each change, from `knownBalance`. Calling `balance` each time was rejected, since it shows the provider a ticket.
The balance now includes what running calls have reserved, and the card lists allowances, which no test covers.
