# A restored wallet withdrew again, or printed another payout's voucher

Covers `backup-withdraws-again` and `backup-gives-wrong-voucher`. Found by a model that tested the wallet.

**How it showed.** Once billing had redeemed a voucher, a backup from before it booked the payout as spent by another copy, and the same command withdrew again. With
several payouts in billing's hold, it printed a voucher for whichever came first.

**Cause.** The store keeps no request. A backup saw that a ticket was paid out, or had a refund of nothing, and nothing more. It could tell neither a redeemed payout from
a call that used up its lane, nor one payee from another.

**Fix.** The wallet chooses one thing that the store keeps and hands back: the salt. A payout's salt is now a nonce of 16 bits and two keyed hashes of 24 bits. One marks it as a payout,
and the other covers the request, and so the payee. Any copy can check both, and to everyone else the salt is as random as before. The short nonce is safe because a repeated salt
leaks only the difference of two states, and every payout's state is zero. The epoch is hashed too, since the wallet finds an attempt by its salt and then demands that attempt's epoch.

The first plan was a flag in the gateway's answer, and a question to the owner whenever a payout of unknown payee fitted. That could not tell equal amounts apart, needed new
gateways for a redeemed payout, and would have asked for ever after.

One question is left. A payout's salt names its first reference only, so an open payout for another reference may be one that was later given this one. If its amount fits, `withdraw` stops
and offers `--instead-of` or `--new`.

**Tests.** `a_restored_wallet_knows_which_payout_is_whose_redeemed_or_not` and `a_restored_wallet_books_a_redeemed_payout_as_withdrawn`. The model now demands the exact `withdrawn` on
the seeds that put backups back, which it had excused.
Both were seen to fail with the mark unread.

**Limits.** Payouts that a wallet of 0.3.0 made have random salts. An open one is still taken if it is the only one that fits.
Redeemed ones, and references from `--instead-of`, took [a later fix](second-reference-withdraws-again.md).

**Cost.** A payout never uses a proof that was prepared ahead. Two optional fields in the wallet's state.
