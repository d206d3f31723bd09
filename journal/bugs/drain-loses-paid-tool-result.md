# A drain lost a tool's result on MCP's older transport

A model found it while testing 0.4.0. Script: `drain-loses-paid-tool-result`.

**How it showed.** A tool cost $0.50, and its session's stream ended before the result. `mcp-listeners-hold-up-stops`, written for the fix, showed the opposite in the proxy: an idle stream held it for its whole minute.

**Cause.** A gateway ended every listening stream as it began to drain, and the proxy none. Neither knew whether a result was to come.

**Fix.** The wallet counts the calls that each stream awaits. At either stop it ends the stream after the last, and it refuses calls whose stream is ending or has ended. [Marks](../mcp-marks.md) has the design and its cost.

**Left as it was.** If the stream's gateway is killed, a result that was to come is lost and stays charged. The gateway that charged it saw only a 202, and cannot hear of the result.

**Tests.** Both scripts, and `a_stream_outlasts_other_calls_and_a_stop_until_its_last_result`.
