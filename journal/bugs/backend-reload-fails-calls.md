# A backend's reload failed calls that it never read

Script: `backend-reload-fails-calls`. Found by a tester of the gateway's fixes, a model. It came from the fix of [spend-sent-twice](spend-sent-twice.md).

**How it showed.** nginx, 100 ms away, was reloaded each second. Calls that were on their way when it closed its idle connections got a final 502 and paid the base fee. 0.3.0 had sent them again.

**Cause.** 0.3.0's proof that a request was never read, a reset after a close, was false, and was removed with nothing in its place.

The last two sections have the fix. The first attempt was [undone](reset-after-half-close-runs-twice.md), since it could run a call twice. The script now sends no body, since a `per-call` body no longer uses a kept connection.

**What was tried.** There seemed to be a true proof. Every TCP segment acknowledges all that its sender has received, and so does the one that closes. If some of the request is unacknowledged after an orderly close, the backend closed before it had the request.
The gateway asked the kernel for that count (`SIOCOUTQ`), waited for the reset that the late bytes draw, and asked again. Only then did it send the request again. A 408 before the close counted as a close.

Each condition shut out one way to run a call twice.

| Condition | Without it |
|---|---|
| Bytes are unacknowledged | A backend reads, works, closes and aborts: `spend-sent-twice` |
| The close was orderly | A reset can overtake a delayed acknowledgement. And after a damaged TLS record, the gateway's own alert is what is unacknowledged: `bad-tls-record-runs-again` |
| The reset has come, and they still are | A server that has closed only its sending side can still read and run the request, as Node.js does after `socket.end()` |

HTTP/2 needed nothing: a stream above a `GOAWAY`'s last was sent again already.

**What it could not tell.** A close with the request unread in the server's socket sends only a reset, and so does an abort after the work. That window is the time that a server takes to read, and no longer a round trip.
A server that closes its side, drains and discards, as Apache does, acknowledges the request. Both calls still get a final 502.
It was known that a server which closes its side, runs a later request, and aborts before its kernel has acknowledged it would fool the proof. Accepting that was the mistake.

## A second attempt: keep no connection

Since no proof exists afterwards, the race has to be avoided. A reload closes only idle connections, so a build gave every HTTP/1.1 call a new one. The script then held: 30 reloads failed none of 303 calls.

It was not kept, because it harmed plain use. Thirty callers went to Python's `http.server`, which queues five connections, and whose answers left together every 200 ms, as a model's batches do.

| | Calls in 15 s | Over a second | Slowest |
|---|---:|---:|---:|
| Kept connections | 2,250 | 0 | 0.24 s |
| A new one for each call | 917 | 241 | 2.6 s |

Each call would also wait for a look-up of the backend's name, and for one or two more round trips.

**Not built.** `Expect: 100-continue` on a kept connection would prove that a close came before the body. It does nothing for a request without one, as in the script, and costs every call a round trip.
A server that ignores it makes each call wait for a timer. Holding back a request's last byte until the rest is acknowledged waits 40 ms for a delayed acknowledgement.

## The fix: the head first

No proof exists afterwards, but one exists beforehand: a backend cannot have run a call whose JSON it was never sent. So on a kept connection the gateway sends the head, waits a round trip, and sends the body only if no close has come.
A close from before the head arrived is back by then, and a server that has read a head no longer counts the connection as idle. The whole body is held back, since JSON can be complete before its last byte. Any other paid call takes a new connection.

A stand-in for the gateway, 100 ms from nginx, through 20 reloads:

| Connection | Lost | Mean time |
|---|---|---|
| Kept | 152 of 963 | 125 ms |
| New | 0 of 550 | 205 ms |
| Head first | 0 of 487 | 233 ms |

Head first spares the handshakes of TLS, and the accept queue that sank the second attempt.

- The round trip is the kernel's, from the last handshake. Timing `connect` would count the look-up of the name and a busy thread's pauses, and every later call would wait that long.
- The timer's step is a millisecond, so a call to a backend on the same network waits about that much longer. Skipping the wait there would leave a window as long as the server takes to wake.
- A reply to the head alone is that call's reply, and the call is not sent again, since such a backend may have run it. The exception is 408, with which some servers end an idle connection.

**Rejected.** Sending only the first bytes of a bodiless request would check its connection too. But only some servers count a connection as busy from its first byte.

**Not built.** The head could leave while the spend is being claimed, which would hide the wait. The backend would then see the heads of calls that are refused.

**What is left.** A tester, a model, put a TCP hop beside the gateway, with nginx 40 ms behind it. 12 of 168 calls failed in 30 reloads, and none of 169 without the hop. The kernel's round trip is the hop's.
Learning the wait from such failures would let one crash slow every later call, and a model's time to its first byte is no round trip.

## The second fix: ask, and do not time

Script: `reload-behind-tunnel-fails-calls`, whose tunnel takes a random 10 to 50 ms each way.

| Option | Verdict |
|---|---|
| Wait the least time in which the server ever answered anything | Not built. A least time is below most round trips of an uneven line, so it only narrows the window. With no `health` path the only samples are a model's answers, and each call would wait for one of those |
| The same, with an `OPTIONS *` as a probe | Not built. It has the same window, and backends would see requests that nobody made |
| Time a half-close | Not built. Some tunnels answer it themselves |
| **`Expect: 100-continue`** | Taken. The `100` is the server's own word that it has the head, so no estimate is needed |

It had been rejected above because a server that ignores it makes each call wait for a timer. That is so only if the gateway keeps asking. It now asks once, for twice as long as that server's last answer took, and if
a reply comes with no `100` before it, gives that server new connections for ten minutes. A late `100` counts as one, so a busy server is not taken for a deaf one.

| Calls that failed, in 15 s | Server answers `Expect` | Server ignores it |
|---|---|---|
| The kernel's round trip | 9 of 68 | 9 of 82 |
| Invitation | 0 of 63 | 0 of 56 |

It also removed the timer's millisecond from each call to a nearby backend, and one of the gateway's two `unsafe` blocks. A 417 counts as ignoring, and the call goes again on a new connection, since its body never left.
A connection on which a reply came before any `100` is not used again, since its server may take the body for the next request.
