# Calls went into a dead HTTP/2 connection, and were charged in full

Script: `forgotten-http2-link-charges-unrun-calls`. Found by a model that tested backends under faults.

**How it showed.** A firewall forgot the gateway's idle connection. For the next 30 to 40 s every call was written to it and hung. Four apps gave up, and paid $4 for calls that no server had.

**Cause.** A kept connection was trusted until its keep-alive ping was overdue. Once a request is written, nothing shows that it has not run.

| Option | Verdict |
|---|---|
| Fail a call whose connection answers no ping soon after it | A backend with one busy thread answers none either, and its calls must be waited for |
| Charge only the base fee if the connection is silent when the caller leaves | The call still hangs |
| Ping before every call | Some servers close a connection that pings often |
| **Ping first if the connection has been silent for 100 ms** | Chosen. That is at most ten pings a second, and none on a busy connection |

With no answer in a second, the call dials anew, and the old connection gets no more. If the dial fails too and there is no other server, the backend itself is stalled, and the call waits on the old connection as before.

**Test.** The script, which fails on 0.4.0. It now waits a second before the fault, since it is about an idle connection.

**Cost.** A call on a quiet connection takes one more round trip to its backend, as a kept one does in HTTP/1.1.

**Left.** Calls that are written in the 100 ms after a connection dies unseen were charged like those that were already on it, until [a later fix](dying-http2-link-charges-unrun-call.md).
