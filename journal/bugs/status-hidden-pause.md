# A restore's pause of payouts did not show

Script: `status-hidden-pause`, found by the first independent check of 0.3.0, by a model.

**Cause.** The gauge behind `status` and the alert showed a pause only while payouts were on. They may be off in the backup and have been turned on since, and a wallet that has withdrawn then waits for a replay that nobody knows is due.

**Fix.** A restore's pause always shows. So every restore now ends with `payouts resume`, also where payouts were never on.

**Test.** `a_killed_nodes_file_holds_every_deposit_that_it_confirmed` restores a ledger whose payouts are off, and waits for the note.
