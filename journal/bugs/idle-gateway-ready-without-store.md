# Gateways and relays said that they were ready when they could not serve

Scripts: `idle-gateway-ready-without-store` and `relay-without-tiles-is-ready`. Found by models, as testers.

**How it showed.** With every store node dead, a gateway stayed ready until a paid call had failed at it, and one that started so was ready at once. A relay that could get no tiles served old heads for good, and stayed ready.

**Cause.** Both took the absence of a complaint for health. The relay also counted heads as confirmed that it had accepted and could not show, and looked at its proving keys only until it was first ready.

**Fix.** A gateway whose claims got no answer in the last second looks up a random nullifier. If that fails it tries sixteen, twice, and is ready if any is answered. A store that says it is busy counts as reached.
So some lost shards take no gateway out of a balancer. Before, one failed claim could do that for a quarter of a second.

A relay is not ready once its copy of the tree has failed ten times in a row, which takes about 5 s, or once it has lacked a proving key of a generation in use for 5 s. Merely being behind does not count, or a rush of deposits would take every relay out.
A gateway's own copy of the tree is left out on purpose: it fails whenever the ledger is down, and wallets go on paying then.

**Tests.** `an_idle_gateway_notices_that_the_store_has_gone`, `a_gateway_that_starts_without_the_store_answers_and_is_not_ready`, `it_is_not_ready_while_it_cannot_get_the_tiles_of_a_new_root`,
and the end of `a_later_generations_head_is_shown_only_with_its_switch_and_its_keys_are_checked`. All four failed before.

**Cost.** One look-up a second from each idle gateway.
