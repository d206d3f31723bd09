# A tool that asked for a visit to a page was charged twice

A model found it while testing 0.4.0. Script: `tool-that-asks-for-consent-is-charged-twice`.

**How it showed.** One run of a tool at $1 cost $2.

**Cause.** The meter did not know that the error -32042 means that the tool has not run.

**Fix.** On MCP routes it counts as turned away. So do the protocol's three other refusals, of a call's headers, its client's capabilities and its version.
