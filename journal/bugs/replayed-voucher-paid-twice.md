# After a restore, a voucher was both refunded and paid

`replayed-voucher-paid-twice` was the price of [an earlier fix](redemption-lost.md), and was found by the model that made it.

**How it showed.** Billing's redemption never arrived. The key was rotated, the wallet took its refund, the gateways restarted, and the ledger was restored. Billing replayed the voucher, as the manual says, and was told to pay $15.

**Cause.** A restored ledger took any replayed voucher for redeemed, unless a gateway still remembered that very lapse. It did so even if its own backup was from after the rotation, and so showed that the voucher had lapsed.

**Fix.** We had looked for a lasting record of each lapse. None is needed: when a generation ends, its redemptions are final, and every other voucher has lapsed. So the ledger only has to know that it has them all.

- It has, for every generation that had ended in the backup. Entries at the end of a node's log do not count for this, since they may never have been committed.
- Gateways already copied the newest redemptions at each switch and at each start. The ledger now signs those pages, with the total of the ended generations, and gateways hand them back after a restore.
  Once the restored ledger's total is that one, it lacks nothing. A total, unlike a position or a hash of the list, does not depend on the order in which reminders and replays came.

It then refuses any other voucher of those generations, and tells their wallets of the lapse without waiting for `payouts resume`.

**What lost.** A record of each lapse in the store would outlast every gateway. But the ledger cannot read the store, so each replay would wait for a gateway's unsigned word about it, and for every shard.
Having billing confirm each answer before a wallet gets its ticket would stop every crossing beside a billing system of 0.3.0.

**Tests.** `a_gateway_that_started_after_a_switch_keeps_a_refunded_voucher_from_being_replayed` and `a_backup_from_after_a_switch_keeps_a_refunded_voucher_from_being_replayed`, both seen to fail without the fix, and the rule's own
`a_restored_ledger_that_has_all_of_an_ended_generation_replays_no_more_of_it`. Two older tests need a ledger that only billing can remind, so they now restart the gateways during the restore.

**Cost.** Up to 25 MB more in a gateway, at 400,000 redemptions. One entry and one question in the ledger's format 3.

That left a restore from before the rotation in which every gateway restarts, which took [a copy on disk](replay-without-gateways-pays-twice.md).
