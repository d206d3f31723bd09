# A dead gateway lost a WebSocket's charged messages

It was found by reading. Script: `dead-gateway-loses-charged-notifications`.

**How it showed.** Three wallets' lines were out while their subscriptions were charged for 1,000, 1,000 and 4 logs. The gateways were then killed and restarted, and the apps got none.

**Cause.** An instalment was settled once its messages had been written, whether to a relay with a dead line behind it or only to the row. Handing over and parking began at a reply's end, which a running session has not reached.

**Fix.** Each charge first has the stream handed over or parked, from the last byte that its wallet has confirmed. [Streams that other calls pay for](../streams-that-others-pay-for.md) has the options and the cost.
