# A killed gateway loses a paid result on MCP's older transport

The model that fixed sockets found it by reading. It is open, and `dead-listener-loses-paid-tool-result` is expected to fail.

**How it showed.** The stream's gateway was killed, and a tool of $0.50 stayed charged with no result.

**Cause.** The call is settled at the server's 202, and its result goes by another gateway.

**Options.** None was tried. The call could stay open until the stream's gateway reports the result, as an instalment does until its session reports.
