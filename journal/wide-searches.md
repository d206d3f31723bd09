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

## Not done

- No flood was measured on cold files, where reads share the device with the log's syncs, or on a node with one core.
- A replayed renewal costs its sender nothing, yet waits in the renewals' queue.
- A recovery or a settlement on an old floor, at a replica that holds no claim for it, still reads on the serving
  thread, uncounted.
