# A rise of `max_units` was accepted unseen

`package-accepts-unseen-max-units`, found by a model that tested the package. It is a hole in our fix for accepting unseen prices.

**How it showed.** `max_units` rose a thousandfold after a list was shown. Accepting that list succeeded, and a job of $0.01 cost $10.

**Cause.** The wallet guards two amounts that no list of prices showed: all of a call's units, and a stream with no report.

**Fix.** Both are lines of the list, so `wallet prices`, the package and the page show them, and an old list no longer matches.

That mended the case and not its kind. The next tester changed a route from one price to tokens, which no line shows (`package-accepts-unseen-token-charges`). A list now carries a hash of its whole table, and only that table is accepted.
A fresh list still shows no changed line for such a route. The refusal names what has risen.

**Test.** The script, which failed before.

**Cost.** Up to two more lines for each route that has `max_units`.
