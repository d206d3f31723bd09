# `balance` ties a wallet's first call to its deposit

**Fixed.** `balance-shows-first-ticket` was found by the first independent check of 0.3.0, whose testers were models.

`balance` asks about the ticket that the wallet would spend next, to learn whether another copy has spent it. Just after a payment that is the deposit's own ticket,
and the first call then shows the same nullifier.

The store is keyed by a hash of the whole nullifier, so there is no way to ask about a ticket without naming it. Each way round gives up something else:

| Tried | Result |
|---|---|
| Do not ask about an unspent deposit | Built and run. A snapshot from before the first call, or an original whose copy did all the spending, then shows money that is gone. Four tests fail, among them `one_look_up_tells_a_wallet_whether_it_is_an_old_copy`. That trades a link for a wrong figure |
| Do not ask while the deposit is young | Not built. The figure is as wrong in that time, and a later `balance` shows the ticket all the same |
| Renew the lane before its first call, as is done for a ticket that was shown with another request | Built and run, and the script passes. But the balance then falls by more than the first call's receipt, which broke one of 14 other scripts and one of 12 cluster tests that were tried with it. Nearly every wallet would pay that fee for each deposit, and under `call` the renewal comes one proof before the call, so on a quiet deployment timing links what the nullifier did |
| Renew only if the call comes some time after the `balance` | Not built. The same link by timing remains, and whether a call costs a fee would depend on a race with the clock |

**How it ended.** We took the third, since a fee of $0.000001 for each deposit is a small price for a link that no waiting could break. It is one more condition in `turn_needed`, and the
model asserts that no plan pays for a call from a deposit's ticket. The renewal comes with the first call and no sooner, or `balance` would show the next ticket instead.

It costs `call` a base fee and a proof, once for each deposit. `serve`, `sign` and the library pay nothing more for a first deposit, since they split a lane off it anyway. A deposit can no longer
pay for a call that reserves every nano-dollar of it. What is left is timing: on a quiet deployment the call follows its renewal, as it follows any split.
