# `balance` ties a wallet's first call to its deposit

**Still open.** `balance-shows-first-ticket` was found by the first independent check of 0.3.0, whose testers were models.

`balance` asks about the ticket that the wallet would spend next, to learn whether another copy has spent it. Just after a payment that is the deposit's own ticket,
and the first call then shows the same nullifier.

The store is keyed by a hash of the whole nullifier, so there is no way to ask about a ticket without naming it. Each way round gives up something else:

| Tried | Result |
|---|---|
| Do not ask about an unspent deposit | Built and run. A snapshot from before the first call, or an original whose copy did all the spending, then shows money that is gone. Four tests fail, among them `one_look_up_tells_a_wallet_whether_it_is_an_old_copy`. That trades a link for a wrong figure |
| Do not ask while the deposit is young | Not built. The figure is as wrong in that time, and a later `balance` shows the ticket all the same |
| Renew the lane before its first call, as is done for a ticket that was shown with another request | Not built. Nearly every wallet would pay a fee for each deposit, and under `call` the renewal comes just before the call, so timing would link what the nullifier did |

The last is the one to build if a fee for each deposit is acceptable. A wallet that waits two epochs before its first call renews first anyway, and is not affected.
