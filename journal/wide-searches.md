# Wide searches

## The problem

`quietmeter-lab chaos --seed 12 --stores 6 --distance 40ms --lanes 6000 --duration 2m` failed. After an outage about
5,000 lanes needed a renewal on an old floor, or a look-up of many epochs, at once. 98 of 274,821 spends got nothing but
`overloaded` and `rate_limited` until their 60 s of credit had expired, which stranded their refunds.

Two fixed counts were in the way: 2,000 sealed files a second on a node, and 50 wide look-ups a second on a gateway.
Neither knew what a search costs. One read of a sealed file, by the disk crate's `capacity` example, in the dev profile
on a busy machine:

| Sealed records | Cold, p50 and p99 | Warm |
|---|---|---|
| 15 million, 19 kB a read | 188 and 922 µs | 13 and 55 µs |
| 2 million, where the samples share pages, so most "cold" reads are not | 12 and 378 µs | 11 and 29 µs |

So 2,000 warm reads are 3% of a core. And the count protected less than it seemed to. Up to 32 threads read every
search's files first, to warm the cache, and only then did the node count it, and either read them again or refuse it.

## Options

| Option | Verdict |
|---|---|
| Higher counts | Not built. What suits warm files is 14 times too much for cold ones |
| A measured share of the serving thread's time | Not built. A year's search holds that thread for 365 × 13 µs, about 5 ms, so any useful share would show in the p99 |
| Narrower look-ups | Nothing to gain. The lanes ask only for the epochs in which they offered the ticket |
| The serving thread reads nothing, and answers from another thread's findings | Chosen |

A finding says what one named file holds for one key. Sealed files never change and a running node never reuses a name,
so a finding cannot go stale. Memory and live tables are still searched at the moment of the vote, and a file that was
sealed again meanwhile is read again. `findings_spare_only_the_reads_that_were_made` tries each case. The count of 2,000
stays, for the reads that the serving thread still makes itself.

Renewals have four threads. Look-ups have their own queue and a measured quarter of one thread: about 1,300 cold files
a second, somewhat fewer than before, or 19,000 warm ones. Both refuse before they read, and by the question's tag, so
that replicas agree. A gateway charges a look-up by its span, from 20,000 epochs a second. That is still 50 of the
widest, but 660 of 30 epochs.

## Results

The failing command was run once on this design, on a very busy machine: 309,843 spends, 26 faults, no violation,
2,961 answers of `overloaded` and 96 of `rate_limited`. `sim --seeds 0..5000` had no violation, but the simulator has no
search threads. `a_rush_of_renewals_is_served_amid_a_flood_of_look_ups` fails on the old code with `Overloaded`.

`what_a_flood_of_look_ups_costs_ordinary_calls` (an ignored test of the store crate) sends three nodes 1,000 ordinary
claims a second. In every other stretch of 4 s it adds 2,000 look-ups a second of 365 small, warm files, which is what
40 gateways would let through. All runs, on a busy machine:

| Code | Claims' p99 without the flood, ms | With it | Look-ups served a second |
|---|---|---|---|
| New | 11.3, 10.0, 8.6, 8.5 | 10.9, 10.6, 15.1, 9.9 | 90 to 96 |
| Old | 11.0, 10.1, 10.5, 24.3 | 1,300, 495, 523, 546 | 4 to 5 |
| New, at the same time as that run and others | 13.0, 25.2, 27.4, 28.9 | 51.3, 129.5, 47.9, 14.0 | 22 to 92 |
| New | 8.4, 8.6, 8.4, 9.3 | 10.9, 8.5, 8.2, 8.2 | 94 to 102 |

Running old and new side by side was a mistake, since the old code's 96 reading threads took the machine from both.

## Replays

A fresh renewal costs a base fee. A replay cost nothing, and took a whole search's place in the renewals' queue. The
search threads read only sealed files, so they went through all of them even for a key that was in memory.

| Option | Verdict |
|---|---|
| Ask the undecided records, memory and live tables before queueing | Chosen. Alone it misses a spent ticket that is proved again |
| Remember the epoch in which a key was found, and read that one file | Not built. The read would either hold up the serving thread or still take a place in the queue |
| Remember the settlement, with the name of its file | Chosen. The name matters: `find` also tells a replica whether it must copy a settlement, so one from a discarded file must not count |
| Let look-ups add to that memory | Not built. They need no proof, so they could push out what claims found |
| One search for each key, which later questions share | Chosen. Otherwise about 45 copies of one proof fill the common tags' half of the queue before the first has found anything |
| Refuse a second question for a key that is being searched for | Not built. A gateway asks again after 500 ms, and would be refused by its own first question |

`what_a_flood_of_replays_costs_renewals` (ignored, in the store crate) sends three nodes 20 fresh renewals a second over
365 small files, each read slowed by 100 µs, and 2,000 replays a second of one spend. Dev profile, 8 cores of a busy
machine, two stretches of 5 s each:

| Replays | Old: served of 100 | Their median wait | New: served of 100 | Their median wait |
|---|---|---|---|---|
| None | 100, 100 | 69, 73 ms | 100, 100 | 66, 66 ms |
| Of a settled renewal | 1, 2 | 75, 994 ms | 100, 100 | 66, 66 ms |
| Of a ticket spent in the oldest epoch | 2, 2 | 1 s, 1 s | 100, 100 | 66, 66 ms |

An ordinary claim now walks its two epochs once more, since all tables come before any sealed file. The `capacity`
example's miss of a fresh key among 4 million, in six alternating runs, took 143 to 214 ns before (mean 167) and 153 to
185 ns after (mean 168).

The test of this failed 8 times in 351 on a crowded machine. Each replay that one replica answered sent the others a decided mark, and one
that was still searching read a file for each. Dropping those marks cured it, but would also drop one that is news. So the first now waits for the search.

## One meaning of wide

The threads took searches of four epochs or more, and the node's count began at five. Now the node decides for both, at
four. So the count became stricter by one epoch, and no bound became looser. The node also stopped counting files for a
record that it holds undecided, which it never read.

Prepares and accepts on an old floor were neither counted nor moved. At a replica that had missed the claims, 20 accepts
made 800 reads on the serving thread. The guess was that replays could provoke this for free. By the code they cannot do
so twice: the first ballot leaves a record, which answers the rest. But one base fee bought one such search, by a look-up
through another gateway between the accept and its mark, and a dead replica caused one for each renewal under way.
Gateways' ballots now have a queue of their own, so that a rush of renewals cannot hold up settling. Peers' ballots are
counted, and may overdraw by two seconds, or sweeps' look-ups would use up what their own recoveries need.

## One owner

The policy had grown in three crates: the gateway counted look-ups, the node's runtime had the queues, the sharing and the held marks, and the rules counted
the serving thread's reads. The race over marks was in the runtime's part, which the simulator never ran. Now the rules decide all of it, and hand the runtime a search to read.

| Option | Verdict |
|---|---|
| The rules hand out one search for each free thread | Not built. A busy node looks up only once a cycle, so four threads would make 500 searches a second |
| The rules admit a search, and the runtime's threads take them in order | Chosen. A search now counts against its queue until it comes back, and not only until it begins |
| The gateway's allowance inside the coordinator | Not built. The simulator's final look-ups of every ticket, and the store's flood tests, would be refused before they reached a node. The type is the rules', and the gateway holds it |

3,000 seeds make 685,000 such searches, with disks sealed, pruned and damaged between the reads and the answer, and no violation. My first model charged each
search up to 20 ms of reading, a hundred cold reads' worth for at most six files, and healthy clusters then refused look-ups. It now charges up to 1 ms.
The held mark that is news, which had rested on a reading of the code, has a scene.

## Not done

- No flood was measured on files that are really cold, where reads share the device with the log's syncs, or on a node
  with one core.
- Each spent ticket still buys one search at each replica, for the price of a proof. With more than 65,536 of them on one
  node, and a current proof for each, a caller can go round for ever.
- A renewal that is refused after its search, as when its shard has no majority, leaves no record. Each try searches
  again, though only one at a time.
- Some wide searches are still made on the serving thread. A peer's sweep is counted. A rejoin and an audit check each
  undecided renewal uncounted, but no caller can start those.
