# Keepers that run twice, accepted losses and abandoned restores

Three ways were left in which a ledger that had gone back could go on as if it had not. In each, two histories looked the same to whoever had to decide. So each fix
either arranges beforehand that they differ, or refuses. The rules are D5 to D8 of [the manual](../docs/spec/ledger.md#the-keepers).

## A keeper that runs twice

**The problem.** A restarted ledger went on once a majority of the keepers was in step. If keeper A runs as two processes, one of them keeps a redemption with B, and the other ends the wait with C.
The simulator had found that in 1 seed of 3,000, and the fault had then been taken out of it.

**Something must give.** Take two runs. In the first, B dies and every ledger node restarts. In the second, A is cloned while A's old process and C are cut off, the clone and B keep a fact, and the ledger goes back to before the clone.
The ledger's disks, the old process and C are the same in both. So a design must refuse one of two things that each look harmless:

| Refuse | It costs | |
|---|---|---|
| To count a new process of A beside a silent C | A keeper that restarts beside a dead one stops deposits. So does stopping all three and starting two, and then M5 keeps every shard from using its stop records | Lost |
| To end a wait beside a silent B | A ledger whose every node restarts beside a dead keeper waits. Paid calls go on | Chosen |

The whole ledger restarts far less often than a keeper does. But a keeper can be dead for days in a cluster of three, so the plain form of the second, hearing every keeper, was too dear.

**The roll** makes the two runs differ. After 3 s of silence the ledger writes the other keepers' process numbers into its record, and from then on keeps no fact unless one of those processes has it.
They cannot be passed by, so hearing them is enough. What is left of the cost is a keeper that dies while the ledger is down, or in the 3 s before. That needs `keepers vouch`, which loses nothing.

| First draft | What was wrong | Now |
|---|---|---|
| Bench the silent keeper by name | Its return then needs both others, so one death after another stops deposits beside a living majority | The roll names processes, and one of them is enough |
| A fact needs one of the processes | Restarting both would stop the ledger for good | Or a majority of their nodes. Fewer than that run twice, so one of the processes has ended |
| That is enough | Stopping the keepers one by one, and starting the first and the last, stopped the ledger | A clean stop leaves its process's number on the disk |
| The ledger's own state says who is on the roll | It may be a snapshot of a fork that nobody else had | Each process must show the roll in its own record |
| Any record with the same processes will do | One that lags shows an earlier roll of the same two | A roll has the number of its fact |
| A restore drops the roll | Its processes could end the wait of the lost ledger, were that put back | It takes the roll over, closed |

Other options that lost:

- **Count only the latest start.** A ledger that has gone back does not know the latest.
- **Being in step as a lease.** It would be the only safety rule that rests on a clock, and a ledger that is down for longer than the lease must hear everybody anyway.
- **Prove the old process dead,** by the machine's boot id and the directory's lock. That covers a kill, but not a power cut, which looks like a cloned machine.

A keeper counts as damaged for as long as both processes run. By the same argument no design can shorten that: beside a cut-off C, the old process and a wiped B look like one honest wipe.

## Accepting a loss

**The problem.** `keepers vouch --accept-loss` also took the ledger's word for the map. Old holders of a shard then granted a spend again.

The lead was to keep each shard shut until its own holders had shown their views. That holds already: any majority of the old holders has one that synced the move, and its milestone halts the ledger. The failing scene
also puts those holders' disks back, so only the new holders can tell, and they may be any node. So a loss is now accepted only once **every** store node has shown the milestone of its views.

We had once rejected that as unsound, since the ledger may have lost the adding of the new holders. The command now brings the topology's names along, and a name that the ledger lacks is refused. `--without` gives a node up, as
`node write-off` does in a restore. If the ledger, the old holders and the topology have all been put back, and the new holders are down, then nothing that runs differs from the day of the snapshot. No design can help that.

## An abandoned restore with a wrong date

This was only suspected. The test makes two restores of one backup, lets the earlier one take deposits, and puts the later one's first snapshot back. It went on, and signed a second root at one height.

Such a snapshot is the same file as a fresh restore that was meant to forget those deposits, and only dates told them apart. Now a restore that lacks the deposits of a history which is not its forebear waits, whatever the dates.
The operator restores again, or accepts the loss. A snapshot cannot hold that word unless its restore has finished, and finished restores are ordered by the map's version.

## Checks

Old processes of keepers now run on in the simulator's rollback runs, with disks and links of their own. In 3,000 seeds there were 3,432 clonings and 12,110 rollbacks, and no book of the ledger broke.
Two seeds did not heal, after a rollback into a restore, which is a known issue. In one, counted 1139, an audit missed a spend. That was the simulator's fault: such a rollback lowered the version by which it dates
damage, so it took a stale disk for repaired and made a second one in the same shard.

Whole clusters seldom line these faults up, so a random walk over the keepers alone has clones and rolls too, and tries every rollback with either process after every step. Five planted mistakes stand for the rules.

Two tests of the ledger had set their scene by restarting it just after a keeper's death. That is the case which must now wait, so they first wait for the roll.
