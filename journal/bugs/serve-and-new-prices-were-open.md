# Any user could spend through `serve`, and a new model could cost anything

Both were warnings in the manual, which a model's review listed as harms by default.

**Other users.** `serve` now asks Linux whose each connection is, as [`run` did](run-open-to-other-users.md). A token for everyone would have broken each app that has a dummy key or sends none.
The proxy tries the question on a connection to itself as it starts. Where it gets no answer, it makes a token.

**New prices.** The first call to a new model, route or method accepted its price, and apps pick models from the provider's list. Asking for consent to each would stop apps whenever a provider adds a model,
so a new rate may be up to twice the dearest of its kind that the owner accepted. The first idea measured against all accepted tables. Each new model could then double the limit, so only the owner's own table counts,
also for later rises of what was new.

**Tests.** `serve_lets_another_user_spend_only_with_a_token`, which needs root, and `nothing_new_costs_over_twice_the_dearest_of_its_kind_without_consent`.
