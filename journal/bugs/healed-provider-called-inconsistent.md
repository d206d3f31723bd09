# A proxy called a provider inconsistent that had just caught up

`healed-provider-called-inconsistent` was found by a model that tested the core under faults. 0.3.0 has it too.

**How it showed.** A proxy had [fallen back](../falling-back.md) to an older root. The ledger returned and published a newer one, and the owner ran `balance`. The proxy then refused every call for up to 10 s
with `provider_inconsistent`, and advised a repair.

**Cause.** The proxy judged the heads of its last fetch against the shared state, which the other process had moved on. The root that it had fallen back to was now too old to go back to.

**Fix.** If the state has a head beyond the one that the proxy held at that fetch, it fetches again before it judges. A provider cannot bring on such a fetch by refusing a call, only by what it shows the wallet's other process.

**Test.** `a_wallet_that_fell_back_goes_on_once_another_process_has_seen_a_newer_head`, which fails without the fix.

**Cost.** One fetch outside the schedule, and 0.2 s for the calls that meet it.
