# An unredeemed payout expired, though its wallet was renewed in time

`early-renewal-loses-voucher` was found by a model that tested the wallet. [A first fix](early-wallet-loses-voucher.md) only made `balance` give the date.

**How it showed.** Nobody redeemed a voucher of $19. The wallet was renewed a third of a lifetime later, and again in under a lifetime from then. The $19 was gone.

**Cause.** A payout's refund needs two things that last one lifetime: the store's record, and the payout's own epoch, which the refund ticket names.

**Fix.** Two ways had been ruled out, each for a reason that the other half of this fix removes ([W8](../../docs/spec/payouts.md)).

- A refund on sight of the voucher would let the wallet choose its sealed state. So a gateway now hands over the whole record under a keyed hash, as a *counterfoil*, and takes that in place of the store's.
- A refund of a later epoch would be a second refund ticket, beside the one that a gateway of 0.3.0 signs. But no gateway signs any ticket for a payout until the ledger has closed its id. So the ledger picks the epoch when it closes one,
  records it in the void, and never tells the old question about that void.

Our first plan was to wait until a ticket of the old epoch had expired. That leaves two epochs in which nothing works, and a gateway that lags would still have taken such a ticket.

The wallet believes a later epoch only for a payout that is a lifetime old, and only within that generation. A payout of 0.3.0 gets its counterfoil at the next `renew`.

**Tests.** `a_payout_that_the_store_has_forgotten_comes_back_and_a_backup_learns_that`, and in the model `an_unredeemed_payout_comes_back_however_early_its_wallet_renews_and_however_late_it_returns`. Both were seen to fail with the counterfoil unused.
The ledger's rule has `a_payout_is_renewed_once_and_only_if_it_never_had_a_refund_ticket`.

**Cost.** An optional field in two replies and in the wallet's state, a parameter of the look-up, and an entry and a question in the ledger's format 3. `renew` looks up a payout of 0.3.0, which shows the provider that its customer's wallet is awake.

That left payouts which billing had voided, or which had lapsed at a switch. They took [a record of who has been told](voided-payout-expires.md).
