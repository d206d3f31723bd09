# Two copies of a billing node funded one payment twice

A restored backup, a cloned volume or a second replica was enough. The first spike had shown it, and only the topology's check and the manual guarded against it.

**Cause.** "This payment has funded a code" was known only to the node's disk, as a record that was kept for a week. Each copy drew its own random `payment`, and the ledger hashed that with the code, so it could not see one payment under two codes.

**Fix.** The ledger owns that fact. A deposit may say `once`, and its payment is then hashed without the code, into the 16 bytes that each leaf already had. The index of commitments has those hashes too, and a second code gets `payment_used`.
Keepers, backups and copies carry that slot already, so none of them changed. The node names a payment by its hash of payer and nonce, or of the gift, and deletes the record once it has funded. Its state `Closed` and its random ids are gone.

| Option | Why it lost |
|---|---|
| A lease at the ledger, so that one copy runs | A restored backup is the only copy, and is wrong all the same |
| Derive the nonce from the code, and check that | Stock clients draw their nonces, and a gift has none |
| A set of used payments at the ledger, apart from the leaves | It would tie nothing to a leaf. But it needs its own list at the keepers, in backups and in copies, or a restore forgets it |
| A key for the ids on the billing node | A second node, or one with a new disk, would have another. The ledger's head key is on every ledger node for good |

**The model came first,** with up to three disks that are copied at any moment, and run side by side or in turn. With a ledger that takes an id twice it fails in seed 5. It also needs two rules that are easy to miss:

- **The payment is judged before the code.** If not, a copy whose code was funded otherwise lists a debt for a payment that the other copy has used (seed 1087).
- **A debt is asked about again,** every hour. One copy can list it before the other funds its own code (seed 2685). So a debt keeps its code.

In 3,000 seeds, 21,491 codes were funded, 443 debts listed and 68 repeats turned away, with no breach. On anvil, `a disk that is put back funds no second code` fails with the earlier program.
`a_payment_that_is_for_once_funds_no_second_code_after_a_restore_or_at_a_wiped_node` has the real ledger, restored from a backup that lacks the deposit.

A second model reviewed it, and asked about two things on which it rests. The head key never changes: it is part of the deployment's id, and no rotation or revocation replaces it.
And the index is written by the one function that appends a deposit, so every restore, copy and rejoin rebuilds it, and the scrub mends it. If every copy of a deposit is lost, its payment is unused again, which is right.

**Cost.** Nothing for a call. A deposit with a payment writes one more entry of the index, with a key of 32 bytes. Whoever has the head key and the ledger's disk can test which payment on the chain made a leaf, which their order and amounts already suggest.

**What a backup still does.** It lacks later gifts and orders, and lists again a debt that has been sent back since. The ledger cannot know of that, so check the chain before you repay one after a restore.
