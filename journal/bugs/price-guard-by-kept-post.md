# The guard on redirects missed a kept POST, and stopped honest calls

Scripts: `price-guard-by-kept-post` and `next-page-link-stops-paid-route`. A model that tested the fixes to the wallet's guards found both. The second was caused by
[one of those fixes](price-guard-by-other-path.md).

**How it showed.** A call accepted at $0.001 was answered with a 302 to a new `POST` route, and `curl -L -X POST` paid $9 there. And once any cheap call had had an
ordinary `Link` to its next page, a route that had been paid twice was refused as a price rise, though nothing rose.

**Cause.** The wallet remembered one number, the lowest price of a call that had sent the app anywhere. It held to that every `GET` outside the owner's own table,
and nothing else. It assumed that every client turns a 302 into a `GET`, and forgot what first calls had accepted since.

**Fix.** Only a route's first call is held, and after a redirect that goes for the request's own method too. That alone would have stopped every new `POST` route
after any redirect, so the wallet now remembers where a reply pointed. The two objections to that are met by erring to the wide side. A place is a path's first
segment, so a million jobs are one. A URL that clients may resolve differently (relative, with dots or escapes) stands for every place, as does any after the 256th.

**Set aside.** Withholding every 302 and 303 to a `POST` would lose the address of a job that was paid for.

**Tests.** `a_link_stops_no_route_that_the_app_chose` and `a_redirect_that_is_followed_with_the_same_method_leads_to_no_dear_new_route` failed before the fix.

**Cost and limits.** An honest link to a new route that costs over twice as much still needs `prices --accept`. The memory is one process's. A client that is set to send its body
again after a 302 sends it to a route of the provider's choice, where it is cleaned only if that is a model's.
