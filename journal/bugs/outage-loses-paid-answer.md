# An outage of 40 s lost a paid answer

Script: `forty-second-outage-loses-paid-answer`. The manual of 0.4.0 listed it as a limit, and a model showed it on real processes.

**How it showed.** The relays were down for 40 s while a model worked. The call was charged, and the app was told that its refund was safe.

**Cause.** A row, a running call without a link, and the wallet's tries all lasted 30 s.

**Fix.** Each lasts [up to ten minutes, as the gateway's memory allows](../settling-after-delivery.md). That page has the costs, and what is left.

**Tests.** `answers_outlive_a_line_to_their_relay_that_is_silent_for_long`, `paid_rows_stay_for_ten_minutes_as_room_allows_and_delivered_ones_give_way_first` and
`a_paid_call_that_may_have_run_waits_ten_minutes_for_an_outage_to_end`.
