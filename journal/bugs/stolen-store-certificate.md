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
