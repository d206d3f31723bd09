# The ledger answers only what shard 0 has synced

**The problem.** Five known bugs had one root: the ledger answered before anyone else held the fact. If its disks then went back, or it was restored, a voucher was paid twice, or both paid and refunded.
Each earlier patch had added one more copy that was made a moment later: [milestones](bugs/rolled-back-ledger-redeems-again.md), [gateways' reminders](bugs/replayed-voucher-paid-twice.md), and [a list at each switch](bugs/replay-without-gateways-pays-twice.md).
Distance stretched that moment. With 1.1 s or more between regions, a gateway signed the refund and ran out of time to fetch its reminder, and 8 of 8 vouchers were both refunded and owed after a restore.

**The choice** is rules D1 to D7 of [the manual](../docs/spec/ledger.md#the-keepers). The reminders, the recaps and both timed ways out of the wait are gone.

## Options that lost

| Option | Why |
|---|---|
| Wait for a majority of the keepers at a start | Run: two of three had a redemption, one was wiped and started beside the third, and $15 was redeemed again |
| Wait for every keeper, whole or not | Modelled: one seat moves and its disk is wiped, a second disk is lost, and the third has lagged. All answer, and a redemption is forgotten within the fault budget |
| Wait for the keepers where nodes compare their states | The signer waits there too, and the keepers wait for the signer |
| Answer only once the log says that a fact is kept | Simpler, but every answer would pay a second commit. Only heads and notices need the log, since a restarted node must show the same ones |
| A restore takes the longest list | A history that was given up can have more stubs, none of them kept. Lists are ordered by the map's version at which their restore finished |
| Order them by a count of restores | On paper: a restore that does not hear one keeper can get a lower count than the abandoned one which that keeper holds |
| Merge the keepers' list into the restored one | A node's file can hold a redemption that was never kept, and that a later history has called lapsed |
| Begin keeping as soon as the ledger's own nodes are upgraded | Deposits would stop if the store came second. The format now waits for a majority of the keepers too |
| Trust the older slot if the newer fails its hash | A torn write looks like decay of a record that was acknowledged. Such a disk shows what it has, and is not whole |

## What the first design lacked

- **The list alone is too little for a restore.** The limit, the pause and the doubts about tellings are not in it. A keeper's record has all of that state, so a restore needs no pause and no replay.
- **A disk from an earlier stay in shard 0 looked whole.** A record now counts only if it is as new as the node's seat.
- **The store's views can lag a move that the keepers have synced.** A restore also waits for the keepers that the newest record names.
- **Keepers can go back too.** If they show less than the backup knows to have been kept, the lists count as lost.
- **The horizon went out with the map,** one epoch before gateways were shown that epoch. And an epoch whose beginning was kept late could have lasted no time. Both now wait for the log's word.
- **A second founding would have overwritten the lists.** It now halts.
- **A ledger that has never kept anything** has no whole keeper, and would have waited for ever after an upgrade. Hearing every keeper is enough for it.

One guess was wrong. A restore gave way to one of a later date only while its payouts were paused, and I took that rule for untouched. With no pause it never applied, which an old test showed. It now also applies in the ledger's first hour.

## What it costs

From [cost.py](../experiments/keepers/cost.py), at the billing API of the leader, in three regions. Each figure is the median of seven, with its range. 0.3.1 was a release build and this an optimized
debug build, on a machine with a load of over 100. So the rows for 1 ms are an upper bound, and those for 100 ms mostly count round trips.

| | 0.3.1 | With keepers |
|---|---|---|
| A deposit, until its root is shown, 1 ms apart | 29 ms (21 to 34) | 70 ms (48 to 92) |
| The same, 100 ms apart | 527 ms (511 to 619) | 788 ms (757 to 863) |
| A redemption, 1 ms apart | 20 ms (16 to 69) | 50 ms (36 to 68) |
| The same, 100 ms apart | 490 ms (474 to 580) | 637 ms (602 to 693) |
| A deposit with one store node of three down, one run | 512 ms | 826 ms |
| With two down | 609 ms | 503, until 0.8 s after one was started |
| The first deposit after every ledger node was killed and started | 3.7 s | 3.9 s |

So a payout costs one more round trip and a deposit two, beside the 2 s between roots. A paid call costs nothing more.

With syncs of 0.45 s, the further entries at first filled the log: a store node took 31 to 37 s to start, against 8 s. Nodes repeat each report every second until the map shows it, and each repeat had cost a sync.
A report or a start that changes nothing now gets no entry, and an entry that no head waits for is put off for longer on a slow disk. Together they brought the start to 6 s. A deposit there takes about 5 s, against 3.

In availability: deposits, payouts, epochs, rotations and backups stop while shard 0 has no majority. After a power cut that one keeper does not survive, they wait for `quietmeter keepers vouch`, even if that keeper was covered.
With 300 store nodes, that is one in a hundred of the cuts that kill one node. With three it is every one.

## What is left

With every list lost, and a backup from before a rotation, a refunded voucher can still be replayed. Gateways that kept running used to prevent that, if they were near enough. It takes most disks of both the ledger and shard 0.
[Spares and a hold](bugs/refunded-voucher-is-paid-too.md) came later.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **D3 Moves.** A ledger that has gone back asks the keepers that it knows.
- **D4 Standing.** A disk cannot tell that it is an earlier copy.
- **D6 Restoring.** The longest list may come from a restore that was given up, and a node's file may hold what was never kept.
- **D7 Vouching.** Only the operator knows which disks are true, and any store node may be the last that knows of a move.
- **D8 Roll.** The silent keeper could otherwise keep a fact together with a second process of another.
- **D9 Spares.** It lacks moments, where a backup lacks hours.
