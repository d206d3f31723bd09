# A few restarts of the ledger stopped every running wallet

Script: `ledger-restarts-stop-wallets`, found by the first independent check of 0.3.0, by a model.

**How it showed.** After four restarts of all ledger nodes in an hour, a running wallet failed every call on a healthy cluster. Eight emergency rotations did the same.

**Cause.** Sealing keys live only in memory, so each restart made new ones. A wallet counts keys that change out of turn, since a provider could sort its users by them.

**Fix.** Running gateways still have the keys, and now hand them back. A stolen gateway could return older ones, or true public keys with false secrets, so the leader first logs a hash of every byte of each set, and only the last is taken. A restore clears the hash.
The keys' age comes back too, as the larger of the gateway's and the ledger's count, or frequent restarts would keep one key for ever. A leader waits 5 s for them, [whoever asks meanwhile](new-gateway-spoils-key-return.md).

The wallet excuses a key that is replaced in its last epoch, once for each epoch that it has seen begin. It goes by epochs and not by signed switches, which its keyring does not see. A provider gains at most one more change for each epoch that it ends for everybody.

A first version made new keys at once in its test. It noted no hash before the format had been raised, which at a founding is a moment after the first keys, and it looked for the hash before the node had applied its log.

**Tests.** `sealing::a_gateway_can_hand_back_the_last_keys_and_no_others`, and `keys_that_turn_early_because_epochs_were_cut_short_do_not_stop_the_wallet`.

**Cost and limits.** A log entry and a request in format 3. Keys now turn only while a write can be committed. Power cuts that take the gateways too still count against the wallet's limit, and it still reports that as final.
