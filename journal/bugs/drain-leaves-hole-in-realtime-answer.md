# A drain cut the middle out of a Realtime answer

A model found it while testing 0.4.0. Script: `drain-leaves-hole-in-realtime-answer`.

**How it showed.** The app got deltas 0 and 83 to 99, and then `completed`. It paid for all 100.

**Cause.** A session that was ending ran a second loop, which collected events until the report and cleared them at 256 KiB. The hour's limit and 1008 took the same way.

**Fix.** There is one loop, which sends each event as it comes until the work has reported. [Finishing](../finishing.md) has the design.

**Tests.** The script, and `a_finishing_session_begins_nothing_and_waits_for_each_kind_of_work`. The hour's limit was not run.
