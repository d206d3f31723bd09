# 0.3.0 on many machines

This was the manual's page until [0.4.0 ran at full size](full-size-of-0.4.0.md).

Full size is 48 gateways, 204 store nodes and 250,000 paid calls a second. **Sealed calls have been measured at an eighth of that**, where each gateway
has its full share of the rate. Only [the baseline's direct calls](full-size-of-0.2.0.md) have run at the whole size, and there a call cost about half as much
again as at an eighth. [Performance](../docs/performance.md) names that baseline, and has the figures for one machine.

## Method

| | |
|---|---|
| Machines | 33 virtual ones on shared AMD EPYC hosts. Each of six regions had 6 cores with AVX-512 IFMA for a gateway (`threads = 4`) and its simulated backend, 4 for a relay, 6 for the load, and two machines of 2 cores with two store nodes each. Three had 4 for a ledger node |
| Network | Round trips of 65 to 250 ms between regions and about 2 ms inside one, through user-space tunnels that run on the machines' own cores |
| Load | [world.toml](../crates/lab/workloads/world.toml), sealed and with TLS, from 252,000 wallets. Each load machine had one wallet with real proofs, and the other proofs were [forged](../crates/lab/README.md#forged-proofs). Chat is [paced.toml](../crates/lab/workloads/paced.toml) |
| Commands | `quietmeter-lab bench --cluster DIR --region R --workload FILE --rate N --start-at TIME --save FILE` on each load machine, then `merge` |

Each figure is one run of 10 to 20 s. Speeds differ by up to twice between hosts and between hours. No answer was wrong.

## Cost and wait

| Calls | Paid a second | Failed | Server µs a call | Relay µs | p50 and p99 beyond the round trip, ms |
|---|---:|---:|---:|---:|---|
| Short | 31,300 | 0 | 402 | 111 | 19 and 34 |
| Short, in turn with the next row | 15,600 | 0 | 492, 465 | 141, 139 | 16 and 26 to 27 |
| The baseline on the same machines, with new TLS for each call | 15,600 | 0 | 674, 637 | | 20 and 34 to 40 |
| Chat | 900 | 0 | 5,538 | 2,538 | 15 and 150 |

**p99 misses its goal of 25 ms in every row.** For short calls, the tunnels add two hops each way before the gateway. The cause of chat's tail is not known. Its events were 53 ms late at p99.

**Chat at 2,700 calls a second did not hold.** First bytes and events were 4 to 6 s late at p99, 4% of the calls failed, nearly all in one region, and the load
fell behind, which makes the run void. Which of the product and the tunnels gave way is not known. That is 450 calls a second for each gateway and relay, which
[one machine](../docs/performance.md) served in six runs with no failure. So the tunnels, which had to carry 140,000 events a second in each region, are the likelier cause.

## Faults at 31,000 calls a second

One run of 75 s met these in turn. Each region has only one gateway and one relay here, so their calls had to go to other regions. The callers did not [resume](../docs/spec/calls.md#answers-that-resume) answers.

| Fault | What callers saw |
|---|---|
| Two store nodes of one region without power for 8 s | No call failed. Calls to their shards waited for a farther region |
| A relay killed, and started after 6 s | 2,025 calls failed, all within 2 s |
| A gateway killed, and started after 6 s | 5,939 calls failed, a fifth of its region's while it was down |
| A region cut off for 9 s | Its calls were refused. Elsewhere none failed |

Nothing ran twice, and every accepted spend got its ticket. After that run and four others the audit equalled the tickets to the nano-dollar, over 3.8 million spends.
