# A ledger that had gone back made store nodes delete spends

Found by a model that tested 0.3.1 on real processes.

**How it showed.** The ledger's disks were put back to snapshots from before three of six store nodes were drained. The other three started, and deleted the shards that they had been given since. After a restore, 12 of 24 shards were shut for good.

**Cause.** Only money waited for the witnesses. The old map was served and starts were committed at once, and a node took any map with its own start for newer than its disk.

**Fix.** [Rules M1 to M6](../map-after-a-rollback.md). A node shows its views' milestone before it gets a map, a restarted ledger serves none until it has heard its keepers, and files go only on their holders' own word.

**Tests.** `a_ledger_that_has_gone_back_starts_no_node_and_its_restore_has_every_spend` hides the nodes' other witnesses, so that the start always wins the race.
