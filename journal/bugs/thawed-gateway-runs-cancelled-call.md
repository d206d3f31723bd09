# A gateway that thawed ran calls that had been refunded

Script: `thawed-gateway-runs-cancelled-call`. Found by a model, as a tester.

**How it showed.** A gateway was paused between some claims and the backend, for longer than a lease. The calls were refunded in full and cancelled. When it went on, it ran them.

**Cause.** A won claim was taken as the right to run at any later time.

**Fix.** A claim knows when it was made. Just before a request is written to a backend, a claim that is over 5 s old is looked up in the store, and the call goes on only if it is still running there.
Otherwise it ends in a 502 that costs nothing and asks for a new call.

**Considered and dropped.** Refusing by age alone fails honest calls, since a backend has 10 s to connect. Noticing only the gateway's own pauses misses a cut from the store.

**What remains.** A pause that begins in the microseconds between that look at the clock and the write still lets the call run. Only a backend that checked a deadline could close that.

**Tests.** `a_gateway_that_thaws_starts_no_call_that_was_refunded_meanwhile` failed before. `a_call_still_runs_if_its_backend_takes_longer_to_connect_than_a_first_lease_lasts` guards the honest case.

**Cost.** One look at the clock for each call, and a look-up for one that is 5 s late.
