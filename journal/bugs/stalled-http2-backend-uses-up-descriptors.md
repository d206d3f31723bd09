# A stalled HTTP/2 backend used up a gateway's descriptors

Script: `stalled-http2-backend-uses-up-descriptors`. Found by a model that tried to break [the fix for dead connections](forgotten-http2-link-charges-unrun-calls.md), which caused it. No release had it.

**How it showed.** While a backend stalled, each new call found the kept connection silent and dialled its own. With a limit of 256 files, the gateway then took no callers.

**Cause.** The first fix sent one ping for all who waited, and overlooked that each went on to dial.

**Fix.** One call at a time looks into a silence, and the others wait for what it finds: a new connection, or a server that is stalled itself.

**It came back** once a sign of life [freed all waiting calls at once](calls-queue-for-a-backends-ping.md), since each that found the connection full dialled its own. So did any burst at a gateway with no connection yet.
Calls now join a dial that is under way, as many as the last connection had streams. One dial at a time was rejected: a far server that allows few streams would then take a burst only slowly.

**What a tester, a model, then broke.** One dial that failed or hung took all who had joined it along. A call now fails only at its second, and joins a second beside one that is a second old.

**Tests.** The script, `a_dial_that_fails_or_hangs_costs_only_its_own_call`, and `a_crowd_of_calls_opens_only_the_connections_that_it_fills`. **Cost.** An uncontended lock for each call on a shared connection.
