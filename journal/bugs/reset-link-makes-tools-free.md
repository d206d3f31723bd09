# One reset between gateways made running tools free

A tester, a model, found it in [the keepers](../mcp-keepers.md). Tests: `reset-link-makes-tools-free`, and the model.

**How it showed.** On MCP's older transport, results arrived and were not charged.

**Cause.** A call's gateway took a broken link for the death of the stream's. It could not have asked again, since the stream forgot a call once it had answered.

**Fix.** The stream now remembers only the calls that are not due, so a question can be repeated, and the call's gateway repeats it for 10 s.
Asking again alone would have charged lost results, since a gateway that restarts in that time knows no stream, and that used to mean "due". So a mailbox outlives its stream, and an unknown one means a restart.

**Cost.** If the stream's gateway dies, the refund comes up to 10 s later. A longer cut still makes those tools free, since it looks just like that.
