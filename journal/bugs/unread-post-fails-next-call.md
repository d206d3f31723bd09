# A body that the backend left unread failed the next caller's call

Script: `unread-post-fails-next-call`. Found by the model that fixed [get-body-swaps-answers](get-body-swaps-answers.md), as what that fix left.

**How it showed.** A handler of Python's `http.server` answered a POST without reading its JSON. The next call on that connection, from another wallet, got a 400 and paid the base fee. Such an error can quote the first caller's body.

**Cause.** A whole reply was taken to show that the request had been read whole. Nothing on the wire shows that: the kernel acknowledges bytes that the program never reads.

**Fix.** A connection is kept only where the answer needs the body: after a 2xx to a request that was priced as JSON, or when there was no body. An error does not count, since a 404 or a 429 is what handlers most often send without reading.

Closing first would hold each port for a minute, which allows about 470 calls a second to one server. So once all is acknowledged, the gateway closes and then resets. The server reads an ordinary end, and no port is held.

**What was set aside.**

- Sending the spoiled call again after a 400 or 501. A handler's own 400 looks the same, so that could run a call twice.
- `Connection: close` on each such request. A server may then end its reply by closing, which loses trailers and hides a cut.
- A line break after the body, to make the leftover fail by itself. The standard forbids it, and some servers close on it.
- Probing each server, or going by its `Server` header. Reading is up to each handler, and not to the server.

**Tests.** `a_connection_is_used_again_only_if_its_reply_shows_that_the_body_was_read`, seen to fail without the fix. Four tests that need a kept connection used a `per-call` body for it, and now use no body or JSON-RPC.

**Cost.** Over HTTP/1.1, a call with a body on a `per-call` route, a form, and a call after an error each take a new connection: one more round trip to the backend, and a handshake with TLS. Models' calls, JSON-RPC and HTTP/2 are as before.
