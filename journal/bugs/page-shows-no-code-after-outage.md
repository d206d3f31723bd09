# Pay in never recovered from an outage

**Found by** a tester (a model), with `tests/bugs/page-shows-no-code-after-outage`, which is the test.

**Cause.** The code was fetched once, before the loop that waits for the payment.

**Fix.** Each round of the loop gets the code, and shows one of three cards: the code, the payment, or why there is no code. The package's error no longer names a command. It costs nothing.
