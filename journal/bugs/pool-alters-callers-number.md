# A pool took a caller's numbers for ids

A tester, a model, found both, which came with [tags in numbers](pool-loses-jobs.md). Scripts: `pool-alters-callers-number` and `long-numbers-hide-jobs-tag`.

**How it showed.** With 16 servers, the eighth list of 16,000 random 53-bit numbers had one replaced, and the wrong sum was paid for. And an id behind 20,000 long timestamps kept its tag.

**Cause.** A number has a check of 24 bits, and each was tried against each server. Every value that ended in 16 digits also counted towards the limit on ids.

**Fix.** The long numbers of one member are ids only if all of them pass, and only 256 members may fail. So the risk no longer grows with a request's size. Only values with a tag count towards the limit.

**Wrong guess.** At first all members of one name stood together, so a caller's own `id` hid its job's (`callers-own-id-hides-jobs-tag`).

**Still open.** A lone number from 2^52 to 2^53 passes once in 16 million times for each server. `nor_is_one_that_stands_alone` is expected to fail. A double has no room for a longer check.
Making every id a string would end it, but a client with types could then not read the reply that it has paid for.
