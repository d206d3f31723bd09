# Revoking certificates

## The problem

On 0.2.0 a gateway that had been removed from the topology went on serving calls, and a billing certificate that had been replaced deposited
$1,000. Nothing could refuse a certificate for its two years. The aim: connected nodes refuse one within 3 s, a returning node refuses it before
it serves, a restore of the ledger forgets none, and certificates of 0.2.0 are covered.

## Which certificates

| Option | Why not |
|---|---|
| A list of serial numbers, as in a CRL | On 0.2.0 every `provision` issued a new certificate for every node and wrote none down, so the leaked one's number is unknown |
| A counter for each name, in the certificate | Free of clocks, but an offline `provision` would have to know the ledger's counter |
| Banning the name | Billing has one name, and a store node would have to be drained to get another |
| **The name and the last time of issue** | Chosen. Every certificate since 0.1.0 is dated exactly a day before its issue |

Only two clocks matter, the provisioning machine's and the revoking one's. `revoke` takes the later of its own time and the newest issue on
record, and `provision` dates a certificate past any revocation that it knows of. Without the second rule, revoking and provisioning within one
second made a certificate that was born refused.

## Who says so

The first plan was an entry in the ledger's log, published with the shard map and passed on by store nodes. It has three faults. A list that
peers may pass on lets the thief of one certificate revoke all the others. A restore goes back to the backup's list, and must then believe
store nodes. And nothing can be revoked while the ledger lacks a majority, or before its last node is upgraded.

So each revocation is signed. The head key would do, but a leaked ledger bundle has it, and the authority's key is offline. The operator's
certificate is at hand and every node can already check it. The price is that the operator's own certificate cannot be revoked: earlier
revocations would lose their proof. A signed list that only grows needs no consensus, so it is not in the log at all.

## How it arrives in time

Polling leaves a gap between a node's start and its first poll, in each of three roles. Putting the list into the links closes all of them in one
place. It is swapped in the handshake, and additions are queued on every link under the list's lock. No message then overtakes a revocation that its
sender knew. The command waits for a majority of the ledger's disks, any confirmed answer has passed through one of those, and every node needs
such an answer to start. A message costs one more atomic read and one comparison, and the handshake no further round trip.

The hello's layout is frozen and the two protocols have versions of their own, so support is agreed by ALPN, which 0.2.0 ignores.

Three things were wrong in the first draft:

- Closing a link did not stop its reader, which yields whatever keeps arriving. A refused link now has a flag that is read before each message.
- A ledger node that thaws can read a waiting deposit before the leader's news. It now gets a confirmed answer first, one round trip a request.
- A restored ledger opened billing's port with the backup's knowledge. It now waits for one store node.

What is left: between a restore and the first call of an honest node, a revoked store certificate can show false views, unless the bundle
carries the list. And a majority of the ledger's disks emptied at once is a restore in any case.

## Far epochs

A gateway's certificate could file a record under any epoch, where no horizon would ever prune it. Store nodes now answer "not voting" to more than one
epoch past the ledger's. The check is at the link, where the role is known, so copies and recoveries between replicas are exempt. A node that
is merely behind costs one vote.

## Members that change faster than nodes ask

Nodes ask who the ledger's members are twice a second. The test that replaces all three passed on a busy machine, and failed seven times of ten on
a quiet one: two replacements fitted between two questions, and a store node was left knowing only dead members. The leader now waits two seconds
before it removes one. Pushing each change to the nodes would have narrowed that race without closing it.
