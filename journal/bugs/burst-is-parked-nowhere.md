# A burst of answers was parked nowhere

**Found by** a tester (a model), with `burst-of-answers-is-parked-nowhere`.

**How it showed.** A relay died as 600 images ended. Both disks were nearly empty, and refused most of them. A crash 24 s later lost up to 144 charged answers.

**Cause.** A shelf refused while 32 MiB were queued, and a neighbour's records shared that queue. A refusal freed its sender's room at once, so the whole burst ran through during one sync. Nothing tried again.

**Fix.** [Parking waits for room](../finding-parked-answers.md#waiting-for-room), tries the next disk, and offers again what none took. A row that waits for a disk stays in memory, where it counts against new calls. A long answer is written once and not twice.

**Test.** `an_answer_that_no_disk_takes_is_parked_once_one_does_and_then_gets_its_second_copy`, `a_row_that_waits_for_a_disk_stays_however_full_the_memory_is`, and the script.

**Cost.** Parking may hold 2.5 sixty-fourths of the memory, where it held 2.
