# Upkeep with notes gave up on a proof that came too late

**Found by** CI, twice in two runs: `renewals_go_on_under_their_cap_when_the_base_fee_has_risen` failed with notes, with "the epoch is too old; prove the same ticket again".
It had failed so before, and load was blamed.

**Cause.** The purses end an upkeep that was asked for at its first failure, so that a command waits out no outage. A refusal as stale counted as such a failure.
Calls, `renew` and the upkeep of Groth16's lanes all prove again. Without that, `Wallet::upkeep` failed, and a short program's call left ageing credit unrenewed for the rest of its epoch.

**Fix.** Upkeep is asked for again after such a refusal, with a call's patience.

**Test.** `upkeep_with_notes_proves_again_what_came_too_late` failed before.

**Cost.** A provider that calls every spend stale holds upkeep up for 12 s, as it does with Groth16.

**The first test was wrong too.** Its epochs last a second, so no retry helps on a machine where every proof takes two. It now pays with the ledger frozen (`within_one_epoch`), and asserts what it did.
Longer epochs would only have moved the limit.
