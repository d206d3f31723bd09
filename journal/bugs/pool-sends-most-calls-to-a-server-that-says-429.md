# A pool sent most calls to the server that said 429

Found by a model that tried the product as a new provider.

**How it showed.** One server of a pool answered in 0.5 s, and the other said 429 at once. Most calls got the 429, and each paid the base fee.

**Cause.** A call goes to the server with the fewest running calls, and one that refuses at once has none. Only a 5xx or silence counted against a server.

**Fix.** A 429 rests its server for `Retry-After-Ms` or `Retry-After`, from 1 to 60 s. A resting server ranks with a failing one, so where all rest, all are used as before. The call then goes to one that is well.
That holds for parts of a JSON-RPC batch, MCP tools and a WebSocket's handshake too.

**What was set aside.**

- Ending a rest at a good reply. Where all rest, the first to answer would then draw every call.
- Resting a server for a call that names it by an id. A caller who can provoke a 429 could then choose which servers rest.
- Reading a date in `Retry-After`. It counts as 1 s, which costs one wasted try a second and fails no call.

**Tests.** `a_server_that_says_429_is_rested_and_the_call_tries_another` and `where_all_say_429_the_caller_hears_it_and_resting_ones_are_asked_once_a_call`.

**Cost.** In a pool of several servers, a request stays in memory until its reply begins, or for 2 s if it has over 16 KiB. A call reads no clock for this unless a server is resting.
