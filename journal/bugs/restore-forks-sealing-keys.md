# A restored ledger took back retired sealing keys

`restore-forks-sealing-keys` was found by a model that tested [the fix before](restores-stop-wallets.md), which caused it.

**How it showed.** A gateway had been cut off for two turns of the keys, and was first to reach the restored ledger. Every gateway went back to a retired key, and then got a second key of a number that it had used. Calls through the relay stalled for 20 s.

**Cause.** The ledger took the first keys that were its own and had not expired. With daily epochs, they can be two days old.

**Fix.** It takes none that the gateway has held for a whole period. Keys that are two turns behind are at least that old. If no gateway has younger ones, it makes new keys with a higher number.

**What lost.** Collecting offers for 5 s and taking the highest. That delays every restore, and takes the old keys all the same if the other gateways are late.

**Test.** `a_restored_ledger_takes_back_true_keys_once_it_knows_who_is_revoked` has keys on each side of that age, and was seen to fail without the fix.

**Cost and limits.** A restore that outlasts the keys' period counts as one change out of turn. Keys that are one turn behind can still be taken, from a gateway that started in the last period and was then cut off.
That forks no key that a wallet has seen. The two rings differ only in the newer one's next key, which is never published, each opens the other's current key, and they are one again at the next turn.
A wallet that meets both counts one change out of turn, as it would for new keys. `gateways_open_each_others_keys_after_a_restored_ledger_has_taken_back_the_ring_before` shows the gateways' part.
