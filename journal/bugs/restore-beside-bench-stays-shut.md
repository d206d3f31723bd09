# A restore beside one benched seat and one empty disk left shards shut

Found by a model that read the code, and then ran it. It takes three faults, and `reopen --accept-loss` then lost nothing.

**Cause.** A benched seat was no witness (S15), and an empty disk shows no view. One witness is no majority.

**Why simply counting the benched seat is wrong.** Say that A is covered, B is empty, and C is whole. The ledger is shown just the same if A and C slept while A's seat went to D, which served spends with B, and D has since lost its disk or is missing from the backup.

**Fix.** The benched seat counts once there can be no such D: the topology was given, and every node outside the view has shown a disk that was in use before that view. Such a disk would show any later view in which it had a part,
unless it was rolled back, which with B's empty disk is beyond the budget. A disk's age is the lowest version among its views and its list of nodes, so showings are unchanged.

**Wrong guesses.** The plan was to ask only that the other disks are not empty. But a wiped D that has started again under the old ledger is not empty, and may have lost its seat meanwhile.
The plan also dropped the cover, so that the rejoin would read A. That gains nothing: had A returned, it would show the view in which it did.

**Tests.** `a_benched_seat_is_a_witness_once_no_other_node_can_have_succeeded_it` fails when `planted.toml` takes the fix out. `a_node_may_have_succeeded_a_benched_seat_if_its_disk_is_empty_young_or_written_off` holds the other side.
In the model, the search that used to end in a shut shard now reopens, every search of a restore still holds, and counting young disks loses a refund. The script passes on real processes.

**Cost.** A stored muster also holds the disks' ages, within the ledger's format 3. One that 0.3.0 began has none, and goes on by the old rule.

**What no rule can mend.** Without the topology, or beside a second node that is empty, young or written off, the harmless history and the harmful one show the ledger the same disks. The shard then stays shut, and the operator decides by `reopen`.
