# A running proxy paid a thirtyfold rise unseen

`price-rise-paid-unseen`, found by a model that tested the clients.

The wallet checks consent against its own copy of the prices, which may be a minute old, and the gateway charges by the new ones. Only a reserve that was too
small made the wallet look again, and a tier often has room for far more than double.

Each call now names the rates that it was priced at, and a gateway refuses it if one of its own is over twice that. The wallet then fetches the prices and
asks for consent. Two stricter rules were rejected. Refusing every rise would fail calls for as long as gateways differ during a change of prices. Sending the
owner's own limits would mark that wallet's calls.

Test: `a_rate_that_has_more_than_doubled_is_not_paid_unseen`.

Cost: a header of about 150 bytes, which older gateways ignore. An owner who is already paying an unaccepted rise can pay up to twice that for a minute after a second rise.
[A later fix](second-price-rise-paid-unseen.md) replaced this rule.
