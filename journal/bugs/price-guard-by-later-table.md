# Prices counted as accepted that nobody had accepted

Scripts: `price-guard-by-later-table` and `free-route-turns-paid-unseen`. A model that tested the fixes to the wallet's guards found both. The second was caused by
[one of those fixes](price-guard-by-other-path.md).

**How it showed.** A route whose first call cost $0.001 was later charged $9, with no refusal or note. It had stood at $9 when the wallet made a first call to some other route.
And a free route that was then sold per call at $0 began to cost the base fee, unseen.

**Cause.** A first call stored the whole table of that moment, and every line of it then counted as accepted, called or not. So a route could also be refused on its first call,
for a price that it had had before. For the second, each table was said to ask its base fee for any route, even a free one.

**Fix.** Beside each later table, the file `prices` lists the routes, models, variants and methods that were first called under it, and only those count. `wallet prices` shows the same.
A free route's base fee is zero. A new route's first call is recorded even if it is free, which it was not before.

**Set aside.** Storing only the amounts is smaller, but a model's rate depends on the prompt, and a route may later be sold in another way. Both need the table.
Taking the lowest rate of all stored tables would refuse a price that went down and came back.

**Tests.** `what_is_new_is_accepted_by_its_own_first_call_and_no_other` and `a_free_route_does_not_begin_to_cost_the_base_fee` failed before the fix.

**Cost.** The file gains `called`, within wallet format 3. Tables that 0.3.0 stored do not say what was called, and stay accepted whole until `prices --accept`. Each new item costs one write
of the file. More tables get stored, so their limit went from 16 to 64.
