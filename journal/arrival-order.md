# Taking the order of arrival off the disk

Promise 5 forbids stored links between nullifiers. Version 0.2.0 kept each settlement's arrival number until sealing, one to two
days later, because peers' cursors count arrivals. Its docs called that harmless under load, on the word of a test that paired
neighbours. That guesser was too weak. One that takes "the next claim after a call's accept, with a slightly larger charge" paired
half of the calls among 8 wallets (chance is 14%), and ten times chance among 48, where the old one scored chance. Beside the
ledger's log, the order also tied 9 of 48 deposits to their first spend. Rules O1 to O4 in docs/spec/disk.md are the answer.

## Options

| Option | Outcome |
|---|---|
| One sorted file a minute | Still pairs 17% at one call a second, against 0.3% for batches by count |
| Batches of a fixed size | Replicas' edges differ by a few records, and comparing two disks cuts those out as small sets |
| One sorted run for the whole epoch | Rewrites 25 GB at each flush at full size |
| Close a batch at the first timed flush after it is full, as the prototype did | Replicas whose logs began with the same call flush at the same moments, so their edges nearly meet again. It also overshoots by 50,000 records at full size |
| **End the log when the batch reaches its drawn size** | Chosen. The edge is where the draw put it, and no memtable has to be split |

Two more departures from the prototype:

- It closed a batch of late settlements at every flush, since their epoch was below the sealing line. Those would have been batches
  of one or two. Now only the flush that begins a round of sealing closes them.
- It read from a stored cursor straight to the peer's newest arrival, and took a mismatch for a rollback. A peer that restarted or
  closed two batches meanwhile would have cost a whole epoch. Now such a read stops at the batch's end first, so a mismatch there
  means what it says. The price is that catching up can take three rounds where it took two. The model checks both.

## Upgrading

A 0.2.0 reader holds exact cursors on disk, and its long reads end at an exact number. Against batches it stays safe, since totals
prove every read, but it would reread whole epochs, and under load never finish. So a node keeps the old numbering while a link
shows an old peer. The setting is in the log, because a start flushes before it has any link. A peer that has not been reached
changes nothing: a dead old node holds an upgrade back, with an alert, but a dead node cannot turn privacy off in a new cluster.
Recording versions in the shard map was the alternative. It would have changed the ledger's format for one release's sake.

## The guesser

Every field, place and stored number gives a row, and each row is marked three ways against the same records shuffled: as the order
of the calls, as pairs of neighbours, and as turns of a conversation. Shuffling keeps the amounts, so what they give away is in the baseline.

| 48 wallets, 3,000 calls | Placing | Neighbours | Conversation |
|---|---|---|---|
| Batches | +1.4 sd | +2.9 sd | +1.2 sd: 3.1% against 2.7% |
| Tables with each record's number | +53 sd | +1.5 sd | +45 sd: 17% |
| A log | +50 sd | +1.7 sd | +130 sd: 38% |

The middle column is the old test, blind to both leaks. With 500 wallets and 140,000 calls nothing passed +2.1 sd.

## Cost

Three nodes and their clients at 2,500 calls a second, in µs a call, in turn with the commit before:

| Build | Before | After |
|---|---|---|
| First | 72.5, 81.4, 69.9 | 82.1, 86.4, 74.3 |
| Final | 73.9, 84.8, 84.1, 88.9 | 81.7, 85.9, 93.4, 79.5 |

I expected the prototype's 0.8 µs. Flushing alone is 1.1 to 1.5. The first build also read a table page whenever a peer showed a
settlement that had just been flushed, so those are now found in memory. Whether that helped is lost in the drift: against the clients'
threads, which did not change, both builds add about 2 to 3.5 µs. The goal was 2% of a call, and this is 1 to 2.6% according to the call.

A restart now rereads the open batch from each source. The test that a rejoin copies only what it missed had 2,600 records, all in
one open batch, and copied 4,505. It now closes a batch first, and keeps its limit.

## A crashed node's last log

It keeps the order of its last calls until it starts again (`nor_does_the_disk_of_a_node_that_has_crashed_place_its_last_calls`). These were weighed, and none was built.

| Option | Why not |
|---|---|
| Encrypt the log under a key in memory | A power cut of every node would lose confirmed spends |
| Keep that key on the disk, or with peers | The provider has those too |
| Write each record at a place that its key gives | It would work. But every sync then rewrites sectors that hold confirmed records, so a torn write could lose those. That is a new engine |

The test of a stolen disk now runs with notes too. It had expected a disk to hold exactly the spends that wallets sent, and with notes it holds their pages as well. It leaves pages out.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **O3 Exact order is only in memory.** Peers need the order to fetch only what is new, and no disk may show it.
- **O4 A stored cursor is the end of a peer's batch.** A cursor holds the sum of the keys before it, so one inside a batch would show which of its calls came first.

## What a store still keeps

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

A call's record shows no amount: its refund is masked, and its charge is only part of a sum for a shard and epoch.
A sum of one call is that call's charge. One from before notes shows its refund. One that 0.4.0 or earlier filed shows its charge, and so does one whose spread
shard failed just as the call started at its home. An amount gives away the rough size of the call, and calls with one that few others have can be paired by it.

A page shows its size and epoch. A gateway sees a page's name at each filing and read, and can link those.

The order of calls would link them too, since a conversation's next turn comes soon and costs a little more. So a node keeps it only in its log, and then files
calls in batches. Among 48 simulated wallets and 3,000 calls, a call's next turn was guessed right 38% of the time from a
log, 3.1% from the batches, and 2.7% from records in a random order.

| What remains | Shows |
|---|---|
| The log | The order and charges of the last minute's calls, and which in a shard shared a gateway. A node that has crashed, or whose disk is full, keeps it until it starts again |
| Amounts, where a record has them | They alone can pair the turns of a conversation at two to three times chance, at any age |
| Batches | Which calls came within the same stretch: about 40 s at 2,500 records a second, and a day at one a second. The newest batch may hold only a few. Replicas cut theirs at other places, so several disks together narrow that |
| Two copies taken at different times | Which calls came in between. Snapshots and backups of a store's volume are such copies, so take none |
| Files set aside, and the device's free blocks | Old logs and tables, until the repair ends or the blocks are reused |
| A running node's memory | The order of its last two batches |

Three things outside the records carry times. A file has its time of last change. A counter that is scraped often
shows when it rose, so those of money and tokens rise only once for every 20 calls. Someone who makes the other 19 can still work out the last. A gateway whose
backend is down or refuses its key logs that up to once a second, at the
moment of a failed call. Logs of libraries, if `QUIETMETER_LOG` turns them on, and those of a balancer or backend, may hold anything.
Nodes write no core files, but their memory can reach swap.
