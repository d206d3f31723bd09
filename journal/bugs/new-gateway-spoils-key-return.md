# A gateway that restarted with the ledger got the sealing keys replaced

`new-gateway-spoils-key-return` was found by a model that tested [the return of the keys](ledger-restarts-stop-wallets.md).

**How it showed.** When one gateway restarted with the ledger, the keys were replaced although another gateway held them. After four such restarts a running wallet failed every call.

**Cause.** To save time after a power cut, the leader stopped waiting if the first gateway to ask had no keys. But such a gateway asks ten times as often as one that has them, and so mostly came first.

**Fix.** The leader always waits the 5 s. A gateway that starts waits for that too, or it would be ready and fail every sealed call.

**Test.** `a_gateway_without_keys_does_not_end_the_wait_for_the_old_ones`, which was seen to fail without the fix.

**Cost.** After a restart of the ledger and all gateways, calls resume up to 5 s later. Beside a ledger of 0.2.0, which has no keys, a gateway starts 6 s later.
