# An altered wallet can park credit past its lifetime

**Still open.** Noted in the threat model before 0.3.0 by the model that developed the wallet. `money_cannot_be_sent_to_a_lane_that_opens_in_a_far_off_epoch` shows it, and is expected to fail.

A transfer may name a lane that opens in any later epoch, and that lane's lifetime begins only then. No rule outside the statement can stop that:

- When the money is sent, its target is inside the sealed state. A gateway sees the same eight inputs as for any split.
- When it is spent, the proof shows only that the lane was born between `floor` and `epoch`. The age of the transfer is not among the inputs, and an honest new lane proves the same.
- Refund tickets cannot be made to age by signing them otherwise, since the refund key is a constant of the statement.

So a fix is a new constraint, with new keys for every wallet and gateway. What can be done without one is done by a rotation. A transfer is read under the key of the lane that takes it in, so from the next switch on parked money
can only pass through a gate of its owner's deposits. It is never spent twice, and never exceeds what was deposited.

The store cannot help either. It could refuse a ticket whose money is too old only if it could tell which spend sent that money, and the fifth promise is that it cannot. Shortening what gateways accept does nothing, since the parked
lane is newborn on the day that it is spent.

**With notes.** A split's lanes get the epoch of their record, so that way is closed. Three others were open, and the statements could still change for nothing.

| Way | What would close it | |
|---|---|---|
| A transfer to an entry with no credit, of a far-off epoch. It cost nothing | The Deposit statement demands that the leaf funds this very ticket | Done. It has two constraints fewer |
| A transfer to a real deposit of one cent whose code is dated ahead | An epoch in each transfer, and one more showing of an age | Not done |
| A deposit of the whole amount whose code is dated ahead | An epoch in each leaf | Not done |

The first idea for the second was that an entry takes no transfer, which needs no new equation. It does not work. The key of a lane's next ticket hashes only the nullifier and the state, and a wallet can fix both in advance. So it can address the lane's second ticket today.

The third needs a new tree, since the ledger sees only a commitment and the leaves of earlier releases must stay. While it is open a provider still cannot book lapsed credit, so closing the second alone would give it nothing that it could rely on.

**What a whole fix would take.** We looked again before notes were released, while their statements could still change with no migration.

1. The ledger hashes the epoch of funding into each new leaf, and the Deposit and Gate statements demand that `opened` is no later. Old leaves stay, so a leaf gets two forms, and so do tiles, which wallets of 0.3.1 could then no longer follow.
   The comparison takes 32 constraints, and Gate has 15 to spare before its domain and its proving time double.
2. A transfer is signed with its record's epoch, and its spend shows an age for it. That is one more table entry in each merge, and new vectors.
3. Transfers can then expire. Today one never does, and a merge that is cut short relies on that (F11), so upkeep must renew held transfers, in the model first.

Any two of these leave a way open. Together they change the tree, the statements and the rules of purses. The gain is only that a provider may book lapsed credit: nobody can spend more than was deposited, or spend twice. So it stays.
