# Calls waited for a dead server beside an idle one

Script: `vanished-server-holds-and-charges-unsent-calls`. Found by a model that checked its record of calls against the promises of 0.5.0.

**How it showed.** One server of two lost power. Calls that took its kept connections waited 112 s, got a 502, and paid the base fee, though no server ever had them.

**Cause.** A head with `Expect: 100-continue` that got no answer in 3 s passed for one that the server ignores, and the body followed. From then on the call may have run.

**Fix.** The body follows only a head that the server's machine has acknowledged. After 3 s without that, the call takes a new connection, and so finds a living server.

**Test.** `a_call_whose_head_is_not_acknowledged_moves_to_another_connection`.

**Cost.** A server that ignores `Expect` may put its acknowledgement off for 40 ms, which the first call that finds this out now waits for.
