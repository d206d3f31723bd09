# A route that became free ran again and again

`route-made-free-runs-again`, found by a model that tested the clients.

A running proxy keeps its prices for a minute, and so sent a spend to a route that had just become free. The gateway served the request, claimed nothing and
sent no ticket. The wallet took that for a stranger's reply and offered the spend again for 30 s: 122 runs, and then a 502.

The gateway now refuses a spend on a free route as `payment_required`, so that no wallet of any release runs anything. The wallet fetches the prices, takes
its spend back if a relay has had it, and sends the request as a free one. In the other direction, a free request that is refused for want of payment has the
wallet fetch the prices for the next.

Test: `a_route_that_becomes_free_is_called_without_a_spend`. Cost: one base fee for a relayed call that meets the change.
