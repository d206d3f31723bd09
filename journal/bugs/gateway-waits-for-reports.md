# A gateway waited ten minutes for reports that could not come

Script: `gateway-waits-for-reports-that-cannot-come`, by a model. It also failed `promises storm --homes` at seed 638854.

**How it showed.** With every answer delivered, a gateway took ten minutes to stop.

**Cause.** [Waybills](../waybills.md) made silence mean "the caller may lack its answer", and a drain waited for each such row. But a report can be lost:

- The relay dies within the 2 s for which it holds a report.
- Its only gateway has stopped listening.
- The wallet drops a request before its head has reached the relay, which so never sees the waybill. A resume that the first link overtakes does that. This was found by reading, and is the likely cause of the runs that hung with a live relay and a second gateway.

**Fix.** A gateway that stops leaves its finished rows to another (A11), and waits only for that one's word. A lost report now costs some memory, and no time.

| Weighed, and not built | Why not |
|---|---|
| Take reports during a drain | It mends one cause of three |
| Wait only 30 s once a relay has died | A relay that died just after passing an answer on looks like one that died just before. If it is the only one and stays away, that answer is lost and charged |
| Tell all gateways where each row went | One that restarts would miss it. "I am an heir" is said anew on each link |

**Cost.** A resume that its named gateway cannot serve asks the heirs too, for ten minutes after a bequest. While a gateway of 0.4.0 runs, nothing is bequeathed, since it would not ask them.

**Test.** `answers_that_no_relay_reports_hold_no_stop_up_and_outlive_one_gateway_after_another`. Without the fix its first stop takes ten minutes.
