# A snapshot of a 0.3.0 wallet withdrew again for a second reference

`snapshot-misses-old-second-reference` was found by a model that tested upgrades and restores.

**How it showed.** A wallet of 0.3.0 withdrew $8, and a disk snapshot was taken. `--instead-of` then gave the payout a second reference. The snapshot was put back and upgraded, and `withdraw 8` for that reference made a second payout.

**Cause.** A snapshot learns of a further reference by its witness, or else from [the gateway's note](second-reference-withdraws-again.md). It looked for the note only if it might have been empty, and so have had no witness. But 0.3.0 spends no witness at all.

**Fix.** Every payout in a state that 0.3.0 wrote counts as one that may lack a witness, for as long as it is open.

**Test.** `a_snapshot_from_a_release_without_witnesses_asks_about_further_references_though_it_holds_money`, and the script.

**Cost.** One look-up for each such payout before a new one of that amount, or of `all`. It shows the provider that the two are one wallet's. A gateway of 0.3.0 files no note, so behind one the option must still be repeated.

**How it ended.** An old wallet [cannot pay at a new gateway](../old-programs.md) any more. So the script became part of `full_stop` in `tests/upgrade`, where the old build runs the cluster too.
