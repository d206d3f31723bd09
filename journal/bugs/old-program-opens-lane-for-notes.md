# A deposit that an old program found after the change to notes stopped the wallet

**Found by** `tests/upgrade`, in the scene `wallets_into_notes`. An upgraded wallet's call ended in "the provider has changed to a scheme that this money cannot move to".

**Cause.** Until a head announces a checkpoint, 0.3.1 can follow a ledger that has changed to notes. It made a code in that time, found the deposit, and saved a lane for it. The upgraded
wallet took the same deposit into its purses, by its path, and kept the lane too. So it counted the money twice, and at the next rotation tried to move the lane with a Groth16 proof.

The scene meets this only on a machine that is quick enough to beat the first announcement. The model has no old program after the switch.

**Fix.** Lanes give up such a deposit when they give up their gates into notes. The old program cannot have spent from it, since upgraded gateways refuse its spends.

**Test.** `a_deposit_of_notes_that_0_3_1_took_for_a_lane_goes_to_the_purses_once`, in `crates/wallet-core/src/lanes/bridges.rs`.

**A second case.** A model that reviewed the fix found one more by reading. If a ledger's restore had lost such a deposit, and billing sent it again after the upgrade, `fit_to` revived the lane after `hand_over` had run.
`balance` then counted it twice until the next reconciliation. One try on real processes did not show it, probably since a command reconciles more than once.
`so_does_one_that_a_restore_lost_and_billing_sent_again` shows it in one step. `State::reconcile` now fits the lanes first and hands over afterwards, which costs nothing.
