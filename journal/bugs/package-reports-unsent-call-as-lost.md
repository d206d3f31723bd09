# The package reported a call that never left as lost

**Found by** a tester (a model), with `tests/bugs/package-reports-unsent-call-as-lost`, which is the test. Its repeat was then refused.

**Cause.** `fetch` has no step of connecting, so every failure came after the spend was marked as having left.

| Option | |
|---|---|
| Read ECONNREFUSED from the error | Browsers hide it, and the wallet would have to take back that a spend had left |
| Ask the store at the repeat | The first error would still say that the call may have run |
| **Fetch a public document in place of a handshake** | Chosen. It serves browsers too, and changes no rule |

**Fix.** A sealed request follows a sign of life from its relay that is at most 250 ms old. Lacking one, the wallet first fetches the sealing key, which the relay has in its cache.

**Cost.** One round trip to the relay for a call after a pause, which runs beside the spend's write. It was not timed. Calls in a row need none, and a burst shares one.
A relay that dies within those 250 ms still leaves a call in doubt.
