# A ledger that never goes back in time

The store's safety rests on view numbers that are never reused, and deposits are money. Raft gives both only if disks keep
what they acknowledged. openraft's FAQ says so plainly and leaves a wiped node to its user. Here a node may come back empty
or from an old copy, with nobody told.

## Options

| Option | Why not |
|---|---|
| Rejoin under a new id, by a membership change | It needs a working majority, and after a power cut every node is a rejoiner |
| Start Raft behind a gate: learn the peers' best log position, and refuse to vote or stand below it | Deadlocks, found on paper. If the best log is on a node that then restarts, that node needs the gated one as a source, and the gated one needs it as leader. Storing the position wedges for good if it names an uncommitted entry whose only disk is then lost |
| **Copy the best log and the highest vote before Raft starts** | Chosen. Raft itself is untouched, and the result is a state that an honest node could have been in |

Only the third was built.

## Who must answer

My first thought was the store's rule: of five nodes, any three others. That is unsafe here. A candidate holds this node's old
vote, is not among the three, and none of the three has heard of its term. The store escapes because its sources adopt a new
view, which voids old answers; Raft has nothing like it. Crash vectors or a token fetched before each election would close the
gap, and both need hooks inside the election. So every member must answer. With three nodes that costs nothing. With five, a
restart beside a dead member waits until the dead one is drained, which the other three can commit. The model finds the
counterexample for the weaker rule (`SkipsOneMember`).

## The model

`crates/ledger/src/rejoin/model.rs` runs the production rule inside a small Raft, with stateright. It checks that every later
leader holds all that was committed, that no ballot wins twice, and that from every state a power cut can be survived. All
sixteen cluster tests had passed by then, and it still found two faults, both in founding:

1. The founder could stand as soon as it had written the new ledger. Its vote ended the exception that lets empty nodes copy from
   one disk, so they waited for ever. In production, pre-vote would have hidden this.
2. With that fixed, a node that had copied the new ledger and never voted could seed the other two again after both were wiped,
   and committed entries were lost where the ledger should have refused. Now a node first writes the lowest vote, and Raft begins only
   when no copy is left without one.

| Nodes | Elections | Restarts | Also | States |
|---|---|---|---|---|
| 3 | 2 | 1 | One more write | 1,336,331 |
| 3 | 2 | 1 | From founding | 887,055 |
| 3 | 2 | 2 | Two empty disks at once; safety only | 1,629,858 |
| 3 | 2 | 2 | The same, from founding | 6,066,708 |
| 3 | 2 | 2 | | 5,872,050 |
| 3 | 3 | 1 | | 5,820,063 |
| 5 | 2 | 1 | Two nodes may stand and three may restart; no rollback | 17,200,880 |

Five planted bugs are each caught. Five nodes without the limits in the last row had not finished after about ten minutes, and I stopped the run.
Not modelled: membership changes, snapshots, and an old process that lives on beside its successor. Fencing that process would take
a second round of questions and a nonce on every Raft message; the docs state the assumption instead.

## Restoring

The first restore jumped the root height along with the view numbers, so that no height could get two roots. Wallets halt at a
head that does not extend the last, and a higher height with the same size does not: every wallet would have halted, even after a
restore that lost nothing. A restore now takes the gateways' signed heads and billing's later deposits, and must arrive at the newest
root. The epoch comes from those heads too, since a typed or computed one could expire credit.

Rereading the code turned up one more hole. A node of the old history that is still running has higher terms, and its entries were
taken by a restored node. Every call between ledger nodes now names its history. Without that check, the test for it trips an
assertion in openraft.

## Two settings of openraft

`allow_log_reversion` was always on, which would have hidden a rejoin that lost entries. A node that was vouched for now says so when it reports a conflict, and only then does the leader allow one reversion.
Telling the leader at the vouch lost on paper: a log reverts only if the node could not reach the leader then.

Raft sends no heartbeat while one is unanswered, and ours could take 3 s, which is past an election. Its own limit of 187 ms is less than a trip between continents, and reads are confirmed by heartbeats too.
A longer interval would slow every failover. So the limit is Raft's, plus twice what heartbeats to that follower have lately taken.
