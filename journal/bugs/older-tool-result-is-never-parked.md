# A result on MCP's older transport was never parked behind a relay

The recorder met it twice in 164 orders. Test: `a_result_that_a_relay_may_have_taken_outlives_its_streams_gateway`.

**How it showed.** A tool's result left while the line between wallet and relay was out. Gateways and relays were killed 12 s later. The tool stayed charged, and its result never came. A plain job survived the same.

**Cause.** The tool is charged once the next machine has its result (A8), and a relay takes that even if the line behind it is dead. An answer is then parked unless the relay reports its arrival (A12). But both begin at a reply's end, and the session's stream has none.

**Fix.** The stream is parked 5 s after a charged result has been handed over, once for all results of those 5 s.

| Option | Why not |
|---|---|
| Have relays report arrival in mid-reply | It is a new message, and relays of the last release would not send it |
| Park before each charge | A busy session would copy its tail, up to 8 MiB, for each result |

**Cost.** A session of that transport writes its encrypted tail to two disks, at most every 5 s while priced tools answer, also if all arrives. That was not measured. The newer transport writes nothing.

**Left.** By reading, a WebSocket has the same gap. An instalment that is used up is settled while the session runs, and what it paid for is lost if the line is out and the gateway then dies before the session has finished.
Parking would write every Realtime session's audio, so that needs the first option.
That was wrong, and it has [since been mended](../streams-that-others-pay-for.md) with no such report.
