# Tills: an exact audit with no stored charges

**The problem.** Sorted by charge, 92% of a store's records lay beside one of the same wallet ([the bug](bugs/stored-amounts-pair-calls.md)). We had kept charges because of this argument:
whoever can total a set with and without a record has its charge, and replicas hold different sets.

The argument is true, and assumes too much. It takes the audit for a sum over *records*. A replica need only be able to unite its sum with a peer's, and that is easy if the charges have an order that all agree on.
Records have none, since a shard has no leader. But each gateway can order its own.

**The design (S27).** A gateway numbers the charges that it proposes in each shard and epoch, under a random name: its *till*. Number and charge are decided with the settlement, and filed apart from it.
A replica keeps "the first n add up to s", and the larger n wins. Each number goes to one proposal, and only decided ones are entered, so two replicas never disagree about a sum.

| Option | Why not |
|---|---|
| Agree that an epoch is final, and seal it without charges | A new agreement, a second tier for late records, and the open epochs still show every charge |
| Pad charges under a key that stores lack | The provider has the key, and the auditor would need every record's key |
| File each charge as a second record under a random key | Twice the records, and the disk still has every single amount |
| A replica forgets a charge once all seats hold the record | A dead node stops that. A wiped one must get totals by subtraction, in reads that can break off |
| The gateway books sums, with no numbers | After its crash nobody knows which calls the last sum has. Numbers are just what this lacked |

None of those was built.

**What took care.**

- *A decision can come without its posting,* from a peer that has filed it. A replica that then dropped its accept would leave the charge on one disk. So it enters the accept's posting, if that accept is filed alike.
- *So no two proposals may be filed alike.* Only ballot 0's owner posts. A call that lost its second claim (H5) keeps its charge in its record, since it could tie with a built-in call for the same fee.
- *A number that is never decided leaves a gap,* and later charges would stay single. The gateway sees that outcome, and starts a new till.
- *Open tills would pile up:* 48 gateways, 365 epochs and 12 shards make 210,000 in each log's snapshot. So a gateway closes a till with one ordinary record of its sum, and only crashes leave any open.
  That record is a page with a charge, which tables, sealed files and 0.4.0 all handle already. Our first plan closed tills two epochs later, which would have had every epoch sealed twice.
- *A gateway that never learns one outcome must not close that till,* since a sweep may yet decide it.
- *Pruned totals must not count closed tills,* since some replicas prune before the record reaches them. The simulator found that in 5 of 1,120 seeds.
- *Subtotals travel inside the summary.* Read after it, a till could close in between and be missed in both forms. Read before it, an audit under load would count spends whose charges it lacked.
- *A gateway of 0.4.0 that was shown an accept without its posting would decide it so.* We first told it that the replica was busy, and it refused every quick repeat. It is now told that the replica has no vote, so it asks until the mark has come.

**Checked.** In 23,500 simulated runs one audit was called wrong, and was right. A gateway had decided a posting after its caller had gone, and the checker had not been told.
On real processes, audits stayed exact through an upgrade from 0.4.0 node by node, a gateway's kill, and a wipe of each store node.

The simulator's check of an audit had to be loosened for this, and first excused any call that was unsigned when the audit began. It now excuses only a posting that was decided during the audit,
and demands every settlement that any disk had filed before. The old check, that count and charges are of the very same spends, fails in about one seed of 200, in both directions.
A replica cannot mend that, since it could only do so by knowing which record each posting belongs to. `an_audit_amid_calls_charges_exactly_the_spends_that_it_counts` keeps it as an expected failure.

**What it cost.** The store's protocol and log have version 5. An accept and a decided mark carry about ten more bytes, and each replica that gets the mark logs about 25 more.
A summary carries about 20 bytes for each open till. Sealed records keep a charge's width only in blocks with a till or a payout. Nothing was timed.

An audit under load can have a spend that was settled meanwhile in its count and not its charges, or the other way. After `reopen`, a gateway's closed till can include a forgotten spend, which counts twice if it runs twice.
The last minute's log shows which of a shard's calls shared a till, though not whose it was. A till with one call shows that amount, but not its record, unless the shard has no other in that epoch.
