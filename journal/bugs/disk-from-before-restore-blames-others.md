# A ledger disk from before a restore never caught up, and blamed the sound nodes

Script: `disk-from-before-restore-blames-others`, found by a model that tested the core.

**How it showed.** One ledger node came back on a disk from before a restore. It waited for good, and `status` named the two sound nodes in the sentence that says to empty data directories. A restart of one of those then stopped all deposits.

**Cause.** A rejoin waits while the nodes hold different histories, and named those that differed from the longest log. A restore starts the log again, so the longest was the old one.

**Fix.** A node gives up its file as it does a damaged one, if a majority of the members hold a history that was restored from its own and it is a member too. To the rejoin's rule that is an empty disk, which its model covers.
One restored node beside a running ledger is no majority, so a restore by mistake still harms nothing. Where the nodes do wait, the message names those outside the history that most hold, or the later one in a tie.

**Test.** `one_disk_from_before_a_restore_is_named_and_gives_way_to_the_restored_majority`.

**Cost and limits.** None. A disk of another restore of the same backup still waits for the operator, since the histories do not say which is wanted.
