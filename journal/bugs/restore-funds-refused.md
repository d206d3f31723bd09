# A restore funded deposits that had been refused

Script: `restore-funds-refused`, found by the first independent check of 0.3.0, by a model.

**How it showed.** Billing's list held a slip of $200,000 that the ledger had refused as too large. `restore` funded it and exited 0.

**Cause.** The manual has billing list every deposit, answered or not, and a refused one looks like an unanswered one. `restore` funded them all, with a made-up epoch and without the limits on amounts.

**Fix.** A record is funded only on evidence that the lost ledger funded it: a place under a signed root, or an index. The others are listed, and billing sends them again, so that the running ledger judges them. Applying the limits in `restore`
would not have done: they may have changed, and a code that was refused as not yet begun would pass. A record whose index lies under the root but which is not in the tree is now refused, where it used to be added at the end.
A payment id now goes only to a deposit of the same code and amount, since a refused slip could lend its id to the corrected deposit.

**Tests.** `restore::a_record_with_no_index_and_under_no_head_is_listed_and_not_funded` and `an_index_that_no_head_accounts_for_is_refused`.

**Cost.** One more step for billing after a restore. A code that expires in between is refused, and billing returns that payment.
