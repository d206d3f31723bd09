# An idle listener holds a stopping relay up

Script: `listener-holds-up-relay`, by a model.

**How it showed.** With one idle MCP client or socket, a relay took ten minutes to stop, and took no call meanwhile.

**Cause.** It could not tell a stream with no end from a running call.

**Tried, and undone.** The gateway marked, outside the seal, each event stream that can be resumed and that no payment waits for. A relay that stopped cut those once its other calls had ended, and the script passed.
A model then showed a worse bug, in `stopping-relay-cuts-running-work`: on MCP's older transport a paid result is due on just such a stream. And a socket still held the relay, by its open instalment.
Only the wallet knows whether a stream is idle, so a fix must ask it.

**Fix.** The wallet asks about each open stream every 15 s, so it sees that its relay refuses connections while that stream lives. It then closes the link of an MCP stream on which no result is due after 5 s.
It goes on asking for the stream, which resumes if a relay is back in time.

**Cost.** A socket, or a wallet of 0.4.0, still holds a relay for ten minutes. Closing sockets after 120 s was undone, since a tester showed that it cut a running response.

**Rejected.** The wallet could move its streams when it sees the relay's `GOAWAY`, but browsers do not show that, and released wallets do not look. Cutting every stream would risk paid answers at a relay that stops for good.
