# One MCP call got another's result

Found by a model that ran the official Python SDK through a `json-rpc` route.

**Cause.** The wallet numbered each request's calls from 1, to hide the app's counter. A server with sessions tells calls apart by their ids, so two that overlapped were one to it.

**Fix.** Each call gets a random id. So do the other places where MCP repeats the counter: a progress token, a cancellation, and the id of a subscription. A result under an id that was not sent is an error.
An error under such an id gets `null`, since servers refuse a bad session under ids of their own.

**Options.** The design had 53 bits. A server with 32-bit ids, or one that prints floats to 14 digits, would not return those. So ids have ten digits and are below 2^31, and the wallet draws again if one of its
last 4,096 has the same. A counter for each session would show order and volume, and a keyed hash of the app's id repeats when that does.

**Found beside it.** The meter refused any message without a method, so no client could answer a server's own request. Such a message now costs the base fee, if it has no key that could name a method.

**Tests.** `tests/outside/mcp/run` has the SDK on both sides. `rpc.rs` has the cases.
