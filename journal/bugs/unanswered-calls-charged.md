# A maintenance page cost a whole batch

Script: `maintenance-page-costs-whole-batch`. A tester, a model, found it in 0.4.0.

**How it showed.** A 200 with a web page, a notice or nothing cost all 100 JSON-RPC calls of a batch, or a tool's price.

**Cause.** The meter took off only the calls for which it found an error.

**Fix.** Once a reply has ended in good order, a call with an id and no answer has failed. Answers are counted and not matched, since ids come back in other spellings, and the cheapest candidates come off.
MCP's results can come elsewhere, so a 202, an event stream and a request with a query keep their charge. A maintenance page there is therefore still charged.

**Cost.** Every reply is now read, where one without the word `error` was not. **Test.** `calls_that_are_turned_away_are_not_charged`.
