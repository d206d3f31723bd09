# An old backup from before notes called the wallet's spending a loss

**Found by** a model that read the journal, and held on real processes by `a_backup_past_the_lifetime_reports_what_it_cannot_reach_unless_that_has_crossed`.

**How it showed.** The backup found all the money in the pages. Yet `balance` failed until `repair --accept-loss`, over what had been spent since.

**Cause.** Its old lanes could not be followed, so all of them were out of reach. Only what the pages showed came off that.

**Fix.** Nothing is out of reach once no more can cross: the pages list every deposit from before notes, or they list some and the change is a lifetime old. The rest is then entered as another copy's spending.
Recording on a page what had crossed would have needed a new format, and would not help wallets that have crossed already.

**Cost.** None. A wallet with an unused gate still reports the doubt within that lifetime, since a newer state may really hold money for it.
