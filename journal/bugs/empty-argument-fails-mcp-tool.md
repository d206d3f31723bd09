# An empty argument made an MCP tool fail

A model found it while testing 0.4.0. Script: `empty-argument-fails-mcp-tool`.

**How it showed.** The server answered -32020, since the argument's header was missing.

**Cause.** The wallet and the gateway took any empty header for an absent one.

**Fix.** An empty `Mcp-Param-*` header is kept. Beside it: the wallet refuses a request with more listed headers than a sealed head holds, which had ended as `answer_lost`.

**Cost.** The proof covers that header, so a gateway of 0.4.0 refuses such a call from a new wallet as `invalid_spend`.
