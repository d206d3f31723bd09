# Behind nginx, answers were forgotten or cut short

**How it showed.** Both were found by reading. A busy gateway forgot an answer after 30 s if nginx had taken it. And the package could lose the last bytes of a reply that its backend broke off, and then hang.

**Cause.** No word of an answer counted as its arrival, and so did a proxy's next request. A broken answer ended with a reset, at which HTTP libraries drop what they hold, and only `quietmeter relay` turned that into an end.

**Fix.** Silence is doubt, and such an answer is [parked](../parking.md). The gateway itself ends a broken sealed answer with no reset.

**Tests.** `an_answer_that_a_proxy_has_taken_is_on_two_disks_and_one_that_has_arrived_is_on_none`, `an_answer_that_only_nginx_has_taken_outlasts_a_minutes_outage_at_a_busy_gateway`
and `a_sealed_answer_that_its_backend_breaks_off_ends_with_no_reset_and_no_last_chunk`.
