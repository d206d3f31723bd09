# An MCP tool that could never answer was charged

**Symptom.** A server that was stopped ended its streams in good order, and each running tool cost its price.

**Cause.** Any such stream was taken for one that would be resumed.

**Fix.** Only one that had an event id is.

**Tests.** `a_reply_that_speaks_no_mcp_costs_the_base_fee_under_any_status_or_label`.
