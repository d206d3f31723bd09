# A power cut hid lost deposits

A tester, which is a model, lost the ledger's and most keepers' disks in a power cut that took the gateways too (`power-cut-hides-lost-deposits`). After the restore a deposit was gone, and nothing sent the operator to the steps that bring it back.

**Cause.** The ledger calls deposits lost only if a witness shows more, and gateways hold their milestones in memory. Nobody who is left knows.

**Fix.** Once the keepers' lists are lost, `status` says that the newest deposits may be missing, until payouts are resumed. The runbook has billing repeat them first, and any that is `funded` shows the loss.

**What was tried.** We first made the ledger count deposits as lost whenever no witness was left. It worked, but forced a rotation on every such restore, even of a backup that lacks nothing. That lapses every open voucher and ages all credit by an epoch, so it was taken out.
Gateways could also keep their milestones on disk, which would make the ledger sure. That was not tried. Until then, a loss that billing's repeats reveal gets its rotation from the operator, and a code that has expired meanwhile cannot be funded again.

**Test.** Every test that restores without the lists checks what `status` says.

**Cost.** One more question in `status`.
