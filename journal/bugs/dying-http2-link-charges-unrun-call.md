# A call on a connection that had just died cost its whole price

Script: `dying-http2-link-charges-unrun-call`. The model that fixed [forgotten connections](forgotten-http2-link-charges-unrun-calls.md) found it by reading.

**How it showed.** A backend's HTTP/2 connection fell silent just as a call was written to it. The app gave up, and paid $1 for a call that no server had. Had it waited for the connection to fail, it would have paid the base fee.

**Cause.** Every hang-up after the write was charged as a cancelled run.

**Fix.** If nothing has come on the connection since the write, the gateway pings, and settles once there is an answer or the connection has failed. After a failure the call costs the base fee. Parts of a JSON-RPC batch do the same.

**What lost.** A ping before every call leaves the same gap, one round trip wide. A time limit on the ping would make calls cheap at a backend whose one thread is busy with them. The kernel's acknowledgements may be a proxy's.

The first fix also took a connection for dead once a new one was answered. A model that tested it showed that another worker process can give that answer, so a stopped job of $1 was nearly free. That part was undone.

**Tests.** The script, and `busy-http2-worker-gives-stopped-job-away`.

**Cost.** Such a call's refund ticket takes about a minute. A stopped job that blocks its server for longer than that costs only the base fee.

**HTTP/1.1** has no ping, and was at first charged as before. The close that cancels the call now serves as one, since the server's kernel acknowledges it however busy the server is. With no acknowledgement in 20 s the call costs the base fee.
So it does after a reset, but only if the request had not arrived, since some live servers answer a close with one. Keep-alive probes on every call were rejected: they would fail calls that now outlast an outage.
A tester showed that a close also waits behind a large request that a busy server has not read, which then ran for the base fee (`busy-worker-gives-stopped-upload-away`). The connection is now reset, so that rest never arrives.
A proxy in between still acknowledges for a dead server. A stop now waits for the acknowledgement, which Linux may delay by 40 ms. The test is `a_call_that_is_stopped_on_a_dead_connection_costs_the_base_fee_and_on_a_busy_one_its_price`.
