# An old backup showed a voided payout as withdrawn

A model that worked on voids found this by reading.

**How it showed.** A wallet's backup knew of an open payout, which was then voided. If the backup first ran over a lifetime after the payout, it counted that amount as `withdrawn`.

**Cause.** The store has forgotten the payout by then, and a look-up says only that the ticket is not found. A redeemed payout gets the same answer.

**Fix.** The ledger knows, and the wallet lacked only a way to ask it without the store's record. The [counterfoil](early-renewal-loses-voucher.md) is that record, and a backup holds it too. The backup gets the very refund ticket that the original got.

A backup that 0.3.0 wrote has no counterfoil, and nothing can make one once the store has forgotten. Counting such a payout as expired would be wrong for the usual one, which was paid. So it stays `withdrawn`, and `balance` says that it may not have been paid.

**Tests.** `a_backup_of_any_age_learns_that_its_payout_was_voided`, which failed before, and `a_forgotten_payout_with_no_counterfoil_is_shown_as_in_doubt`.

**Cost.** `Balance` has the new field `withdrawn_in_doubt`.
