# A restore beside one benched seat and one empty disk leaves shards shut

**Still open.**

Found by a model that read the code, and then ran it. It takes three faults, and `reopen --accept-loss` then loses nothing.

**Cause.** A benched seat is no witness (S15), and an empty disk shows no view. One witness is no majority.

**Why counting the benched seat is wrong.** Say that A is covered, B is empty, and C is whole. The ledger is shown just the same if A and C slept while A's seat and then C's went to two other nodes, which have since lost their disks or are missing from the backup.
Seating A, B and C would then forget spends, where today the shard refuses. The planted bug "a restore counts a benched witness" is this version.

**What could work.** The benched seat could count if the topology was given, every other node has shown a disk that is not empty, and the cover is dropped so that the rejoin reads it. That was not built. It changes what a showing does, so
ledger nodes of 0.3.0 would apply one entry differently, and it still trusts another node's disk that has been rolled back.
