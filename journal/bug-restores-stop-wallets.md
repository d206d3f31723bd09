# Four restores in an hour stop running wallets

`restores-stop-wallets` began as a lead from a model that tested the real system.

**How it shows.** After the fourth restore of the ledger within an hour, a running wallet proxy answers paid calls with 503 `provider_inconsistent`, until the first change is an hour old or the proxy is restarted.

**Cause.** Each restore makes new sealing keys, and a wallet allows three changes out of turn in a period, since a provider could sort its users by their keys.

**Still open.** After a [restart](bug-ledger-restarts-stop-wallets.md) gateways hand the keys back, and the ledger checks them against a hash in its log. A restore has lost that hash, so it would have to take a gateway's word, and a stolen one
could return keys that it has kept. The wallet cannot excuse a restore either, since the provider could claim one for each user. Neither was built, as each trades privacy for a rare wait. The script is expected to fail.
