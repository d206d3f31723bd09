# After a restore in mid-upgrade, the ledger asked for another restore

Noticed by a model that tested the operator's tools, and reproduced with the binaries of 0.3.0.

**How it showed.** The new `restore` was run on one node, and the two others started empty on 0.3.0. They stayed empty and asked for the restored node to be started. That one advised to bring back a lost disk or restore a backup.

**Cause.** A restore writes the newest format, which 0.3.0 cannot copy, and neither the command nor the manual said so. Nothing was lost, and the ledger opened once the two were upgraded.

**Fix.** The command, the manual and the waiting node now say to upgrade them. A restore in the older format would lack the guards that the new one keeps in its state.

**Test.** `two_empty_disks_of_three_stop_the_ledger` checks the node's advice.
