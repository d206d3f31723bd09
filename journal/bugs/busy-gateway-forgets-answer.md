# A busy gateway forgot answers that were in flight

Script: `busy-gateway-forgets-answer-in-flight`. The model that wrote [the first fix](outage-loses-paid-answer.md) found it by counting memory.

**How it showed.** A wallet's line was silent for 45 s. At an idle gateway its answer came afterwards. At a busy one it was lost, and charged.

**Cause.** The relay or the kernel had taken the whole answer, so its row counted as delivered, and those stay only in spare room. A gateway that was stopping kept no row past 30 s.

**Fix.** A row is in doubt until [its arrival is reported](../waybills.md). Such rows have half of the room however full it is, and a gateway that stops waits for them. A direct caller's report is its close, or its next request.

**A wrong guess.** The first script only held bytes back, and passed without the fix: a connection that outlives the outage still brings what the relay holds. The loss needs one that does not.

**Tests.** `rows_in_doubt_stay_in_half_of_a_room_that_others_have_filled` and `a_drain_waits_for_a_caller_that_is_silent_and_only_its_last_links_word_ends_that`.
