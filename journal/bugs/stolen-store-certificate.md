# One store node's certificate can mint credit

Found by a model that read the code for what each stolen certificate is worth, and then showed it with a test.

**Still open.** Its reach is smaller, and a rotation caps it.

**How it shows.** The holder makes a slow call of his own, reads its undecided record from a replica as any peer may, and sends a decided mark for it. The gateway signs what the store has decided.
He chooses the sealed state, which says what his lane holds, so the ticket is worth whatever he likes.

**Cause.** The store survives crashes, not lies. A replica takes one peer's word for a decision, and a gateway one replica's.

**What was closed.** The same certificate could do worse, and no longer can (S19):

| He could | Now |
|---|---|
| Read and write every shard | Only those in which the node has a seat |
| Pass on a view or a summary with a far horizon, so that every replica deleted its records | A horizon above the announced one is dropped. Lowering it to fit would be unsafe, since the view may rely on it |
| File records under far epochs, which never expire | A peer has a gateway's limit of one epoch ahead, in marks, pages, copies and answers to sweeps |
| Move the ledger's epoch | See [that entry](store-sets-epoch.md) |

**What was weighed against minting, and fails.** None of these was built, since each fails on paper.

- *Refund at most the reserve.* It would turn a first test green and close nothing: the test here refunds exactly the reserve, and mints through the state.
- *Have gateways sign their records.* He could then forge no settlement, but could still have one ticket refunded twice. Two majorities of three or of five can share only the liar, who grants both
  claims, and two tickets for one spend double a lane. Quorums that always share an honest replica need four replicas and three answers for each call, which is another store.

**What is left.** He can mint until he is revoked, and keeps it until the next rotation. He can also shut his own shards with a false view until their nodes restart.
The runbook says to revoke and run `rotate --now`.

**Tests.** `one_store_nodes_certificate_mints_nothing` uses real proofs, and is expected to fail. `after_revoke_and_rotate_he_keeps_no_more_than_he_deposited` shows the cap.
`crates/sim/tests/scenes/liars.rs` and `a_peer_can_file_no_record_further_ahead_than_a_gateway_can` cover what was closed.

**Cost.** A node that is cut off from the ledger while a horizon rises cannot be read by its peers until it is back.

## A further design, checked against the code

A model read the store against this design, and built none of it: gateways put a MAC on each claim, accept and decided mark, and quorums become four of five.

- **MACs end forged states, and not minting.** They would turn the expected failure green while a liar could still grant two real spends of one ticket. So they must not land before a test of that.
- **A MAC has no cheap place.** A paid call's state is a head of 32 bytes, and any annex makes it a *long* state, which disks keep apart. Tables have fixed entries of 73 bytes. It takes new formats of the log, tables, sealed files and links, and replicas of 0.4.0 would drop it when they copy.
- **Replicas decide orphans themselves** (`Replica::sweep`), and have no key. If only gateways propose, the refund within 10 s and the horizon (S10) come to depend on a gateway.
- **One answer of `Decided` ends an operation** (`coordinator/operation.rs`). It would have to be passed over if its MAC fails. But a replica keeps one settlement for a key and takes a peer's word for it, so a liar could put a forged one on every honest replica first, and the lane would be lost in place of doubled.
- **Four of five** shares an honest replica, but survives only one dead node, so it takes five regions to survive the loss of one. `majority` is used in 50 places in the store's rules and the map, and benching, covers, waivers and reopening each argue from it. The default cluster has three nodes, where no quorum but all three will do.

## Why no fix fits the other promises

`a_replica_that_grants_every_claim_doubles_no_lane` runs the real gateways' and replicas' code beside a liar who only ever says yes. Two gateways each reach him and a different half of the others, with two real spends of one ticket.
With three replicas and with five, both sign, and the tickets differ. It is expected to fail.

He forges nothing, so no MAC or signature would show him up. Each gateway sees just what it would if he were honest and the other half dead, and the manual promises that such a fault refuses no call.
So a store that serves with f of 2f + 1 replicas silent cannot also bear one liar.

We built the other side of that trade, [quorums that share two seats](../../experiments/wider-quorums/README.md). The lane is then not doubled, with three replicas or five.
But 122 of the simulator's first 1,000 seeds break a promise: 91 refuse a request with a majority up, 22 never run a spend, and 9 leave a claim undecided.

MACs alone were left unbuilt, since they would not even stop a thief who has only the certificate. He races two spends of one ticket, and marks the loser's real claim as refunded on the replica that granted it.
