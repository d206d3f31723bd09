# A busy gateway threw paid images away, and charged for them

Scripts: `slow-line-at-peak-loses-charged-images` and `short-outage-at-peak-loses-charged-images`. Found by a model that tested the limits of 0.5.0.

**How it showed.** With no fault, 28 of 300 images on a line of 100 Mbit/s were lost and charged in full. With the relay away for 15 s, 168 to 231 of 600 were.

**Cause.** A call that held much and stood still was evicted when others waited for memory. The first eviction broke its connection and freed nothing, since the rest did not fit its row. The second closed the row.
The call took that for its caller's leaving and settled the whole charge, and a closed row is not parked. Downloads, JSON-RPC, MCP and sessions all sent through the same function, and could end the same way.

**Fix.** No call with a resume token is evicted, and nothing closes its row for memory. [Its unsent bytes move to the disk](../answers-on-disk.md), and go on leaving from there. Every closing [has a cause](../causes.md).

**Tests.** `peak-and-outage-lose-charged-images` joins both scenes, and fails on 0.5.0. Also `whole_replies_that_outgrow_memory_wait_on_the_disk_and_keep_their_connections` and `whole_replies_that_have_no_connection_and_outgrow_memory_are_all_resumed`.

**Cost.** A write and a read of what waits. With no disk, callers that do not read can keep other long replies waiting for ten minutes.
