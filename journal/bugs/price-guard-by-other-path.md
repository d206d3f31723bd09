# A provider got round the limit on price rises

Scripts: `price-guard-by-other-path`, found by a model in the first independent check of 0.3.0, and `price-guard-skips-new-option`, found by a model that tested the wallet.

**How it showed.** A chat call that was accepted at under $0.001 was charged $9, with no refusal or note. The provider had only to sell the route without
its `/v1`, or to answer with a 307 to a new route. A hundredfold rise was also paid by a request with `"n": 2`, if the same table was the first to allow that.

**Cause.** The wallet asked each accepted table for a quote of the whole request, and took any failure to mean "new, so accept it". The provider decides
whether that quote fails: by the path that the proxy rewrites to, by a redirect, or by any limit.

**Fix.** The unit of consent is now the rate, and not the request. `PriceTable::rates_for` says what a table asks for each thing that a call is charged
for, without judging its limits. Each rate is held to the first accepted table that has it, and only one that none has is new. That also closed three
cases that no script had: the base fee under a new model, a known model on a new route, and one JSON-RPC method's rise inside a batch.
A path is looked up under each spelling that the proxy could have turned into it, and the lowest rate counts.

A redirect that repeats a request with its body is [withheld](identity-fields-by-other-path.md). A 303 must pass, since jobs are polled that way, and it
could lead to a new `GET` at $9. So once a reply has sent the app on, a `GET` to a route outside the owner's own table may cost at most twice that call.
That rule proved [both too wide and too narrow](price-guard-by-kept-post.md).

**Set aside.** Treating only the four "unknown" errors as new leaves the three cases above. Remembering each path that a reply named needs the URL resolved just as the
app's client does, and a provider can fill any bounded set. Withholding a `Location` that leads to an unknown route loses the address of a job that was paid for.

**Tests.** `no_rise_hides_behind_another_spelling_of_the_path`, `no_rise_hides_behind_something_new_in_the_request` and
`a_redirect_has_nothing_sent_again_and_leads_to_no_dear_new_route` failed before the fix.

**Cost.** Nothing while the prices are the accepted ones. Otherwise a request is parsed once more. A route that moves between per-call and per-method prices needs
`prices --accept`, even if it gets cheaper. A URL in a reply's body is beyond the wallet's sight: an app that fetches it has chosen that call.
