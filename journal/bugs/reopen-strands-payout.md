# After `reopen`, a payout that the store had forgotten never ended

Covers `reopen-strands-voided-voucher` and `reopen-freezes-wallet-at-next-rotation`, both found by a model that tested 0.4.0 against its promises.

**How it showed.** Two store nodes lost their disks just after a withdrawal, and the operator reopened the shards. A void of that voucher brought nothing back. If billing redeemed it instead, the wallet stopped for good at the next rotation, with $19 that never crossed.

**Cause.** The wallet showed a payout's counterfoil only once the payout was a lifetime old, as if pruning were the store's only way to forget. Until then each look-up went to the store and said `not_spent`, which a wallet with a voucher rightly disbelieves. So the ledger was never asked, and a crossing waits for every payout.
Before notes, the same rule made the wallet give up a lapsed payout as `withdrawn_in_doubt`.

**Fix.** In both schemes the wallet shows the counterfoil in every look-up. Gateways already went by the payout's age and not by the counterfoil's presence, so those of 0.4.0 answer rightly, and a young voucher is not voided.

**What lost.** Showing it only after `not_spent` keeps the special case and adds a round trip. Proving the payout again would file a second record with another salt, and so allow two refund tickets.

**Tests.** `a_payout_that_a_reopened_shard_has_forgotten_ends_as_any_other` with notes, and `a_lapsed_payout_comes_back_although_a_reopened_shard_has_forgotten_it` without.
Both wallet models' gateways voided any payout whose counterfoil was shown, which real ones never did. They now go by its age.

**Cost.** A look-up of a payout is 169 bytes longer, and no longer needs the payout's shard. It shows nothing new, since the nullifier named the payout already.
