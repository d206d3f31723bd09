# Tests that assumed an order, or a quick proof

**Found by** whole runs on a slow machine. In each the product was right.

| Test | How it showed | Cause | Now |
|---|---|---|---|
| `a_resume_or_a_stop_names_its_own_call_and_nothing_else` | A call's turns were 1, 3 and 4 | A try left on a connection that the test was just breaking. Random pauses of the test and the relay showed it in one run of eight, and starving it of cores in none of 15 | All else is asserted of every run. One that skips a turn is repeated, and five such fail. Calls that shared a count would skip every time |
| `a_gateway_that_thaws_starts_no_call_that_was_refunded_meanwhile` | `shard_unavailable` in place of `backend_failed` | It paused the gateway once the store showed the claim. That may be before the gateway has heard so, and only such a claim ends in that code. This is by reading | It waits until the gateway has counted the admission |
| `each_report_is_charged_and_counted_and_a_hang_up_reads_on_to_it` | Two charges had changed places | An answer comes before its ticket, so the next call can enter the history first | Each charge is checked before the next call. So it is in `speech_with_a_length…`, which had the same mistake |
| `credit_survives_any_sleep_within_its_lifetime_and_no_longer` | The proxy's renewals never arrived | Its epochs last a second, and a proof lasts two epochs | Whatever proves does so with the ledger frozen. The proxy must still renew by itself, five epochs before the end |

The wallet's other tests whose credit lasts under 100 s have epochs of 2 s or more, and those in `damage.rs` run alone. All of the former passed once, ten at a time on four cores, and are unchanged.
