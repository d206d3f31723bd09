# The figures of 0.5.0

[The manual](../docs/performance.md) has the medians. These are the runs behind them, in the order in which they ran.

Each section had a fresh virtual machine with 32 idle cores of an AMD Zen 3, **without IFMA.** The two sides took turns, three times each, with the release profile. The load's proofs were forged, but for one real wallet's.
No answer was wrong. The host had other tenants, so each section says how long it withheld cores, as a sum over all 32.

## Beside 1e89b94a

c3090bdd's lab loaded both sides, by `--servers`. That commit lacks only a line of `status`. No run was void, and no call failed.

```sh
quietmeter-lab bench --workload crates/lab/workloads/kept.toml --rate 5200 --duration 10s --threads 12     # direct
quietmeter-lab bench --workload crates/lab/workloads/sealed.toml --rate 5200 --duration 15s --threads 12   # short
quietmeter-lab bench --workload crates/lab/workloads/paced.toml --rate 1200 --duration 20s --relays 4      # chat
```

| | 1e89b94a | c3090bdd | Ratio of the medians | Goal |
|---|---|---|--:|--:|
| Direct: the provider's µs | 1,740, 1,764, 1,686 | 1,049, 1,064, 942 | 0.60 | |
| p99, ms | 20.6, 20.4, 20.4 | 20.7, 21.1, 20.2 | | |
| Short: the provider's µs | 1,998, 1,828, 1,810 | 1,149, 1,236, 1,056 | 0.63 | 0.5 |
| Of that, the store's | 74, 66, 68 | 83, 91, 77 | 1.22 | |
| The relay's µs | 196, 175, 174 | 185, 201, 176 | 1.06 | 0.6 |
| p99, ms | 27.0, 24.2, 23.8 | 25.2, 25.6, 25.0 | | 25 |
| Chat: the provider's µs | 4,103, 3,802, 4,208 | 2,451, 2,503, 2,227 | 0.60 | 0.5 |
| The relays' µs | 3,654, 3,714, 3,911 | 2,199, 2,262, 2,034 | 0.59 | 0.45 |
| p99 of first bytes, ms | 27.3, 26.6, 28.2 | 28.0, 28.2, 28.2 | | |
| p99 of events, ms | 53, 53, 52 | 102, 102, 102 | | 110 |
| Withheld during all three, s | 5.5, 0.8, 4.6 | 1.3, 3.2, 0.5 | | |

**All four goals of cost are missed,** and the short call's p99 just misses. The ratios are [those of 36e4428a](stowing.md#beside-the-last-release), within the drift. The store's part of a short call has risen, which is not traced.

**With IFMA there is no pair.** No idle machine had it, and [the runs on a shared one](the-cost-with-ifma.md#with-ifma-beside-the-last-release) were void.

## A gateway's share

`quietmeter-lab bench --workload crates/lab/workloads/paced.toml --rate 5200 --duration 120s --gateways 1 --relays 4` ran after each of c3090bdd's turns. The provider had 12 cores and the relays 10. Memory is the kernel's `VmHWM`. 1e89b94a was not offered this.

| | Run 1 | Run 2 | Run 3 | Goal |
|---|--:|--:|--:|--:|
| Served a second | 5,001 | 4,818 | 4,369 | 5,200 |
| Failed | 3.9% | 7.4% | 16.0% | 0.1% |
| First byte: p50, p99, ms | 47, 132 | 49, 140 | 58, 226 | p99 40 |
| Events' p99, ms | 188 | 198 | 204 | 110 |
| µs a chat: the provider, the relays | 2,119, 1,861 | 2,174, 1,932 | 2,296, 1,971 | |
| The gateway's memory, MiB | 1,669 | 1,670 | 1,614 | 1,024 |
| The largest relay's | 374 | 373 | 361 | |
| The load's lag at p99, ms | 9.5 | 9.3 | 12.5 | |
| Withheld, s | 13 | 15 | 146 | |

**All three are valid, and miss every goal.** They are no better than [the one earlier run](stowing.md#beside-the-last-release), which served 4,960 at a p99 of 89 ms.
There the relays refused. With [two more cores](floor-of-a-relay.md) for them, over 96% of the refusals are the gateway's, for want of time. Runs of 15 s had shown next to no failures with this split, and did not foretell these.

### With IFMA

The same command ran on 32 idle cores of a Zen 4, with the build 40a0ca36. All three runs were valid, and no answer was wrong. The last has one run and another split of the cores.

| Cores of the provider; relays | Served a second | Failed | First byte, p50 and p99, ms | Events' p99 | Provider's and relay's µs |
|---|--:|--:|--:|--:|--:|
| 12; 10, the default | 5,027 | 3.3% | 40, 146 | 238 | 1,591; 1,839 |
| The same | 5,080 | 2.2% | 28, 100 | 226 | 1,521; 1,844 |
| 11; 12 | 5,186 | 0.4% | 29, 138 | 155 | 1,430; 1,823 |

Here the relays give way first, with 9.3 of their 10 cores in use. With 12, nearly all refusals were the gateway's, though it used under 7 of its 11 cores on average. Why is not traced, and is where to look next.

## Beside the baseline

The baseline is [1ddf7741](baseline.md), and not release 0.2.0. It pays by Groth16 and has no relay, so today's lab cannot load it. Each side ran its own `bench --gateways 1 --threads 12 --workload crates/lab/workloads/kept.toml`. No run was void, and no call failed.

| | 1ddf7741 | 1bc24504 |
|---|---|---|
| `--rate 5200 --duration 10s`: the provider's µs | 769, 785, 770 | 1,258, 1,238, 1,044 |
| p99, ms | 53.2, 52.7, 51.2 | 24.3, 21.4, 22.4 |
| `--duration 4s`, which searches: paid a second | 870, 752, 852 | 8,251, 7,864, 9,833 |
| The provider's µs at that rate | 1,339, 1,772, 1,292 | 1,238, 1,197, 1,031 |
| Withheld, s | 0.1, 0.2, 0.1 | 33, 49, 0.3 |

**At one rate a call costs 1.6 times the baseline's,** or 1.4 in the one undisturbed run. The baseline waits twice as long there, so its batches are fuller, and it checks a plain Groth16 proof.
That proof [took a wallet 300 ms](figures-of-0.4.0.md#proofs), and a spend of notes takes 2.

## Beside the peers

Each figure is µs of CPU on one thread, as the median of one run's seven rounds of [peers/](../peers/README.md). The later build had 0.5.0's arithmetic and wallet, as in 4306c575. The host withheld 0.2, 3.9 and 0.6 s from 1e89b94a, and 20, 2.3 and 5.7 from it.

| | In 1e89b94a's runs | In the later build's |
|---|---|---|
| Notes, with the refund: alone | 2,132, 2,214, 2,222 | 1,845, 1,912, 1,834 |
| In a batch of 32 | 818, 901, 827 | 508, 520, 532 |
| Their client | 1,885, 2,072, 1,919 | 1,918, 1,981, 1,993 |
| Design B, which is off: alone | 665, 683, 680 | 597, 611, 648 |
| In a batch of 32 | 439, 483, 438 | 239, 264, 249 |
| Credit Tokens, with the refund | 4,217, 4,286, 4,261 | 4,243, 4,350, 4,368 |
| Their client | 3,778, 4,084, 3,835 | 3,815, 3,879, 3,926 |
| `rln` | 2,041, 2,155, 2,078 | 2,142, 2,165, 2,117 |
| bellperson: alone | 2,202, 2,365, 2,272 | 2,314, 2,322, 2,218 |
| In a batch of 32 | 734, 734, 730 | 724, 734, 715 |
| Our verifier on bellperson's proofs, with AVX2: alone | 1,233, 1,291, 1,215 | 1,258, 1,313, 1,299 |
| In a batch of 32 | 273, 285, 268 | 282, 309, 312 |

On the very same proofs our verifier takes 0.56 of bellperson's time alone, and 0.43 in a batch. But no call pays by such a proof any more, so the manual compares a whole spend of notes, which does more.
Only the checking of a payment is compared. No peer has a gateway or a store.

`quietmeter-lab micro --only verify,sign,prove` ran on 1bc24504, beside the baseline. A cold proof took 384, 325 and 300 ms on one thread, and 69, 68 and 57 on eight.

## The wallet

`taskset -c 8-31 quietmeter-lab wallet --cpus 0-3 --only busy,cold BINARY` followed each of those runs of the peers, always with the later lab.

| | 1e89b94a | The later build |
|---|---|---|
| 64 apps through `serve`: calls a second | 1,201, 1,117, 1,178 | 924, 1,085, 1,065 |
| ms of CPU for each | 3.2, 3.4, 3.3 | 4.1, 3.6, 3.7 |
| A `wallet call`: the first, ms | 294, 371, 302 | 287, 264, 433 |
| The median of the next seven | 199, 225, 195 | 170, 153, 169 |

**A busy proxy is a tenth slower than 1e89b94a's,** and each of its runs was below all of that one's. The host withheld more from it, but too little in two runs to explain that. It is not traced.

## One unit of code generation for each crate

42ff60a4 and the same with `codegen-units = 1` ran under one lab, for 10 s each. The host withheld 0.5, 828 and 171 s from the first, and 0.4, 477 and 0.6 from the second, so this shows only that there is no large loss.

| | 16 units | 1 |
|---|---|---|
| Short: the provider's µs | 1,119, void, 1,510 | 1,166, 1,614, 1,014 |
| Chat: the provider's µs | 2,931, 3,956, 2,881 | 2,286, 3,655, 2,607 |
| The program, MB | 109.5 | 65.1 |
| One build of both programs: s of CPU, and of waiting | 4,783, 211 | 2,764, 292 |
