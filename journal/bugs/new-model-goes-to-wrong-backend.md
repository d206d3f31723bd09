# A new model's prompts went to the default backend

Scripts: `new-model-goes-to-wrong-backend`, found by a tester of the operator's tools, and `offline-prices-pass-new-backend`, found by a tester of the fix.

**How it showed.** A model was added to the prices together with a pool of its own. Between the copy of the bundle and the restart, 5 of 5 prompts for it went to the default backend, which may be another company's.

**Cause.** A gateway reads its prices again within a second, and its pools only when it starts.

**Fix.** It keeps its old prices while `node.toml` routes calls differently from the running process, and `status` names it. `provision` writes the settings before the prices,
and refuses to write prices alone, without `secrets/`, when the pools or a backend's URL have changed. The first version forgot the URL.

**What lost.** Reloading the pools would make the wait needless, but it means draining connections to the old servers, which is a feature.

**Test.** `a_gateway_takes_no_new_prices_while_its_pools_wait_for_a_restart`, which failed before.

**Cost.** Any price change waits for the restart while a change of backends is pending. A `prices.toml` that is copied without its `node.toml` is still taken.
