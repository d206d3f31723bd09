# A voucher was refunded and paid, if every gateway restarted during a restore

`replay-without-gateways-pays-twice` was written by the model that made [the fix before](replayed-voucher-paid-twice.md).

**How it showed.** Billing's redemption never arrived, the key was rotated, and the wallet took its refund. The ledger was restored from before the rotation, and every gateway restarted. Billing's replay was taken, and it was told to pay $15.

**Cause.** The list of an ended generation's redemptions outlived the ledger only in gateways' memory. Gateways have no disk.

**Fix.** Store nodes have one, and already keep the notices for a restored ledger. The members of shard 0 now copy the signed list at each switch, and hand it back before they show their views. So it is there before billing can replay,
which a gateway's reminder does not ensure. The store had been ruled out for a record of each lapse, which is unsigned and spread over every shard. The list is neither.

**What lost.** A copy on every store node: at 25 MB and 300 nodes, that is 7.5 GB from the ledger at each switch. A copy in the operator's directory: no command runs at a planned switch.

**Test.** `store_nodes_keep_a_refunded_voucher_from_being_replayed`, seen to fail without the handing back. The tests of the other reminders now delete these copies, so that each still shows its own.

**Cost and limits.** One file on three or five nodes, of about 60 bytes for each redemption, which each copies again at every switch and start. It holds what the ledger's disks hold of a voucher, and a store node's certificate can now read that.

**The list had a limit.** It was the gateways' own, of the newest 400,000, so the loss remained if more than that followed the backup. That limit is for memory. A store node now writes and reads its list a page at a time, and keeps all of it.
The test is `a_list_that_is_longer_than_a_gateway_keeps_is_handed_back_whole`, against a stand-in for the ledger. No cluster was run with that many.

**Still open.** The loss remains if the ledger dies before any store node has its copy, or shard 0 loses its disks too. Every gateway must also restart (`a_refunded_voucher_is_not_replayed_when_every_list_of_redemptions_is_lost`),
or over 400,000 redemptions must follow the backup (`a_refunded_voucher_is_not_replayed_when_the_list_lacks_the_oldest_redemptions`). What survives is then the same whether or not the redemption arrived, so refusing those replays would only move the loss to a customer whose redemption had.

One idea is left, for the moment before the copy alone, and was not built. The ledger could tell nobody of a lapse, and give gateways no list, until a store node has reported its copy.
That takes a new entry in the log. Every wallet with an open payout would then be unable to cross, and so to pay, while shard 0's members cannot write the file or the ledger fails before their report.

**How it ended.** That idea became the [keepers](../keepers.md). Only the loss of every list is left.
Such a voucher is now [held in doubt](refunded-voucher-is-paid-too.md).
