# A JSON-RPC answer that named its method was free

`answer-that-names-its-method-is-free` was found by a tester of 0.5.0, which was a model.

**How it showed.** With a node that repeats `method` in each answer, every result reached its app, and calls of $0.10 cost the base fee.

**Cause.** The meter took any object with a `method` for the server's own request, so the call counted as unanswered. The wallet went by `result` and `error`.

**Fix.** A result or an error makes an answer, whatever else it has. The meter's walker leaves nulls out, so a null result shows only as an id. With a `method` beside it that is an answer too, unless it has parameters or the route speaks MCP, whose `ping` has none.

**Test.** Six more rows in `calls_that_are_turned_away_are_not_charged`.

**Cost.** None.
