# One app of a proxy got another's answer

A tester, which is a model, found this in 0.5.0. Two apps with their own tokens both used the `Idempotency-Key` "order-1". One got the other's lost answer, and its own job never ran.

**Cause.** A request with a key was known by its path, method and key alone. That had been enough while a match could only refuse.

**Fix.** The likeness covers the query, the headers that are sent and the name of the app's token. It leaves out the token of `wallet run`, which is new each time. Entries of 0.5.0 go by their old likeness, and no other does.

**Test.** `another-token-is-given-the-parked-answer` and `only_an_old_entry_goes_by_the_old_likeness`.

**Cost.** One hash of 32 bytes for each call. An answer that 0.5.0 lost can still go to another token, until its day is over.
