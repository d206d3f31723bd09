# Telling a customer where to pay, and taking the payment

## The problem

Under 0.2.0 nothing told a customer where to buy credit, and ethers showed an empty wallet only as "402 Payment Required". A provider who
took cards had to write its own TLS code, because the billing port's certificate did not name its address.

## Where the link travels

A link is a way to tag a user, so it must be the same for all, and a wallet must notice when it is not.

| Option | Verdict |
|---|---|
| In `v1/deployment` or `v1/prices` | Wallets of 0.2.0 refuse unknown fields there, and the deployment can never change |
| In the gateway's 402, as x402 does | Unsigned and made for each caller. A wallet with no funds also never gets as far as a gateway |
| A signed document of its own | One more path, cache entry, fetch and comparison, all copies of what the list of relays has |
| **In the signed list of relays** | Chosen. It is numbered, compared between two relays and cached by them, and no relay changed at all |

A direct wallet does not follow that list. It reads it at `init`, `gateways` and `deposit-code`, and a refusal shows what is stored. Fetching
it at a refusal would tell the provider that this address has just run out, minutes before a card payment.

## Making ethers show it

ethers reports only the status line of an HTTP error. The first idea was to answer 200 with a JSON-RPC error. But ethers rewrites those by method, so that
any failed `eth_call` becomes "missing revert data". So the proxy repeats its message as the status line's reason phrase, and keeps the 402.
viem shows the body, but takes the words "insufficient funds" to be about the user's ether. A JSON-RPC request is told "out of credit".

## A certificate for the billing port

The obvious fix was a second name in the node's certificate. Nodes of 0.2.0 refuse any certificate that has two, so a rolling upgrade would have cut the
ledger off. A second file would have needed its own renewal. The billing port therefore shows a second certificate for the same key, which follows the first in
`identity.pem`. Old nodes read only the first, and both are renewed in one write.

## The example

| Decision | Why |
|---|---|
| An event only names a payment, whose state is then fetched | Repeats, reordering and a refund that comes first stop being cases. It costs one request to Stripe an event |
| The amount is fixed on disk before the first try | A partial refund between two tries would otherwise make the repeat `other_amount` |
| The code is checked again before the first try | A code that the operator funded by hand names no payment, so the ledger would call the customer's deposit a repeat |
| `payment` is random, not an HMAC of Stripe's id | The order is stored anyway, and there is no key to lose |
| Stripe gets an order's id, and `Referrer-Policy: no-referrer` | It has no need of the code |

It has met Stripe's SDK and a mock, and never Stripe itself.
