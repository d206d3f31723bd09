# An idle listener held a stopping relay up

Script: `listener-holds-up-relay`, by a model.

**How it showed.** With one idle MCP client or socket, a relay took ten minutes to stop, and took no call meanwhile.

**Cause.** It could not tell a stream with no end from a running call.

**Fix.** The gateway marks, outside the seal, each event stream that can be resumed and that no payment waits for. A relay that stops cuts those once its other calls have ended, and wallets resume them.
It does not reset them at the gateway, which would take that for the caller's leaving.

**Rejected.** The wallet could move its streams when it sees the relay's `GOAWAY`, but browsers do not show that, and released wallets do not look. Cutting every stream would risk paid answers at a relay that stops for good.
