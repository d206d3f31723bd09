# A wallet that was renewed early lost its unredeemed payout

`early-wallet-loses-voucher` was found by a model that tested [the fix for emptied wallets](emptied-wallet-loses-voucher.md).

**How it showed.** Nobody redeemed a voucher of $19. The wallet was renewed a third of a lifetime later, and again within the date that `balance` then gave. The $19 had expired by then.

**Cause.** `expires_at` left payouts out, so the date was false. Like any credit, a payout has to be touched within a lifetime. Unlike other credit, touching it early does nothing.

**Fix.** `expires_at` and `last_epoch` include the last epoch in which an open payout can be voided, so a wallet or a program that keeps to them loses nothing. `balance` and `renew` print the first such date too.

**Why the early renewal cannot save it.** There are three ways, and each does harm.

- Voiding at once. A renewal can come a minute after the payout, when the voucher is in billing's hold. A daily `renew` would then destroy every voucher, and no fixed age is safe for both sides.
- Refunding after the store has pruned the payout, on sight of the voucher. The voucher does not hold the sealed state, so the wallet would choose it, and mint.
- Keeping payouts longer, with a refund of a later epoch. Gateways of 0.3.0 sign the payout's own epoch for the same nullifier. A ticket is searched for only from its epoch on, so the two refund tickets could each be spent.

A wallet that misses the date can still hand in its voucher until the next rotation.

**Tests.** `an_early_renewal_does_not_hide_the_deadline_of_a_payout` was seen to fail without the fix. In the model, `a_wallet_that_keeps_to_its_deadlines_gets_an_unredeemed_payout_back` tries every first renewal in twelve lifetimes.
The script now renews by the date that `balance` gives, in place of a fixed one.

**Cost.** The wallet does not ask about a young payout, so it also gives that date for one that has been redeemed. `Balance` has a new field.

A second reader found the changed script weaker than the first, which renews at a fixed, early date and still lost the voucher. That took [a fix of its own](early-renewal-loses-voucher.md), which joins the last two ways.
