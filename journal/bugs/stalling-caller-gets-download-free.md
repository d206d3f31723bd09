# A caller that stalled on purpose got most of a download for the base fee

A model found it by reading, when [the spill](../finality.md#who-is-to-blame-for-a-break) was built.

**How it showed.** A caller stood still beyond its spill, and read on just before the backend's limit on the whole time ran out. The backend had sent 32 MiB more by then, which cleared the caller, so the break cost the base fee.

**Fix.** Once a caller has outlasted its spill, the reply is [late](../causes.md), and a break costs the share that was sent.

**Test.** `a_caller_that_has_outlasted_the_spill_pays_its_share_of_a_later_break`.

**Left.** A caller that reads slowly and never stands still looks just like an honest one on a slow line, for whom a break [must cost the base fee](backend-death-charges-long-download.md). It can have what such a backend sends within its limit, for up to an hour.
Only charging every broken download its share would end that.
