# Keys in a query, and ids below the top level, reached the provider

**Symptom.** `?key=` and `prompt_cache_options.comparison_response_id` linked calls.

**Cause.** The wallet judged only headers and top-level fields.

**Fix.** [It judges the query and every depth](../unchanged-requests.md#what-passes).

**Tests.** `no_key_leaves_in_a_query_a_path_or_a_value` and the one after it.
