# An unredeemed payout expired, though its wallet was renewed in time

`early-renewal-loses-voucher` was found by a model that tested the wallet. [A first fix](bug-early-wallet-loses-voucher.md) only made `balance` give the date.

**How it showed.** Nobody redeemed a voucher of $19. The wallet was renewed a third of a lifetime later, and again in under a lifetime from then. The $19 was gone.

**Cause.** A payout's refund needs two things that last one lifetime: the store's record, and the payout's own epoch, which the refund ticket names.

**Fix.** Two ways had been ruled out, each for a reason that the other half of this fix removes ([W8](../docs/payouts.md#the-rules)).

- A refund on sight of the voucher would let the wallet choose its sealed state. So a gateway now hands over the whole record under a keyed hash, as a *counterfoil*, and takes that in place of the store's.
- A refund of a later epoch would be a second refund ticket, beside the one that a gateway of 0.3.0 signs. But no gateway signs any ticket for a payout until the ledger has closed its id. So the ledger picks the epoch when it closes one,
  records it in the void, and never tells the old question about that void.

Our first plan was to wait until a ticket of the old epoch had expired. That leaves two epochs in which nothing works, and a gateway that lags would still have taken such a ticket.

The wallet believes a later epoch only for a payout that is a lifetime old, and only within that generation. A payout of 0.3.0 gets its counterfoil at the next `renew`.

**Tests.** `a_payout_that_the_store_has_forgotten_comes_back_and_a_backup_learns_that`, and in the model `an_unredeemed_payout_comes_back_however_early_its_wallet_renews_and_however_late_it_returns`. Both were seen to fail with the counterfoil unused.
The ledger's rule has `a_payout_is_renewed_once_and_only_if_it_never_had_a_refund_ticket`.

**Cost.** An optional field in two replies and in the wallet's state, a parameter of the look-up, and an entry and a question in the ledger's format 3. `renew` looks up a payout of 0.3.0, which shows the provider that its customer's wallet is awake.

**Still open.** If the refund key also changes between the two renewals, the money is still lost (`a_payout_that_lapsed_at_a_switch_comes_back_to_a_wallet_that_renewed_early`). So it is after a restore that may have lost voids, and `balance` still gives the date.
A switch closes every id at once, with no record, so nobody knows whether a refund ticket has been signed for one. There are three ways on, which we worked through and did not build.

| Way | Why not |
|---|---|
| Every lapse names the generation's last epoch | Wallets of 0.3.0 refuse such a ticket, and the store does not show which release made a payout |
| Only a counterfoil gets that epoch | One spend then has two refund tickets, against promise 4. Both are signed after the switch, so a spend of either would mostly find the other. But a gateway that lags by an epoch files one too early for that, and credit is minted |
| The ledger records each lapse before it tells it | [No wallet with a lapsed voucher crosses while the ledger is down](bug-old-payout-needs-ledger.md). The records need a daily limit against made-up ids, which a stolen gateway would use up just when everyone must cross |
