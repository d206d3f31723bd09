# Restoring the ledger

## The problem

Version 0.2.0 put back the backup's shard map, and its manual said to back up after every move. Each of these was then tried on running nodes.

| Since the backup | What happened |
|---|---|
| Two seats of a shard moved while their nodes were down. After the restore those nodes were started, as `status` advised | A spend ran twice, with no store disk lost or copied. The old disks were still "whole" in the backup's seats |
| Three store nodes were added | Half of the shards closed for good. The old nodes had deleted them, and the new ones were not in the map |
| Two requests of 20,000 deposits were unanswered | `restore` refused. They were funded interleaved, in an order that billing was never told |
| A killed node's file served as the backup | A confirmed deposit was missing. It was in the file's log, and not yet in its synced state |
| The heads were forgotten | The epoch went back, and wallets were refused |

The backup was treated as the only record of things that others knew better: store nodes know the views, and gateways the deposits' order.

## Where the shards are (S15)

[The model](../crates/sim/src/model/benching) tries every order of events for one nullifier. Its 34 searches of restores and their bugs come out as expected, in up to 3.7 million states each.

| Option | Result |
|---|---|
| The backup's view | Loses a refund after two moves, and shuts the shard after one move and one empty disk |
| Ask the nodes, which keep views only in memory | The same two moves, since a restart forgets them |
| Ask only the nodes of the newest view shown | With one move and one rolled-back disk, the old seats agree with each other and the newcomer is never asked. The model needs a benched seat for this |
| Count a node with an empty disk as having shown the view | With two disks lost, an old view passes where the shard should refuse |
| Give every seat a new `seated` number | No disk is whole, so the shard never opens |
| Ask every node, take the newest view, and want a majority of its seats to have shown some view | Holds. Chosen |

What building it added:

- **A showing is a start.** As a separate report it would need the map to show that it had arrived, and proof that the process had stopped voting.
  As one command it has both. A start names the incarnation that it follows, so a late one from before the restore counts for nothing. Nodes that come to light
  during a restore get an unused incarnation for the same reason. With 0, as added nodes have, a showing from an earlier restore would fit.
- **Each node keeps the whole list of nodes.** The ledger's machine need not have the topology, and 0.2.0's manual does not ask for it. The lists lead from the
  backup's nodes to the later ones. A node must not overwrite its list with a restored map's until it has shown it, which the simulator catches at seed 51.
- **Views are notes in the store's log,** not a file beside it. Votes, reports and summaries already wait for earlier writes, so nothing was added to a call's path.
  A salvaged log forgets them, like an empty disk.
- **The muster is part of the map,** behind a flag bit, and is stripped for watchers. A shard with no view has view number 0. So a 0.2.0 gateway follows a restored ledger.
- **Shards open one by one,** so that one with two lost disks does not keep the others shut.
- **A written-off seat goes to a spare node.** With three replicas a rejoin needs every seat to answer, so a write-off alone would have opened nothing.
- **A running store node still exits** at a restored ledger. If it restarted itself, a forgotten clone could oust the real node with no operator present.

### Disks of version 0.2.0

They hold no views, but each says for which `seated` number it is whole. Every intact member is such a holder. So if all holders get seats, each wrong seat stands
for one that was damaged anyway, and the budget holds. That needs the topology, since these disks name no nodes. With more holders than seats, some had left
while down. Taking the latest-seated looked tempting, and is wrong: a node can be moved in and out again. The operator writes off those that left.

## The deposits

[The keepers now hold them](keepers-hold-deposits.md). Until then:

Tiles give each deposit's place, and billing's records its payment id. Records alone still work if they have indexes or are in order. All is checked against
every signed head, oldest first, so a refusal names the first root that fails. It used to name the end of the list, whichever deposit was left out.

A survivor's log is replayed, except for changes of the map: one that no majority took would be a view that never was, and could be the newest. If the
log's end contradicts the heads, the restore goes on without the log.

## The epoch

Store nodes note each epoch. They polled for it every 5 s, and now follow the heads, so they know it when gateways do. Adding one to the highest epoch shown would
also have covered the lag, but would cut every ticket's life short. Without heads the ledger signs nothing until the nodes have shown, since a deposit would be
refused for good as from the future.
