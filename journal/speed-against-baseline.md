# Speed against `baseline`

[The performance page](../docs/performance.md) has the current figures. Here is what was tried on the way to 0.1.0. The last section
compares 0.2.0.

We wanted an idle machine with IFMA and did not get one. The 8-core Zen 5 machines shared their hosts with the full-size
load test, and one cold proof took anything from 121 to 290 ms there. The idle 32-core machine was a Zen 3 without IFMA.

## What was gained

On Zen 3, each commit's own `bench` in turn, three runs. The sizes differ: `baseline` starts two gateways of four threads.

| | Paid a second | µs a call |
|---|---|---|
| `baseline` | 1,597, 1,241, 1,262 | 1,328, 2,012, 1,995 |
| `422b7ef` | 9,873, 11,781, 7,474 | 711, 750, 840 |

That flatters us. At the same 3,200 calls a second, `baseline` cost 871 to 954 µs and we cost 887 to 955, with p99 at 21 ms
against its 30 to 35. Without IFMA the gain is in latency, which lets the rate and the batches grow. Whether the AVX2
engine beats blst on Zen 3 at all is still unmeasured, and is the first thing to check.

On Zen 5 with IFMA, one gateway of eight threads for both, in turn:

| Offered a second | `baseline`, µs and p99 | Now |
|---|---|---|
| 1,000 | 1,363 to 1,533, 33 to 43 ms | 1,716 to 1,918, 15 to 17 ms, before the fix below |
| 2,500 | 915 to 999, 55 to 89 ms | 574 to 624, 20 to 21 ms |
| 1,000, new TLS | 1,786 to 1,950, 46 to 75 ms | 1,941 to 2,080, 15 to 32 ms, before the fix below |

The TLS row favours us too, since `baseline`'s load tool made a P-384 certificate by mistake.

## Two fixes

**A gateway at a modest rate did not batch,** and so cost more than `baseline`. It waited only if six proofs could arrive and be
verified in 7.5 ms, at the cost that it had last seen. Lone proofs cost the most, so they stayed alone. With IFMA off that
held up to 2,500 calls a second, at 1,525 to 1,720 µs. Now arrivals alone decide. At 1,000 a second, in turn, a call went from
1,626, 1,580 and 1,648 µs to 1,034, 962 and 1,081, and the median wait from 9 to 10.5 ms. The new side was only a dev build.
By the time we repeated the 2,500 case its host was calm, and the old code batched: 742 to 822 µs, against the dev build's 842 to 940.
The performance page's rows at 2,500 a second and above were taken before this fix.

**The bench measured its own limits.** On eight cores it made load on two threads, which fell seconds behind at 15,000 calls a second, and
two gateways halved every batch. It now starts one gateway, gives it and the load half of the cores each, and repeats a
trial that only just failed. On two cores, before the batching fix, it settled at 649 to 878 calls a second and 1,080 to 1,317 µs.
About 1,600 a second cost only 511 to 539 µs there, but p99 was 36 to 100 ms.

## What did not help

On Zen 5 at 8,000 calls a second, where the code as it stands cost 310 to 345 µs with p99 at 30 to 58 ms:

| Change | Runs | µs a call | p99, ms |
|---|---:|---|---|
| Verifiers at a lower priority | 4 | 348 to 355 | 38 to 50 |
| 4 ms for a batch | 3 | 373 to 412 | 39 to 69 |
| 10 ms for a batch | 1 | 351 | 61 |
| No pause on I/O threads | 1 | 374 | 59 |
| Half as many I/O threads | 1 | 349 | 69 |

With new TLS connections the I/O threads take two thirds of a gateway's time, so we tried twice as many. It cost 685 µs
against 634, in one run each. The first run at a lower priority looked like a clear gain, and three more showed that it was noise.

**Splitting the prover's scalars** by the endomorphism ([taken in later](prover.md)). Medians of three runs in turn, in ms:

| | Before | Split |
|---|---|---|
| IFMA, one core | 241 to 253 | 229 to 251 |
| IFMA, eight | 42 to 46 | 39 to 46 |
| Portable, one core | 501 to 616, fastest 374 | 539 to 575, fastest 340 |
| Portable, eight | 86 to 90 | 89 to 93 |
| Loading the key | 39 to 42 | 49 to 51 |

On that evidence we left it out. Later a host went calm, and a build with an earlier form of the split proved in 286 to 287 ms on one core and 72 to 77 on eight
without IFMA, and in 121 and 35 with it (one run). That meets all four aims. We did not get to run the unsplit prover there, and at up to a tenth
slower it may just miss 300 ms, so the choice deserves another look. The Zen 5 figures for calls and for the wallet's wait also came from that build.

## Where the time is

- **Kept connections.** At 12,000 a second on a calm host the gateway took 186 µs and the store 30. Waiting is spread over the batch,
  the store's cycle and three pauses, and leaves a median of 15 ms. So p99 passes 25 ms while batches are still small.
- **New connections** add about 300 µs. The profile is flat: X25519, ML-KEM, the P-256 signature, and the kernel's share of a quarter.
- **A flood** doubles the cost of an honest call. Its batches stay near 32 under a backlog, and 128 would verify a quarter cheaper. Not tried.
- **Relaying** is four fifths kernel time.
- **Commands.** The worst gap is `dev` with seven times the nodes, at under three times as long. We changed nothing.

## On a calm host

The Zen 5 figures above were taken while the full-size cluster ran, apparently on the same hosts, and they missed nearly every CPU
goal. Once it was gone, commit `dd73ea3` ran on fresh 8-core machines, one search on each of three:

| | Paid a second | µs a call |
|---|---|---|
| Kept | 11,771; 13,875; 13,325 | 167; 143; 165 |
| New TLS | 4,875; 4,110; 3,330 | 291; 302; 375 |
| Kept, IFMA off | 6,546; 5,622; 6,053 | 398; 419; 472 |
| Kept, at 8,000 a second by hand | | 167; 151; 199 |
| Kept, at 12,000 | | 154; 167; 175 |
| New TLS, at 6,000, with p99 of 33 to 50 ms | | 312; 355; 318 |

The baseline's [1,738 µs](baseline.md) came from an idle 32-core machine whose processor we did not confirm, so only the Zen 3
pair above compares like with like. We had been ready to publish 405 µs as the product's cost. A neighbour's load moves this figure
by more than most of our changes did.

The unsplit prover took 111 to 121 ms on one core, and 268 with portable arithmetic, so it meets its aims without the split.

Three trials of the search, at 16,500 to 26,000 calls a second, served almost nothing. Six more runs at 26,000 did the same, and all six
were void: the load itself ran 10 to 14 s late and lost tens of thousands of connections, under a limit of 20,000 open files and on the
servers' own eight cores. So they show that the load collapses there, and leave open whether the gateway would.

Four runs with 204 store nodes on one machine, two of them with new TLS connections, were all void, beside other work. So the cost of
new connections at real fan-out is unmeasured. At this commit all 29 planted bugs were still caught.

## 0.2.0

The steps are in the entries on [small batches](verifier-small-batches.md), [floods](floods.md), [a busy gateway](busy-gateway.md),
[the store's cycle](store-cycle.md) and [sectors](sectors.md). On one Zen 5 machine with IFMA, on a busy host, each build's own `bench` in turn:

| | Paid a second | µs a call |
|---|---|---|
| `baseline`, kept | 720, 703, 571 | 2,171, 2,067, 2,518 |
| 0.2.0, kept | 11,621, 11,719, 11,812 | 230, 230, 249 |
| 0.1.0, new TLS, on another machine | 2,894, 3,459, 2,825 | 526, 456, 502 |
| 0.2.0, new TLS, on that one | 5,136, 5,831, 6,458 | 433, 400, 352 |
| 0.2.0, kept, on a third | 10,208, 12,825, 11,138 | 222, 215, 219 |
| The same with 10% false proofs, honest calls only | 9,668, 9,761, 10,493 | 361, 348, 288 |

Much of each gain is a higher rate, which the old builds could not reach within the latency limit. In an earlier, busier hour `baseline` gave
3,747, 3,472 and 5,854 µs, against 391, 319 and 538.

At first 0.2.0 looked slower than the 143 to 167 µs that 0.1.0 had once shown. Only running them in turn told the host from the code. So the
last round timed a cold proof on each machine beside the bench, and the manual sorts its rows by that.

0.1.0 and bf71627 in turn on the Zen 3, each build's own search:

| | 0.1.0: µs a call, and paid a second | bf71627 |
|---|---|---|
| Kept | 940, 775, 800 at 4,924, 11,694, 8,348 | 664, 762, 696 at 13,316, 11,706, 14,497 |
| New TLS | 1,199, 1,218, 1,200 at 3,974, 4,683, 4,083 | 932, 969, 971 at 5,824, 5,821, 6,927 |

[Fewer threads](io-threads.md) came after that. Then we at last had an idle machine with IFMA, and 3269b16 met the goals for kept connections, new TLS and IFMA off in
three runs of three. Its code is hardly cheaper at those rates than what missed them on eight shared cores. The wider machine holds several times the
rate, so batches are full and the load does not compete for the servers' cores.
