# One node's wrong date went into the ledger for good

Covers `one-wrong-clock-misdates-the-audit` and `past-wrong-clock-keeps-restored-shards-shut`, found by a model that tested 0.4.0 with libfaketime.

**How it showed.** With the leader 40 days ahead for a few epochs, every later audit booked those epochs 40 days late. With it an hour ahead at a backup, the restored ledger refused every store node.

**Cause.** Ticks needed a majority's clocks, and dates only the leader's.

**Fix.** At each turn of the epoch the leader asks the members for their dates, and uses the first that a majority is within 30 s of. With no such date it asks again each second.

**What the fix broke.** It first asked once for each turn. With one follower wrong and the other briefly down at `rotate --now`, that epoch stayed dated a day late. The next tester found that, as `unagreed-date-misdates-the-audit`.

**What lost.** The median of those that answer: with one node of three down, that can be the wrong one.

**Tests.** Both scripts, which failed before, and `a_minority_of_clocks_sets_no_date`.

**Cost.** One more question between ledger nodes in each epoch. A node of 0.4.0 cannot answer it, so a new leader beside two old ones notes no date until a second is upgraded.

**Left.** An epoch in which no majority ever agrees keeps the date that was expected for it. Wrong dates that 0.4.0 noted stay. A node's own date still dates a move, and sets how far the map's version leaps after a vouch or a restore.
