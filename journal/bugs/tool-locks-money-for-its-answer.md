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

**Left.** Such a call is not released if its session's stream was opened after it, was resumed, or has lost its link to the call's gateway.
