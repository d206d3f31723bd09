# An old backup shows a voided payout as withdrawn

A model that worked on voids found this by reading.

**How it shows.** A wallet's backup knows of an open payout, which is then voided. If the backup first runs over a lifetime after the payout, it counts that amount as `withdrawn`.

**Cause.** The store has forgotten the payout by then, and a look-up says only that the ticket is not found. A redeemed payout gets the same answer.

**Still open.** The ledger knows, but the wallet has no way to ask it without the store's record, and a new question is a change of protocol that was not tried. Counting all such payouts as expired would be wrong for the usual one,
which was paid. The test `a_backup_of_any_age_learns_that_its_payout_was_voided` is expected to fail.
