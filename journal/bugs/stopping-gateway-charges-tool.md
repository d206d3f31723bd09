# A gateway that stopped charged its tools before their results

[An earlier fix](dead-listener-loses-tool-result.md) had left it. Test: `a_gateway_that_stops_charges_no_tool_before_its_result`.

**How it showed.** On MCP's older transport, a tool's gateway was told to stop, and the server then ended the session's stream. The tool cost its price, with no result.

**Cause.** A stop was one of the deadlines at which a call can wait no longer. No other call has that one: a gateway drains for ten minutes, which is a tool's own limit too.

**Fix.** That deadline is gone.

**Cost.** A stop waits for the gateway's running tools, as it does on the newer transport.
