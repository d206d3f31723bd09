# A burst of answers was parked nowhere

**Found by** a tester (a model), with `burst-of-answers-is-parked-nowhere`.

**How it showed.** A relay died as 600 images ended. Both disks were nearly empty, and refused most of them. A crash 24 s later lost up to 144 charged answers.

**Cause.** A shelf refused while 32 MiB were queued, and a neighbour's records shared that queue. A refusal freed its sender's room at once, so the whole burst ran through during one sync. Nothing tried again.

**Fix.** [Parking waits for room](../finding-parked-answers.md#waiting-for-room), tries the next disk, and offers again what none took. A long answer is written once and not twice.
A row that no disk has stays in memory, where it counts against new calls. At first I kept only those that were waiting their turn, so that full disks would not slow a gateway. The simulation of wallet and gateways then lost an answer to disks that were full for 40 s.

**Test.** `an_answer_that_no_disk_takes_is_parked_once_one_does_and_then_gets_its_second_copy`, `a_row_that_no_disk_has_stays_for_ten_minutes_however_full_the_memory_is`, and the script.

**Cost.** Parking may hold 2.5 sixty-fourths of the memory, where it held 2. While every gateway's disk is full, unconfirmed answers fill the memory, and new calls are refused.
