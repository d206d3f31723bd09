# A busy or restarted proxy lost a paid tool's result

A model found it while testing 0.4.0. Scripts: `busy-proxy-loses-paid-tool-result`, `restarted-proxy-loses-paid-tool-result`, `task-progress-keeps-wallets-token`.

**How it showed.** After 4,200 other calls, or a restart, each `GET` that resumed a tool's stream was broken off at its result. A task's progress came under the wallet's token.

**Cause.** The app's ids were in one list in memory, which all JSON-RPC calls shared. Only a `GET` looked in it.

**Fix.** In a session, ids and tokens are derived from the app's, so any stream in any process can put them back. [Marks](../mcp-marks.md) has the design and its cost.

**Tests.** The scripts, `a_stream_is_resumed_again_and_again_by_wallets_that_remember_nothing` and `a_server_that_gives_every_session_one_name_gets_other_ids_in_each`.
