# A provider got an app's user ids past the wallet

Found by a model in the first independent check of 0.3.0.

**How it showed.** `user`, `metadata`, `prompt_cache_key` and `safety_identifier` reached the backend, with no note. The provider sold chat as a per-call route
without its `/v1`, or answered with a 307 to another route, to which the SDK sent its original body.

**Cause.** Outside the routes for models, a request was known by its exact path, after the proxy had rewritten that to suit the provider's table.

**Fix.** A request is known by how its path ends. The SDK writes the ending, and all before it is a base URL that the provider hands out, so `/openai/v1` and Azure's
`/deployments/NAME` are covered too. A chat need no longer name a model to count. The ending alone [proved too wide](other-api-taken-for-model.md). `Location` is withheld from any redirect after which a client would repeat a request
other than a `GET`.

**Set aside.** Judging by the body alone would take any API with `model` and `prompt` for a vendor's, and refuse its own fields as unknown.

**Tests.** `a_model_request_loses_its_ids_wherever_and_however_it_is_sold` and `a_redirect_has_nothing_sent_again_and_leads_to_no_dear_new_route` failed before the fix.

**Cost.** An honest 307, as for a missing final slash, is no longer followed. The app sees the status, and stderr says why.
