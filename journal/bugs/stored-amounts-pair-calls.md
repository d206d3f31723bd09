# Stored amounts pair one wallet's calls

Found by the project's own privacy checks, which a model wrote.

**Still open.** The one design that looked possible was tried, and hides nothing.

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

**What could still be gained.** Once all replicas show the same totals for an epoch, sealing could keep only those and a masked refund. A disk would then pair the calls of about two epochs, in place of a lifetime's.
That leaves the promise broken for anyone who copies disks as often. It needs a new sealed format, another way to compare and repair sealed epochs, and a generation that no gateway of 0.3.0 serves, since that would sign a masked refund as it stands. It was not built.

**Test.** `nor_do_the_amounts_on_a_disk_pair_one_wallets_calls` is expected to fail.
