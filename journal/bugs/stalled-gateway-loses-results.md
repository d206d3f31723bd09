# A gateway that stood still for 30 s lost charged results

[The recorder](../a-recorder-for-the-new-parts.md#the-runs) met it once, on a cluster that was starved of CPU. Script: `stalled-gateway-loses-charged-results`.

**How it showed.** A tool on MCP's older transport was charged. Its stream brought nothing, and was reset 29 s after the server had sent the result. No node had failed.

**Cause.** A wallet that is told for 30 s that a stream's gateway cannot be found gave the stream up, if that had been settled first. A gateway says so after 1.5 s without an answer, which a starved one often takes.
The wallet then stopped the stream, and a tool that was still running was charged as if its client had left.

The script freezes the stream's gateway for 40 s just after the charge, and loses a result and 1,000 logs of a subscription in that way. The run's record is gone, so it is not proved that this is what the recorder met. The symptoms and the 30 s agree.

**Wrong guess.** The limit was first sought in the gateway, whose `unreached` ends a listening stream after 30 s. That spares the older transport's.

**Fix.** The wallet waits its usual ten minutes while anything that is charged or unsettled has yet to come. An heir's copy could also end a living session, which is mended too. [Streams that other calls pay for](../streams-that-others-pay-for.md) has both.
