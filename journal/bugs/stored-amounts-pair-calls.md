# Stored amounts pair one wallet's calls

Found by the project's own privacy checks, which a model wrote.

**Fixed with notes,** by [tills](#the-fix). The first scheme's refunds still pair calls. What follows is in the order in which we thought it, wrong conclusions included.

**How it shows.** A record keeps its charge and refund, and so its reserve, for the credit's lifetime. Whoever reads a store's disk can sort by them, and the calls of a wallet whose amounts few others have then lie side by side.

**What was weighed.**

- *Encrypting amounts under a gateway's key* hides nothing from the provider, who has that key.
- *Rounding* makes bills inexact.

**What was tried.** A gateway could mask the reserve and refund with spare bytes of the nullifier's keyed hash, since no server keeps the nullifier. To see what that would gain at best, the test's 3,000 records of 48 wallets
were read from a real disk, and the amounts replaced by noise before the guessers saw them:

| Replaced by noise | A record's neighbour by amount is of its wallet | By chance |
|---|---|---|
| The refund, and so the reserve | 92.7% | 2.1% |
| The charge too | 2.2% | 2.1% |

So the charge alone pairs the calls, and it cannot be masked. An audit adds up whichever records a replica holds, with no nullifiers, and replicas hold different sets until they have copied each other.
Whoever can total a set of records both with and without one of them has that one's charge, whatever the encoding or key.

**What was built.** Generations of notes mask the reserve, and so the refund (S26). A mask is added, and is too large to wrap. So replicas take a charge off a masked reserve as off any other, and neither the store's
rules nor its formats changed. A mask is also larger than any reserve, so a payout's claim can go without one, and a recovery's refund of that is still read rightly. A sealed refund now takes 56 bits where it took about 30.

On a real cluster, 24 wallets each made 12 calls with a reserve and a size of their own. A record's neighbour on one store's disk was of its wallet:

| Sorted by | First scheme | Notes | Shuffled |
|---|---|---|---|
| Reserve | 91.7% | 3.5% | 3.8% |
| Charge | 91.7% | 91.7% | 3.8% |

**What was not built, and why.**

| Design | What stops it |
|---|---|
| A gateway books zero in most records, and now and then a sum | A crash loses its last sum, so the audit is only a lower bound |
| It books the sum first, in another call's record | A crash between the two refunds the call in full, and the audit has charged it |
| Masks on charges, whose sum the gateway reports | After a crash nobody knows which of its last claims were won |
| A sealed file keeps only its total | Each node seals by itself, at any time, and peers copy single records from it. One that holds part of an epoch, as after an old disk, would get the rest with no charges. It could then never match its peers' totals, and its audit would be short |
| Sealing spreads the total evenly over the records | The same: its own true charges and the copied even ones add up to another sum |

The last two can work only if replicas first agree that an epoch's set is final, and from then on copy it only as a whole file. Late settlements then need a second tier. That is a new step in the store's protocol, and needs the simulator first.
It would leave two epochs of charges on each disk in place of a lifetime's, so the promise would stay broken for anyone who copies disks as often.

We weighed it once more when notes became the default, and it stays. Besides that agreement it needs a sealed file with no charges and an audit that adds whole files. A replica that rejoins must replace its part of an epoch, where today it merges.
A mistake there makes the audit wrong, and the audit is what shows a thief's minting.

## A further design, checked against the code

A model read the store against this design, and built none of it: close an epoch as S10 does, save its totals, seal it with charges of zero, and have gateways pad the charges of open epochs under a key that store nodes lack.

| Part | What the code says |
|---|---|
| Closing as S10 does | S10 closes by *floor*, and then refuses such floors. A renewal's floor is a lifetime back, so that cannot close a young epoch. It takes a new closing by *filing epoch*, with its own place in the map and in views |
| Late records keep their charges | A recovery files under the claim's epoch, and so does a gateway that is cut off from the ledger. Lateness must be part of the decided value, or one replica counts a record in the saved totals and another adds it again |
| Comparing by count and fingerprint | `Totals` is compared whole, `charged` included, in `Cursors::next_span` and `after`, and cursors are stored. A replica of 0.4.0 would never match a sealed peer, and would read it for ever |
| Charges of zero | `sealed_block.rs` packs charges by width, so the format needs no change and shrinks. Before notes the refund is not masked and reserves are public tiers, so the refund gives the charge away |
| Pads that the audit takes off | A pad must follow from the store key, and the audit sees only sums. A pad that is linear in the key comes off with `fingerprint`, and would pass `stored-charges-pair-calls`. But charges are small and many are the base fee, so a few records give the pad away. A real pad needs every key sent to the auditor, 14 bytes for each call or 300 GB a day at full load, before each epoch is pruned. Observers would need the key, and sweeps have none |

The first four would cut a lifetime of charges to the open epochs, and are the step to build, in the simulator first. They would not turn either test green, since both read a live epoch.
No pad can meet the promise against the provider, who has the key.

## The fix

All of the above takes the audit for a sum over records. [Tills](../tills.md) drop that: a record is filed with a charge of zero, and replicas keep only sums. No key is involved, so it holds against the provider too. That entry has the costs.

**Tests.** `stored-charges-pair-calls` is unchanged, and holds. `nor_do_the_amounts_on_a_disk_pair_one_wallets_calls` wrote plain charges straight to the disk's engine, so no fix above that could pass it.
It now has 48 wallets make 3,024 calls on a real cluster, and keeps its guessers. The simulator fails any seed in which a record keeps its charge or an audit is off by a nano-dollar, and `scenes/tills.rs` has the traps.

**What is left.**

- The first scheme's refund has no mask, and with its public reserve gives the charge. A gateway of 0.4.0 would sign a masked one as it stands, so masks need a rotation, and the rotation to notes is that. `nor_do_the_refunds_from_before_notes` is expected to fail.
- Records from before the upgrade keep their charges until they are pruned, and so does a call that lost its second claim (H5).
- The log has the last minute's charges, as it has their order.
