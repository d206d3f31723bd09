# An idle stream holds a stopping relay for ten minutes

A model that tested 0.4.0 left it as a lead. It is open, and `listener-holds-up-relay` is expected to fail.

**How it showed.** With one idle MCP client, the only relay was still there 40 s after SIGTERM, and took no call. The tester also saw four failed calls charged, which was not tried again.

**Cause.** A relay cannot tell a stream that has no end from a long call.

**Options.** Neither was built. The relay could cut silent streams, or those that a gateway marks. But if it is the only one and stays away, that loses paid results which arrive today, and a mark shows it a reply's kind.
Better, the wallet would notice the drain, and move the stream to another relay or end it once it awaits nothing.
