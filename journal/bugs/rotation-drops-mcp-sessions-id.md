# A rotation dropped a new MCP session's id

A tester, a model, found it in [the keepers](../mcp-keepers.md). Scripts: `rotation-drops-mcp-sessions-id`, and a 201 in `rotation-loses-sampling-tools-result`.

**How it showed.** A slow `initialize` got 200 with no `Mcp-Session-Id`. A tool's result under any status but 200 became an error.

**Cause.** The keeper had sent a head of its own, and wrapped only a 200.

**Fix.** `initialize` has no keeper, since a server may ask for nothing before it has answered that. Any 2xx is wrapped, and a 202 is no failure.

**Cost.** A wallet's crossing waits for a slow `initialize`, as for any other call.
