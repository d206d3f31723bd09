# A third restore within 71 minutes never ended

Script: `restore-version-falls`, found by a model that tested the operator's tools, in a random drill.

**How it showed.** After a restore from a restored ledger's backup, and then one from an older backup, no store node noticed the last one, and the sealing key's number fell.

**Cause.** A restore's version was the date in microseconds or the backup's version plus 2^32, whichever was higher. That step is 71 minutes, so the second restore took a version from the future, and watchers ignore a lower one.

**Fix.** The long step is taken only if the date is plainly wrong, which is when it lies before the backup's version. Otherwise the step is one second's worth. Watchers could have named their history instead, but those of 0.3.0 cannot, and store nodes and sealing keys rely on rising numbers anyway.

**Test.** `versions_rise_from_one_restore_to_the_next_whichever_backup_each_is_from`.
It was seen to fail without the fix.

**What is left.** Two restores from one backup, on machines whose dates differ by more than the time between them, can still give a falling version. Restarting the store nodes, as the manual says, and then the gateways ends that.
