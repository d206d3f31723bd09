# A voucher was refunded and paid, if every gateway restarted during a restore

`replay-without-gateways-pays-twice` was written by the model that made [the fix before](bug-replayed-voucher-paid-twice.md).

**How it showed.** Billing's redemption never arrived, the key was rotated, and the wallet took its refund. The ledger was restored from before the rotation, and every gateway restarted. Billing's replay was taken, and it was told to pay $15.

**Cause.** The list of an ended generation's redemptions outlived the ledger only in gateways' memory. Gateways have no disk.

**Fix.** Store nodes have one, and already keep the notices for a restored ledger. The members of shard 0 now copy the signed list at each switch, and hand it back before they show their views. So it is there before billing can replay,
which a gateway's reminder does not ensure. The store had been ruled out for a record of each lapse, which is unsigned and spread over every shard. The list is neither.

**What lost.** A copy on every store node: at 25 MB and 300 nodes, that is 7.5 GB from the ledger at each switch. A copy in the operator's directory: no command runs at a planned switch.

**Test.** `store_nodes_keep_a_refunded_voucher_from_being_replayed`, seen to fail without the handing back. The tests of the other reminders now delete these copies, so that each still shows its own.

**Cost and limits.** One file of up to 25 MB on three or five nodes. It holds what the ledger's disks hold of a voucher, and a store node's certificate can now read that.

**Still open.** The loss remains if the ledger dies in the moment before the copy and every gateway restarts too (`a_refunded_voucher_is_not_replayed_when_every_list_of_redemptions_is_lost`),
or if over 400,000 redemptions follow the backup (`a_refunded_voucher_is_not_replayed_when_the_list_lacks_the_oldest_redemptions`). Refusing those replays would only move the loss to a customer whose redemption had arrived.
