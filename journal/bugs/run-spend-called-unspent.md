# A spend that ran was called `not_spent`

Found by a model that tested the core.

**How it showed.** A gateway died mid-call while a copy of the wallet offered the same ticket with a proof of the next epoch. Afterwards a look-up for the spend that had run said `not_spent`.

**Cause.** A recovery took the claim with the highest floor, so as to pass the horizon, and its own losing claim was one of the candidates. The refund was then filed under the loser's epoch and salt.

**Fix.** A recovery takes the claim that most replicas show, and of equals the earliest. It turns to the highest floor only once a replica has answered that a floor is behind its horizon.
No safety rule changed: the model already let a recovery carry either claim. The gateway's half is that a replay is searched for up to the newest epoch before it is called stale.

**What remains.** If only two replicas answer, one with each claim, and the later proof was the one that ran, the refund is filed under the earlier one's epoch. Nothing stored says which of the two won.

**Test.** `an_orphan_that_a_later_proof_recovers_is_refunded_on_its_own_terms`. `planted.toml` puts the bug back.

**Cost.** One more round in a recovery whose stored floor is behind the horizon.
