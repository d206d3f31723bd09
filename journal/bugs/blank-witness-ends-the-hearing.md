# A ledger that had gone back moved money before it met a witness that knew

Script: `blank-witness-ends-the-hearing`. Two models found it apart, one that tested the core and one the operator's tools, whose script was `empty-store-node-ends-the-hearing`.
The case with no store node at all was left open by [the fix before](rolled-back-ledger-redeems-again.md).

**How it showed.** Everything lost power, and the ledger came back from snapshots. A $15 voucher was redeemed a second time if no store node called in the first 10 s, or if the first to call had an empty or old disk.

**Cause.** The wait for witnesses ended after 10 s, or at the first store node, whatever that one knew.

**Fix.** The wait has no time limit, and ends when a majority of some shard has called. Within the fault budget one of those disks is whole, though it [may be out of date](stale-witness-ends-the-hearing.md). We had feared for deposits during an outage of the store, but only a restart of the whole ledger need wait:
a node takes the word of any peer whose wait has ended, once that peer has accounted for all that it was shown. And while no shard has a majority, no deposit could be spent anyway.

It cannot halt an honest ledger for good. Empty disks count, the runbook starts lost nodes on those, and nothing that starts a store node or changes the map waits.

**What lost.**

- A wait for one store node, which was built first. The testers' scripts show why it is too little.
- Counting only nodes that show a milestone. The ledger gives an empty one a milestone with its first answer.
- Not waiting where the map says that no store node has ever started. A snapshot from just after the founding says so too.

**Tests.** `a_ledger_that_starts_before_any_witness_redeems_nothing_again` was an expected failure. `a_ledger_that_starts_waits_until_any_of_its_nodes_has_heard_a_shards_majority` replaces the test of the 10 s limit.
The ledger's other tests run with no store, so their harness now calls each node as a store node of 0.3.0 would.

**Cost and limits.** After a restart of every ledger node, deposits, payouts, backups and audits wait for the store. There is one more request between ledger nodes, within format 3. Nothing is on a call's path.
A store node of 0.3.0 ends the wait alone, since it has no milestone, and a ledger that is still in format 2 waits 10 s at most. Store nodes lack what came in the last half second before they stopped.

**Still open.** So a voucher that was redeemed in that half second, or while the whole store was down, can be redeemed again if every gateway has restarted too. `a_redemption_that_no_witness_had_heard_of_outlasts_a_rollback` is expected to fail.
No rule at the start can mend it, since every disk is as it would be had the redemption never been made. The ledger would have to hold each answer until a shard's majority has synced its milestone. That was not tried.

**The fix shut a restored ledger.** The checkout's test of a restore found that in a whole run of the tests, and then in 11 runs of 16. Its store nodes had not been restarted, and the restored ledger refused deposits for as long as the test waited.
Why it counted no majority in those runs was not traced. The backup is taken just after the cluster starts, so its map may have had no seats yet.
A ledger whose restore is unfinished now waits 10 s at most, as all did before. That test shows it. The cost is that snapshots of an unfinished restore are guarded only by a witness that comes within that time.

**How it ended.** [Keepers](../keepers.md) closed it, and the 10 s are gone. The restored ledger had counted no majority because store nodes exit when they see its map, and the checkout's test restarted none.
