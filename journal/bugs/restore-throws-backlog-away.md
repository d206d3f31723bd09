# A restore threw the gateways' backlog away

A tester, which is a model, lost two machines that each had a store node and a ledger node, while the third store node was down (`restore-throws-gateways-backlog-away`). No gateway restarted, yet a spend ran twice after the restore and `reopen`.

**Cause.** Until a restored ledger has seated a shard, the survivor has no seat. It answered the backlog with `PassedOver`, and the gateway dropped the only copy. The simulator lost most disks, and restored ledgers, but never both in one seed.

**Fix.** A node gives no answer to a batch that names a shard with no view, if its disk was once whole in that shard. The gateway sends it again until the seat is back.
Having the gateway ignore `PassedOver` while its own map is restoring would miss a gateway that hears of the restore later than the node, and the node's fix also serves gateways of 0.5.0.

The gateway had the same mistake twice more. It dropped the queue of any node that had no seat in the backup's map, and it kept queues by numbers, which a restore can give to other nodes. Queues now follow names, and none is dropped until the restore ends.

**Tests.** Three in ten of the simulator's collapses now lose the ledger too. Without the fix, seed 737 gives one ticket two settlements. `a_backlog_outlasts_a_restore_that_lacks_its_node_and_renumbers_it` has the rest.

**Cost.** A shard that stays without a view holds up that node's other notices, which its peers still give it.
