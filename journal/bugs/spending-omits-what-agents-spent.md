# `spending` left allowances out, and counted money that had come back

`spending-omits-what-agents-spent` and `recovered-import-counts-its-purse-as-spent` were found by testers of 0.5.0, which were models.

**How it showed.** An agent spent $0.40 of an allowance, and `spending` totalled a few fees. A wallet that had imported old credit and spent $1 was recovered from its words, and totalled $7.50.

**Cause.** It added up some kinds of entry, and knew of none that gives money back. In the second case the history has $7.50 as another copy's spending, and then $6.50 as found again.

**Fix.** Before it adds, it sets what came back against what had left, the newest first. Grants count as spent, less what was taken back or may still be in allowances. Money that was found again is set against expiries first, since that is what it usually is, and then against other copies' spending.

**Tests.** The first script, and `money_that_has_come_back_or_still_can_was_not_spent`. That has the second's entries, since its script needs a program from before 0.5.0.

**Limits.** An owner's history does not say when an agent spent, so that counts on the day of a grant. The recovered import's history still has its deposit as expired and then found again.
