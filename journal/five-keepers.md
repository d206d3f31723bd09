# Five keepers in five regions

**The problem.** The keepers were shard 0's nodes, so there were three by default. In six regions, half of all lost regions take one of them, and one more reboot then stops every deposit, payout and epoch.

**The choice** is D12 of [the manual](../docs/spec/ledger.md#the-keepers): the leader names two *extras*, which hold no seat of shard 0. D3 already made any change of keepers safe, so a seating is one more move.

| Option | Why it lost |
|---|---|
| Five seats for shard 0 | No shard can change its size, so running clusters would never get them. Shard 0's calls would wait for a third region |
| Let the three spares count | They are the first nodes of the map, in any regions, and change with no fact |
| Name the extras in the shard map | Every gateway and store node would need a new form of map, for something that only the ledger reads |
| Four keepers where there are four regions | They outlast no more faults than three |

## What it needed

- **An extra's stay has its own number.** A keeper is whole only with a record from its present stay, which the map's version showed. A seating changes no version, and a spare's old record would have passed.
- **No view shows the extras to a restored ledger.** It hears shard 0's nodes, and also all five that the newest record names. It then seats the same extras, and its first fact needs a majority of the three and of the five.
  Without the first, another restore could miss this one. Without the second, the lost ledger could be put back and be vouched for by three keepers that never heard of the restore.
- **A roll of two can outlive the three keepers** that it was made for, so it cannot ask for three of its own nodes.

**What it costs.** A fact waits for the third nearest keeper and not the second. A restart of the whole ledger must hear five nodes and not three. Paid calls wait for no keeper.

**The simulator** ran 2,000 seeds from 1,500,000,200, with 8,672 rollbacks and 2,433 lists handed back, and forgot nothing. Four seeds failed, each after the ledger was put back amid an unfinished restore. Counted from 1,500,000,000:
235, 1083 and 1361 never become healthy, and look like [the known issue](map-after-a-rollback.md). In 525 a lone store process is told that it is superseded, before the restored ledger has taken any keeper's list. Its disk was full, so it kept reopening it as one process, and the ledger then took that process's delayed start from before it was put back. The node exits, and nothing is lost.

## The one exit

Answers to clients and to billing now pass one function, which asserts that a head is shown and that a deposit's answer has waited for the keepers. Doing the waiting there would have been simpler. But it could only wait
for the newest facts, and under load each deposit would pay the keepers' round trip twice. An answer about payouts can be decided with no state, as for a forged voucher, so that one waits there if it has not yet, and is not asserted.
