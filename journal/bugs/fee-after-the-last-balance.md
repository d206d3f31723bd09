# Chaos found the audit one page's fee too high

With notes as the default, two chaos tests failed in one run, each with an audit exactly 10,000 nano-dollars above the tickets.
In both, the real wallet's own history had one more page, filed one or two seconds after chaos had read its last balance, and matched the audit to the nano-dollar.
An open wallet with purses does its upkeep unasked, and with epochs of 2 s that is often.

So the test was wrong: it compared figures from two moments. It now reads the balance again after the audit, adds any fees, and takes only an audit during which the balance stood still.
The sum must be as exact as before. Allowing a page's fee of slack was rejected, since that would hide ten lost base fees.
A reviewer found the same race in the soak, which now does likewise, and in `tests/grow`, which still has it.
