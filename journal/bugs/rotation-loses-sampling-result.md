# A rotation kept a client from buying what a tool had asked for

A tester, a model, found it in the fix of [rotation-loses-paid-tool-result](rotation-loses-paid-tool-result.md). Script: `rotation-loses-sampling-tools-result`.

**How it showed.** A tool of $0.50 asked its client for a completion, and the key was rotated. The client's call hung until the server gave up, and the tool was charged.

**Cause.** The completion waited for the crossing, the crossing for the tool's ticket, and the tool for the completion.

**Fix.** An MCP call that outlasts a switch by 3 s is settled then, and goes on (T8). [Keeping an MCP call's claim](../mcp-keepers.md) has the options and the cost. The script also has two servers whose replies have yet to begin.

That rule now holds only for wallets that cannot [cross in parts](../rooms.md), which ends the first of the three waits.
