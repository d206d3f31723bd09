# Four restores in an hour stopped running wallets

`restores-stop-wallets` began as a lead from a model that tested the real system.

**How it showed.** After the fourth restore of the ledger within an hour, a running wallet proxy answered paid calls with 503 `provider_inconsistent`, until the first change was an hour old or the proxy was restarted.

**Cause.** Each restore made new sealing keys, and a wallet allows three changes out of turn in a period, since a provider could sort its users by their keys.

**Fix.** After a [restart](ledger-restarts-stop-wallets.md) gateways hand the keys back, and the ledger checks them against a hash in its log. A restore has lost that hash, and we had thought that this left only a gateway's word. But the hash guards against two things, and
neither needs it.

- False secrets. The ledger has signed each public half, so it seals a message to that and opens it with the secret.
- Older keys, which a thief has kept. A gateway that is not revoked would be given the new ones anyway. So the ledger takes keys only once it knows who is revoked, and none that have expired.

**What lost.** Having the wallet excuse a restore. The provider could claim one for each user.

**Tests.** `a_restored_ledger_takes_back_true_keys_once_it_knows_who_is_revoked`, seen to fail without the fix, and `a_ring_is_genuine_only_with_its_own_secrets_in_order`.

The script of [`restore-version-falls`](restore-version-falls.md) wanted a higher key number after each restore. It holds if the very same key counts too, and a new one must still be higher.

**Cost and limits.** If no gateway has the keys, those that start after a restore wait up to 5 s. A restore in which all gateways or all store nodes are down still counts against the wallet's limit. A stolen gateway that is first to answer can cause one change out of turn.
