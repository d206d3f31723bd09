# Restarting beside a dead node

## The problem

A replica distrusts its disk at every start. In version 0.2.0, with one store node dead, restarting a second on its intact disk refused 165 of 165
calls until an operator vouched. While a region is down, every restart does that, and a second lost disk closes the shard for good.

| Option | Result |
|---|---|
| A witness on tmpfs, to prove that a disk is current | It can be made safe, but needs plumbing in every unit and container, survives neither a reboot nor a lost disk, and believes a memory snapshot that was reverted |
| A high-water mark that a peer or the gateways keep | It lets a spend run twice |
| Keep the distrust, and take the dead seat out of the count (S12, S13). Believe a disk only directly after a clean stop (S14) | Holds in [the model](../crates/sim/src/model/benching). Chosen |

The one new cost is that a benched node cannot vote again while the ledger is down, [unless it is a newcomer](bugs/newcomer-needs-ledger-to-vote.md). And since a benched seat is [not always](bugs/restore-beside-bench-stays-shut.md) a witness in a restore, one more
lost disk at that moment can keep its shard shut.

## What building it decided

- **Benching is gated by shard,** not by the whole cluster. Only a shard's own nodes ever see its view, and one dead node of the old release would otherwise
  switch benching off everywhere. A node says that it heeds benching in its first report. From then on the ledger takes only its new kind of start.
- **The flags ride in the top byte of a view number,** which gateways never read, so those of 0.2.0 go on following the map. New variants would have stopped them.
- **New reports have a queue of their own.** A ledger of 0.2.0 keeps each waiting for 20 s, which would have held up catch-ups during an upgrade.
- **The stop record is written before the disk's last flush,** not after. It is still the last change, and a crash keeps a prefix of the changes, so a disk that has it has every vote.
- **The ring of cursors is left alone.** With two seats in it, a spoilt cursor could pass back and forth. A replica already reads its peers directly when the next one stalls.
- **A drain is still a plain move.** The newcomer is benched and covered if it is behind for 5 s, so a long copy uses the fault budget for only that long.

## What the checks found

The simulator was clean at its first run, so the planted bugs had to show that it could fail. With only natural benchings it made 0.4 covers a seed. A fault that
benches a living node raised that to 1.3. It catches 14 of the 19 bugs within 20,000 seeds, the slowest at seed 10,204. The other five need one exact order, and are
scripted: a benched seat in an audit's majority, a report from an earlier view, a copy from a rejoiner, a cover that pins every claim, and a benched witness.

## Reopening (S16)

After two disks of a shard were lost, with 12 of 72 shards closed, each of three wallets lost the use of its whole balance within seven calls, for good. Refusing for ever
keeps the promises and costs most wallets everything, so the operator may choose the other loss.

- **It needs no new kind of rejoin.** One lost seat is called covered, and S13 does the rest. Covering both lost seats would let them rebuild each other from nothing, and is a planted bug.
- **Gateways void the lost nodes' old votes, in place of revoking their certificates.** The first plan was to revoke, since a gateway took a majority of any view, and two processes that were only
  cut off could go on accepting spends. But revoking also shuts out the empty nodes that have just started under those names, until every one has a new bundle. A seat's `seated` number is already
  in the map, and one comparison does the same. Gateways of 0.2.0 lack it, so the runbook says when to revoke as well.
- **A node that does not answer stops the command.** It may hold the shard, and then nothing need be lost.
- **The window is stated by when calls ended.** Going back by the longest call has no meaning, since a stream has no longest length.
- **The time of the last copy is only in memory.** Store nodes consult no calendar, and a stored time would help to date records.
- **It also ends a restore that lacks witnesses.** One benched seat and one empty disk left a shard shut, with no way out. Counting the benched seat as a witness is
  a bug that the model finds, so nothing automatic will do. `node vouch` for the survivor is not enough either: its own seat can have moved while it slept. So the operator accepts that loss by name.

## The model joins the others

It began as an experiment that restated every rule, so no test ran it and no change to the product could fail it. It is now part of `quietmeter-lab model`, asks the production rule whether a rejoin has read
enough, and has its 34 smallest searches in the ordinary tests. The other rules stay restated, because each needs a switch for its planted bugs, and production code has none.

After wide searches joined the simulator, every seed took a new course, and `planted` missed two of 64 bugs. No seed found "one report covers a seat" any more, so it has a scene. The model had never been able to see "a recovery keeps a payout's flag",
since it did not ask whose settlement was signed. It does now.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **S13 Cover.** The cover is true only for as long as the seat casts no new vote.
- **S14 Clean stop.** No other process can have voted in between.
- **S21 Waiver.** With the ledger down, one crash would otherwise shut the shard. The notes stop any later rejoin from skipping a seat that has voted.
