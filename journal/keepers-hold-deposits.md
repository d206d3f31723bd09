# The keepers hold the deposits

**The problem.** Every deposit already waited for the keepers, and they kept only a hash of it. So `restore` rebuilt the deposits since its backup from gateways' tiles and billing's records, and
with `--forget-later-heads` went on without them. That flag had five rows among the known issues, a rule for doubted codes, and a wallet's guess at which of its money had come from a lost deposit
([old and new money](old-and-new-money.md)). Seven bugs had been fixed in those. It was not rare either: a ledger that was lost while the gateways restarted, or just as it published a root, needed the flag.

**The choice** is D10 and D11 of [the manual](../docs/spec/ledger.md#the-keepers). A keeper gets each deposit with the record that it syncs anyway, so there is no new round trip. `restore` asks nobody, and only begins a
new history. The restored ledger takes the deposits as it takes the payouts.

## Options that lost

| Option | Why |
|---|---|
| Rows of 56 bytes under a stream cipher, keyed by the index: 112 MB for two million | A rollback gives one index a second deposit. That one is public, so two copies of a keeper's disk would give away the first. AES-GCM-SIV survives a repeated nonce for 16 bytes more, which makes 144 MB |
| Random nonces | Three ledger nodes answer each keeper, and the signed record needs one hash of the list |
| A new key file in the ledger's bundles | The roll would need `provision`, and a restore one more secret. Whoever has the key that signs heads has the ledger's disk too, so the key is derived from that |
| The list's hash in the replicated state | The state machine would need the key, and the upgrade one entry that hashes every deposit. Each node now works it out for itself at its start |
| A checksum of the keeper's own | It would call itself whole with rows from a fork, and nobody would know before a restore |
| Raise the format, and then copy | No deposit is confirmed until a majority has copied everything: 122 round trips for two million. Keepers now copy 4,096 at a time between other facts, and the format waits for them |
| Raise the format once most keepers are upgraded, as for format 4 | An old keeper counts for nothing afterwards, and any store node may be given a seat. It waits for every store node that is in touch |
| Keep a file's own deposits if they are more than the keepers' | A killed node's file can hold one that was never kept. Billing may since have been told that its code is `usable`, and have returned the payment |
| Keep gateways' tiles as a second source | They matter only when the keepers' disks are lost too, and then shard 0 is lost as well. They would have kept most of the old code |
| Switch the refund key by itself after a loss | Gateways sell nothing until they have the new key, which only the operator can bring. The ledger refuses deposits and redemptions until then, and `status` says why |
| Demand a rotation after every `--accept-loss` | A spare's list usually has everything. The ledger now demands it only if some signed milestone shows a deposit that it lacks |

## What building it added

- **Witnesses get only what is kept.** They used to get the newest milestone at once. A restore could then not tell a lost deposit from one that was never confirmed. Now a witness that shows more than the keepers proves that
  their disks have gone back, which also protects payouts. A restored ledger leaves witnesses their milestones until it has used them.
- **A restored ledger's milestone claims no deposit until it has the keepers'.** It may have to give some up, and its own witnesses would halt it.
- **The restored file is a witness too.** If the ledger and its keepers went back together and carried on, a backup can hold deposits that the newest record lacks.
- **Signed records raise the bound on the epoch** that store nodes may show. Gateways' heads used to do that when the backup's dates were wrong.
- **An abandoned restore needs no rule any more.** It used to wait for the operator, since it lacked a later restore's deposits. Now it takes them.
- **A keeper goes on from its own list after a restore,** and copies anew only if the hash then differs. Otherwise every restore would stop deposits for a whole copy.

## What it costs

A paid call costs nothing more. A deposit has no more round trips. Each keeper and spare gets 72 bytes for it, and makes one more sync for each batch. A record grows from 0.7 kB by about 40 bytes for each head
in the window. A ledger node encrypts and hashes every deposit once at its start, which was not timed at full size.

## Trials

| Trial | Result |
|---|---|
| 1e89b94a, restored with `--forget-later-heads` from a backup that lacked two deposits of $20 | Both wallets halted, and after `repair` showed $20 as `unfunded` |
| A real cluster of 1e89b94a with 30,000 deposits, rolled node by node amid deposits and calls: once store nodes first, once the ledger first | The keepers had every deposit before the format rose. No call failed, and the longest deposit took 3.4 s, where roots come every 2 s |
| Each of those, with every node killed, restored from 1e89b94a's backup of the empty ledger | Healthy after 6 s on loopback, with the same root, the wallet's balance and the payment ids |
| 2,000 seeds from 1,000,000,300, in which a restore gets nothing from the checker: 8,077 rollbacks and 2,462 lists handed back | No violation |
| The lab funds 30,000 wallets, with 18 nodes on two cores of a busy machine, four times in turn | 5.8 to 6.2 s until the load begins with 1e89b94a, and 7.8 to 8.3 s now, other changes included. One of 16 further runs took over 80 s while the whole machine was slow, with every keeper in step |

A model that wrote none of it has reviewed the cipher, its key and the check against the signed record, and found nothing to change.

## What is left

If the ledger's and most keepers' disks are lost together, the last moments' deposits can be lost. Wallets then count such a deposit's credit until the rotation, and may be unable to pay until billing has sent it again.
A ledger that is lost before it reaches format 6 must be restored by the earlier release, unless its file has every deposit.
