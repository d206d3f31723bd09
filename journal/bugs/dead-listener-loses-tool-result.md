# A killed gateway lost a paid result on MCP's older transport

The model that fixed sockets found it by reading. Script: `dead-listener-loses-paid-tool-result`.

**How it showed.** The stream's gateway was killed, and a tool of $0.50 stayed charged with no result.

**Cause.** The call was settled at the server's 202, and its result goes by another request.

**Fix.** The call's gateway asks the stream's, as an instalment asks its session, and settles on its word (T7). [Keeping an MCP call's claim](../mcp-keepers.md) has the options.
The script also has the server end the stream, and checks that a tool which is answered, cancelled or left is still charged.

**Holes.** A tester, a model, found two. A stream that broke before the 202 took its word with it (`early-stream-break-keeps-tools-charge`), so its mailbox now outlives it.
And a session that is named in a path matched no query (`session-in-path-keeps-lost-tools-charge`).

**Cost.** A round trip between gateways before each priced call on that transport, and its reserve is held until the result. A tool is free if the link between the two breaks.

**Left.** A batch, a call by a wallet of 0.4.0, a tool that runs for over ten minutes, one whose own gateway has stopped, and one that a server accepts for a stream that had already ended are charged before their results.
