# A second upgrade took true disks for outdated ones

Found by a model that tested the fix for [outdated disks](two-old-disks-run-twice.md), which caused it.

**How it showed.** Store nodes were upgraded, went back to 0.3.0, and were upgraded again together. Their shards stayed shut.

**Cause.** The ledger kept the marks of the first upgrade, and 0.3.0 makes none. A disk with no mark is lower than any.

**Fix.** Version 0.3.0 does write down each view that names it. A view above the mark's incarnation proves that a later process ran on the disk. The first start of this release turns that into a note of a rejoin, before it writes
a view of its own. Version 0.2.0 keeps no views, so a node makes no mark while it could still go back to that.

Trusting every unmarked disk would trust backups from before the upgrade. Reading the views at every start would trust such a backup at its second.

**Tests.** `disks_that_the_last_release_has_filled_since_the_last_marks_are_true_ones` and `copies_from_before_an_upgrade_stay_outdated_however_often_they_start`. `planted.toml` puts back the bug and the second mistake, and each fails them. Only the script runs 0.3.0 itself.

**Cost.** An old backup on which 0.3.0 has been started counts as whole, as it does for 0.3.0.

**How it ended.** The script went when nodes [stopped serving 0.3.0](../old-programs.md). The two tests remain, since such disks must still open.
