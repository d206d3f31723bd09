# The gateway's check of the rates was both too lax and too strict

Scripts: `second-price-rise-paid-unseen` and `price-cut-refuses-calls`. The first was the stated cost of [the fix that added the check](price-rise-paid-unseen.md), and a model that tested that fix found the second.
The hole at `max_units` was a tester's lead, also a model's.

**How it showed.** With $1 accepted and $1.90 being paid, a running proxy paid $3.70 for a minute. While a cut from $0.0009 to $0.0003 had reached three gateways of four, relayed calls to the fourth failed.
And a route whose `max_units` went from 10 to 9,000 was paid, though a call without a report costs just that many.

**Cause.** A gateway allowed twice the rates that the wallet had last fetched. What counts is twice the rates that the owner accepted, and only the wallet knows those. It may not send them, since they would mark its calls.

**Fix.** The gateway now decides nothing. It charges no rate above the one that is named, and its refusal has its own rates. The wallet holds those against what was accepted, and if they pass it offers the same spend again under them.
That shows the provider only what paying shows anyway. If they do not pass, one other gateway is tried before the prices are fetched, which serves a wallet that first met the provider in the middle of a cut.
A rate that the caller does not name counts as zero, so a route that begins to count units or tokens is caught too, unless the call cannot cost more than the one price that was expected. The cost of a call's most units is a rate like the others, unless the app itself has asked for more.

**Set aside.** Refusing every rise outright fails calls for as long as gateways differ. Fetching that gateway's table does not work through a relay, which has one copy for all.

**Tests.** `a_second_rise_is_measured_from_what_was_accepted_before_it_is_fetched`, `a_gateway_that_lacks_a_cut_in_prices_is_paid_what_was_accepted` and `no_rise_hides_in_the_most_units_of_a_call` failed before the fix.

**Cost.** A call that meets a dearer gateway is uploaded twice, and costs one look-up in the store. The wallet then fetches the prices, at most every 10 s, so after a rise that is about one call for each wallet.
A provider that more than doubles `max_units` needs its users' `prices --accept`. A refusal gains the field `rates`.

## A rise inside a batch

The model that made this fix reported what it left: until the prices were fetched, a JSON-RPC batch was held to twice its accepted price as a whole. A cheap method's rise by 91 times was paid beside a dear method.

A gateway names only the sum. So the wallet now agrees to a higher one only if it is no more than was accepted, or if the whole difference would be allowed for each method alone. Otherwise it fetches the prices, and judges by those.
Naming every method in the header was set aside, since a batch may have more than a head can hold.

`no_methods_rise_hides_in_a_batch_before_the_prices_are_fetched` failed without this. The cost is that a mixed batch may get a retryable 503 while a modest rise has reached most gateways and not its relay's copy.
