# A home on full disks stayed open

Script: `full-home-stays-open`. Found by reading, after [the fix for unreachable homes](unreachable-home-stays-open.md).

**How it showed.** With one region's store disks full, calls that named its home failed as `overloaded`, though every spread shard had a majority.

**Cause.** The ledger closed a home only for silence, and those nodes answered.

**Fix.** Nodes already tell the ledger when they have no room. Such a node now counts as missing from a home, and a region gets no new home while a majority of one shard could be full.
No home closes for this while most spread shards are full too, since that would free no lane.

Counting refusals at gateways was the alternative. But a home's spends go to its own region's gateways, which are never most, and a flood of calls could then close homes.

**Tests.** The script, in which three calls failed before. None does now, and the slowest takes 17 s. Also `a_home_on_full_disks_closes_unless_all_are_full_and_returns_once_they_have_room`.

**Cost.** A node reports no room as soon as it puts off a merge, which is a little before it refuses claims. So a home can close while it still serves, for a base fee a lane.
