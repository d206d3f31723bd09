# After `reopen`, disks kept every charge in order, and audits counted spends twice

Scripts: `reopen-leaves-every-charge-in-order` and `reopened-audit-counts-twice`. Both were found by models that tested the operator's tools, and both came with [tills](../tills.md).

**How it showed.** A minute after 150 calls on a reopened shard, all three disks had all 150 charges, in the order of the calls. And an exact audit became too high when a gateway stopped.

**Cause.** The shard had forgotten a till's last postings, and the gateway had not. It numbered on behind a gap that nothing would fill, and its closing record included the forgotten charges.

**Fix.** A reopening seats a majority anew, which every gateway sees in its map. It then leaves that shard's tills as if it had crashed.
A gateway that is cut off from the ledger sees only a view that its map lacks. It then starts new tills, and closes none until a map shows what that view was.

**Dropped on paper.** Leaving the tills open at every such view. Replicas often hear of a view a moment before a gateway does, so each restart of a node would have left hundreds open for a lifetime.

**Tests.** The scripts, which failed before, and `a_reopened_shard_keeps_no_later_charge_singly_and_counts_no_forgotten_one`, with and without the ledger.

**Cost.** A look at the map for each answer, and a walk over the open tills for each map.

**Left.** A survivor can hold a sum without the record of its last spend, if the others were lost between the two. That spend ran twice if it is sent again, and counts twice.
