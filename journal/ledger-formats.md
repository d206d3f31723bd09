# Adding to the ledger while old nodes run

Messages, log entries and the state are postcard, which has no field names. A node of 0.2.0 drops the link on a variant that it does not know, and would read its file without a field added at the end of the state.
Payment ids needed a new entry and new state, and restores, revocations and benchings need more.

| Option | Why not |
|---|---|
| Stop all ledger nodes to upgrade | Users were promised one at a time |
| The operator runs a command when all are upgraded | It allows going back for longer, but is a step to forget, and fixes would stay off until then |
| A flag for each feature | They ship together, and each pair would need testing |
| **One number, raised by the leader** | Chosen. It is the version that links already agree on, so asking needs no new message |

The state began with an `Option`, whose tag is 0 or 1. A newer state has tag 2, which an old build refuses, and carries its additions as JSON so that the next field needs no
new layout. A file is marked with the new format only when it first holds something of it. Until then a node can go back.

Tried with the released binary: a new follower under an old leader, the same node put back to 0.2.0, a new leader over two old followers, an emptied old node copying from new ones, and an old
backup brought up to date. Deposits were funded at every node in each step. After the last upgrade the old binary refused the file by its format.

## Payment ids

A repeat and a second payment looked the same, so a customer who paid one code twice got nothing for the second. The id cannot go in the leaf, which the circuit fixes. It has a table
of its own, and the state holds a hash of that table so that copies and backups are checked as the leaves are. That hash was first a chain. A restore learns of payments after their leaves, so it is
now an XOR, which is enough against accidents. The ledger keeps 16 bytes of a hash of the id with the code, so ids of any length cost the same, and one payment for two codes does not link them.

## Limits on amounts

`20` meant as dollars funded a code with less than one fee, and the corrected deposit was refused. The limits are checked by the node that takes the request, not in the replicated rules: nodes
can differ in their settings, and this way the limits work while old nodes remain. The smallest reserve tier was considered as the least amount, since it would also catch cents. A lane can
be spent below it, so that would have refused deposits that work. The default maximum of $100,000 is a guess at what nobody prepays by intent.
