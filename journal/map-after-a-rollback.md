# The shard map after a rollback

## The problem

A model that tested 0.3.1 took snapshots of the ledger's disks, drained three of six store nodes, and put the snapshots back. Nodes whose starts beat their witness's
half-second poll took the old map for the newer one, overwrote their views, and deleted the shards that they had been given since. After the manual's restore, 12 of 24 shards
were shut for good ([the bug](bugs/rolled-back-ledger-erases-shards.md)).

The root was that a node trusted any map with a higher version, or with its own start in it. A ledger that has gone back makes both. [The keepers](keepers.md) halt such a ledger if it
has lost anything that they hold. This entry is about the map: what must wait for them, and how the rest can be lost safely. The rules are M1 to M6 of `docs/spec/ledger.md`.

## What lost before any code

| Option | Why | Planted |
|---|---|---|
| Check only at a start | A node that kept running takes the fork's map once its version is higher | Yes |
| Check each node, with no wait | Nodes that were down while their seats moved have nothing later to show. They form the old majority and grant a spend again | Yes |
| Every change waits until it is kept | An outage of shard 0 would stop restarts and benchings everywhere | Yes |
| Delete once the holders are caught up in a later view | Every start on a fork raises its views, so old holders are soon caught up in a later one | Yes |
| Guard only the deletion | The fork's views still replace those that a restore needs | As a start on a fork's map |
| Let a node's views halt the ledger | They are not signed, so one stolen node could halt it at will | No: there is no code to break |

## Where the first design was changed

**Skipped versions in place of signed views.** The design had each view that a peer passes on carry a signed milestone, and the steps that lead to it. That needs a signature check in
the store's core, a new message, and up to a kilobyte in each fetch. And it left a hole: a coordinator counts replies by their view's number, which two forks would share. Now a restarted ledger
skips 65,536 versions, and a map takes at most 24,576 changes that are not kept. So a number names its fork, and no message of the store changed. The price is that a node which has a lost view only
from a peer can refuse the fork, and cannot halt it. A random or dated skip at every restart lost, since versions must stay below the date, from which a restore goes on. Only a vouching skips to the date.

**A map's milestone has no root.** A store node writes it into its log, where a root would date the records around it.

**Every return from the bench is announced,** and not only the end of a cover. A seat returns and votes, the ledger goes back, and a late report completes its cover. A rejoin would then skip the only other disk
that has the spend. Opening a shard is announced too, or a fork would let an emptied disk found it again. So are shard 0's own moves, which leaves one rule.

**An announcement lapses with its view.** The design never withdrew one. But a move that was announced beside two sound seats would then be made beside an emptied one. It is enough that making the change has
no conditions, and that a shard has one at a time.

**A start that is not kept takes no shortcut.** The design let starts go unkept, and that can run a spend twice in two ways. Each is a scene:

- X stops cleanly, starts, and votes with Z by its stop record. The ledger goes back, and so does X's disk. That copy is again the very next process, and makes a majority with Y, which heard nothing.
- Y is covered. A clone of X rejoins from Z alone, and they vote. The ledger goes back, and names X's old process again. Y returns, and the two make a majority.

We first tried to pay only after a restart of the ledger: no seat would return until a majority of the active ones had shown themselves to it. That fails once Z has been emptied, and with five seats. So M5 has the start wait.

**Files that a restore took away always stay,** and not only if it did not hear that disk. After a false vouching, a restore can hear the disk and still prefer the fork's higher view. They stay in place until they expire,
which needs no new kind of file and no operator.

**Starts and reports carry no milestone.** A node has asked for a map before either, and a report about a lost view matches no view of the fork.

## What the simulator found

Its seeds from 1,000,000,000 run the production ledger core, keepers and store nodes together. In 3,000 of them there were 12,521 rollbacks, 8,504 halts, 2,680 maps served on a fork, 3,717 lists handed back and 1,667 moves.
No spend was lost or ran twice. The ledger's books broke in three ways.

| Found | What happened | End |
|---|---|---|
| 2 seeds in 1,000 | One keeper synced facts 20 to 23, which were never kept. The ledger went back to 19, the other two ended its wait, and it confirmed a redemption as fact 21. A restore took the record with 23 facts, and forgot it | Once a restart is kept, facts leap to 2^40 times the number of restarts. Nothing is revealed until a record beyond that is kept. A leap at the restart itself is too little, since a lost fork may have restarted more often |
| 1 in 3,000 | The old processes of cloned keepers acknowledged facts on disks that were then gone. One could also end a wait, as a keeper that is in step | **Not fixed.** It is an assumption in `docs/spec/faults.md`, and the simulator ends a keeper when it clones its node. A real one exits as soon as it is given a map. Hearing every keeper would close the second way, but then a ledger could never restart beside a dead keeper |
| Once, under a planted mistake that only changed the schedule | A snapshot of an unfinished restore went on after a later restore had confirmed a deposit | The simulator lacked the check of dates that a real node makes. That check also looked only at roots, and now counts deposits too |

A later run of 8,000 seeds, with 33,250 rollbacks, met the third again, and that seed now passes. It lost no spend. Six seeds failed, counted from 1,000,000,000:

- In 1585, 2390, 4449, 6722 and 6777 the cluster never becomes healthy. In each, the ledger was put back to one restored history while a second restore was under way. We read it so: a process that took the
  unfinished restore's map halts nothing, and takes no lower version until it is restarted. Halting for such a map would let an abandoned restore with a wrong date halt a sound ledger, so this is **open**.
  Seed 377 of a later sweep is the same. Its trace has three store nodes and the gateways at version 3,211,355 of an unfinished restore, and the ledger put back to 1,114,154. Only the two nodes that then start take its maps.
- In 3009 a lone process is told that it is superseded, after lost lists and two rollbacks into one unfinished restore. The simulator was wrong. It looked for the node's name in the ledger's own map, and then gave
  the process the last map that had been served, which lacked it. A real node waits until the map that it holds has its name, and now the simulated one does.

Two scenes show the cloned keeper, and are expected to fail. In one the old process acknowledges a fact, and the clone ends the wait. Counting only the process with the latest start would mend that.
In the other they change places. That rule is then of no use, since the ledger has lost the clone's start too, and takes the old process for the latest. Every other keeper would have to hold a start before
its process counted, so none could restart beside a dead one. And a resuming ledger gives no start until its keepers have acknowledged its leap. So neither half was built then. [A roll of processes](keepers-that-run-twice.md) has since ended both, and the fork after `--accept-loss` below.

Whole clusters were a poor way to test the keepers. Of 14 mistakes first planted for them, 384 seeds caught eight, and one of those by the accident above. A lagging keeper, a lost disk and a rollback seldom meet. A random walk over the
keepers alone, which tries every rollback after every step, catches each of five mistakes in D3 to D5 within seven seeds. All 30 mistakes are now caught, five by seeds and the rest by scenes.

One planted mistake was missed because a second condition hid it: the skipped versions counted as changes that were not kept. That also refused a keeper's new address while the ledger resumed, and is mended.

## What it costs

- After a restart of the whole ledger, no store node or gateway starts until the keepers are heard. If a power cut kills one keeper for good, that takes the operator's word, so calls wait for it.
- While shard 0 has no majority, no seat moves or returns from the bench, and no node rejoins beside a dead one. That shuts a shard only when three nodes are down or restarting.
- A ledger whose nodes dispute their state serves no new map, since a majority must stand behind its milestone.
- A move, a return and a clean restart each wait for a keeper's sync and one more entry of the log. Nothing was timed. A call touches none of this.
- Old files stay while any holder is down. The trail takes a row of 28 bytes for each change, for ever.
- A vouching with `--accept-loss`, while every node that knows of a move is down, can still start a fork. The true holders then keep their files, but a restore may seat the old ones.
  In a scene that is expected to fail, the old holders grant a spend again. Refusing until every store node is heard would not be sound, since the ledger may have lost the adding of the new holders. The command's help and the ledger's advice name the risk.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **M2 Descent.** No node may go from one fork's map to another's.
- **M3 Resuming.** Nodes that slept while their seats moved could otherwise form the old majority. The skip is longer than the 24,576 changes that a rollback can lose unnoticed, so no view number is used twice.
- **M4 Announcing.** Each of these lets another disk vote, so no rollback may forget one.
- **M5 Starts.** A ledger that forgot the start could let an old copy of that disk, or its old process, vote again.
- **M6 Deleting last.** The map that took the seat away may be a fork's.
