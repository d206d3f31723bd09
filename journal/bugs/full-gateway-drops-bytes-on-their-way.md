# A full gateway dropped bytes that were still on their way

It was listed as a limit of 0.5.0, and a model that read the manual against the promises called it a bug.

**How it showed.** At a gateway that was short of memory, a long answer whose connection broke was lost and charged. So was a running call whose caller was away for over 30 s.

**Cause.** Rows gave up all but 160 KiB of their sent bytes, though a slow line holds megabytes. And a row with no connection got its ten minutes only while such rows took under half of the room.

**Fix.** Those bytes go to the row's [cellar](../answers-on-disk.md), from which resumes and parking read. It is dropped once the answer has arrived or is parked.
If no disk takes them and a resume asks in vain, the caller's stop counts as the gateway's fault, and costs [the share](../causes.md). A row that is running, or has unsent bytes, always gets its ten minutes, and is parked whole within them if its backend has finished.

**Tests.** `bytes_on_their_way_that_memory_cannot_keep_are_resumed_from_the_disk_or_not_charged`, `an_answer_that_its_row_has_no_room_for_is_parked_whole_once_its_caller_stays_away`, `paid_rows_stay_for_ten_minutes_and_only_delivered_ones_give_way`, and `peak-and-outage-lose-charged-images`.

**Left.** A caller that stays away for over ten minutes from an answer that is unfinished or over 32 MiB, stands still beyond 128 MiB, or has over 8 MiB on its line still loses its answer. With no bound, a caller could make a gateway keep anything for nothing.
