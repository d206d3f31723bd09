# A pause for unsteady keys looked like a final error

It has no script. A model that tested the wallet gave it as a lead.

**How it showed.** After four sealing keys out of turn, the proxy answered 502 with `x-should-retry: false`, which is also how it reports a call that may have run.

**Cause.** The error was filed with those that halt a wallet until `repair`. But nothing has been spent, and the pause ends by itself within a key's period.

**Fix.** It is a retryable 503, and `Error::is_transient` says so. The wallet does not retry it by itself, since it outlasts a call's patience.

**Test.** `keys_and_prices_that_the_provider_made_for_one_wallet_are_noticed` now asks the proxy too, and failed before the fix. The fix costs nothing.
