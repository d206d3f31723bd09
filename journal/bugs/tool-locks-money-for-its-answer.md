# A tool locked the money for its own answer

A tester, a model, found it in [the keepers](../mcp-keepers.md). Scripts: `older-tool-locks-money-for-its-own-answer`, and `tool-locks-money-for-what-it-asks` for the newer transport, where the wait was older than the keepers.

**How it showed.** With $1, a tool of $0.90 asked its client something. The answer waited until the tool gave up, and the tool was charged.

**Cause.** A running call locks its whole lane, and a small wallet has no other.

**Fix.** A wallet whose call has waited 2 s for a lane, while a server's question is open, asks to be charged for that session's tools now (T9).

| Other option | Why not |
|---|---|
| Take answers unpaid | The completion that a client buys for its answer would still wait |
| Keep a small lane free | The tool's reserve is a tier, which can be the whole balance |
| Charge every tool that asks | Wallets with plenty would lose their refund for a lost result too |

**Cost.** A released tool stays charged if its server or gateway then fails. The provider sees that the session's wallet had to wait, and may link its next call by the time.

**A reply that has not begun** has no address yet, as with a server that replies in JSON and asks on the session's stream (`unbegun-tool-locks-money`). So a call names that stream, and its keeper listens there for the release.
Taking the address from the stream's first comment failed one run in ten, since an app can call as soon as it has the head. So the head has it too.

**What a tester, a model, then broke.** A `ping` on the session's stream released tools that had asked nothing (`ping-makes-lost-tool-cost-its-price`). It no longer counts, nor does a question that the server has cancelled.
The pong of such a wallet therefore waits for the tool. A server that ends the session over that loses the tool's price.

**What that broke.** A tester, a model, found `pong-holds-up-tools-answer`. A waiting call looked for open questions only as it began to wait. MCP's Python SDK sends in turn, so a later question's answer stayed behind the pong and released nothing.
We had argued that each question brings its own waiting answer. A waiting call now looks every 2 s, which costs it a timer.

The same tester saw a tool of a $200 wallet charged early because another token's call waited for its own cap. Such a wait now releases only that token's tools
(`a_call_that_waits_for_a_cap_releases_only_the_tools_under_that_cap`). Ignoring caps altogether lost, since a tool can hold all of its own token's.

**Left.** Any other wait of 2 s for a lane still releases, as for a slow split. The purses do not say what a given call waits for, and a wrong guess would have the tool time out.
On the older transport a tool's own `ping` looks like the session's, so a tool that awaits its pong times out. And a call whose reply has not begun is not released if its session's stream was opened after it, was resumed, or has lost its link to the call's gateway.
