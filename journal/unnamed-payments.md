# A second deposit that names no payment is in doubt

**The problem.** Billing may leave `payment` out. The ledger then answered `already_funded` both to a retry and to a customer's second payment of the same code and amount. Billing took that for success, and the second payment was lost.
The two requests are the same bytes, so no rule of the ledger can tell them apart.

| Option | Why it lost or won |
|---|---|
| Demand a `payment` | Safest, but it stops every deposit of such a billing system at the upgrade, though a first deposit is never in doubt. Nor does it help where the first was made by hand, or a restore has lost its name |
| Refuse the second as `other_payment` | After a timeout, billing would return money that had funded the code |
| **Answer `in_doubt`, with the index** | It is true, and no billing system takes it for success or refusal unawares. Its own records know whether it has sent that payment before |

The checkout example had found such deposits by sending a made-up payment, and had not done so when it looked for a refunded order's index. It could so take another's deposit for its own. It now goes by this answer in both places.
