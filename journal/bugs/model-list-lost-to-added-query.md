# A strict backend lost its place in the list of models

Script: `model-list-lost-to-added-query`. Found by a tester of the meter's fixes, a model.

**How it showed.** With two pools, a backend that refuses unknown parameters had no models in `GET /v1/models`. 0.3.0 listed them.

**Cause.** To page the merged list, the gateway had begun to ask every pool with `?limit=1000`.

**Fix.** A pool is asked with no paging parameter, and again with that one only if its list says `has_more`. If that fails, its first page stands.

**Test.** In the gateway, `a_call_goes_to_the_pool_of_its_model_or_route_and_the_list_is_of_what_is_on_sale`, which now has one strict and one paging backend.

**Cost.** A second request to a pool that pages its list.
