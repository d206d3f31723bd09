# 0.2.0 at full size

These figures are for release 0.2.0, whose calls go straight to a gateway. Sealed calls have not been measured at this size.

48 gateways and 204 store nodes in six regions served 250,000 paid calls a second for five minutes, twice, with no failed call and no
wrong answer. They missed two goals: a call cost 306 to 316 µs where the goal is 200, and p99 was 40 to 47 ms beyond the round trip where
it is 25. [Performance](../docs/performance.md) has the figures for one machine.

## Method

| | |
|---|---|
| Machines | Virtual, on shared AMD EPYC hosts with AVX-512 IFMA: 6 cores for a gateway (`threads = 2`, or 3 with TLS) and its simulated backend, 1 for a store node, 4 for each of 3 ledger nodes, and 4 for each of 48 load machines |
| Network | Round trips of 60 to 250 ms between regions, added by user-space tunnels that run on the machines' own cores |
| Deployment | One topology with `round_trips` and five-minute epochs, as in [Operations](../docs/operate/cluster.md). Each region had 34 store nodes, and 5 to 12 gateways by its share of the calls |
| Load | [world.toml](../crates/lab/workloads/world.toml) on kept connections, [by sector](../docs/operate/gateways.md#routing). Regions sent 24, 22, 18, 12, 12 and 12% of the calls. Each load machine had one wallet with real proofs, and the other proofs were [forged](../crates/lab/README.md#forged-proofs). The load chose each gateway itself, so no balancer's cost or hop is counted |
| Commands | `quietmeter-lab bench --cluster DIR --region R --workload FILE --rate N --start-at TIME --save FILE` on each load machine, then `merge`. `quietmeter-lab roots` ran beside them |

Each row is a single run unless it says otherwise. Speeds differ by up to twice between hosts and between hours.

## Three sizes

| Gateways, store nodes | Length | Paid a second | Failed | CPU a call: gateway, store, ledger | Calls a core-second | p50 and p99 beyond the round trip |
|---|---|---|---|---|---|---|
| 6, 24, quiet hosts | 25 s | 31,216 | 0 | 158, 45, 1 µs | 4,890 | 13, 22 ms |
| 6, 24, busy hosts, three runs | 20 s | 30,875 to 31,258 | 0 | 182 to 185, 47 to 49, 1 µs | 4,270 to 4,350 | 16 to 17, 56 to 66 ms |
| 24, 102 | 30 s | 124,550 | 627 | 218, 73, 1 µs | 3,426 | 16, 27 ms |
| 48, 204, with 1.6 million wallets | 300 s | 249,965 | 0 | 232, 83, 1 µs | 3,165 | 18, 47 ms |
| 48, 204, with 2.0 million wallets | 300 s | 249,971 | 0 | 222, 83, 1 µs | 3,266 | 16, 40 ms |
| The same, with gateways chosen at random | 20 s | 250,068 | 0 | 241, 98, 1 µs | 2,937 | 20, 70 ms |

The smallest cluster had even regions, and its rows for quiet hosts are from a build shortly before the last. The failed calls at half
size were 503 `overloaded`, in one region.

With 2.0 million wallets the gateways used 55 cores, the store 21 and the ledger 0.3. By region, p99 was 31 to 49 ms. Measured from outside
during the other long run, with tunnels, backend and the host's own work, the median machine (most are store nodes) used 59% of its cores.

An epoch turned in each long run. All 48 gateways took a new deposit at each of 280 roots, the slowest in 1.04 s with the call included, and
a root of age 63 on each of 274 tries. The audit equalled the tickets to the nano-dollar, over 162 million spends.

## What limits it

A gateway at full size does about the same work as one of six: the same rate, and about 29 store nodes in place of 24. But the large
cluster crowds its own hosts, and everything on them slows down.

| | 6 and 24, quiet hosts | 48 and 204 |
|---|---|---|
| Verifying, for each call | 72 µs | 100 µs |
| The simulated backend, which shares no code with a paid call | 40 µs | 51 µs |
| A bare TCP echo through one tunnel, p99 above its round trip | 3 to 4 ms | 2 to 12 ms, and a call crosses two |
| Cores that the host withheld from the worst gateway | 0.2 | 1.9 |

The tunnels used more CPU than the product. We expect the small cluster's figures on dedicated machines, but that is an extrapolation.
Of a store node's cost over half is fixed for each sync, so fewer and larger nodes are cheaper, as far as [their disks](../docs/capacity.md) allow.

## Faults at that rate

This run had 750,000 wallets.

![Paid calls a second and p99 through three faults](full-size-faults.png)

| Fault | What callers saw |
|---|---|
| A gateway destroyed | Its calls failed until the health check dropped it. None failed from 3 s on |
| A store node without power for 8 s | Calls to its shards waited for a farther region. In the first 5 s, 165 of 1.2 million were refused, by one overloaded gateway |
| Unplanned, before that node was back | 85 links between healthy machines fell silent for about 10 s, and we did not find why. Two gateways could not reach some majorities, and up to 0.6% of all calls failed. Some others waited over 10 s |
| A region cut off for 18 s | Its gateways refused all but 0.1% of calls. Elsewhere 3 calls failed |
| The region healed, which took the tunnels 4 s | 2 s after that it served over 99.9% again, and went on doing so |

One call in a thousand sent its proof to two regions at once. Nothing ran twice, every accepted spend got its ticket, and the
audit equalled the tickets over 25 million spends. 2,421 calls that were running at a fault were refunded in full.

## New TLS connections, and streamed chat

[chat.toml](../crates/lab/workloads/chat.toml) streams about a hundred events a call. It ran by sector, with its `gateway_skew` removed.
No call failed in these runs.

| Workload | Gateways, store nodes | Paid a second | CPU a call: gateway, store | Calls a core-second | p99 beyond the round trip |
|---|---|---|---|---|---|
| New TLS | 6, 24, quiet hosts | 24,040 | 352, 54 µs | 2,455 | 43 ms |
| | 6, 24, busy hosts | 19,990 | 425, 66 µs | 2,030 | 157 ms |
| | 48, 204 | 119,941 | 578, 141 µs | 1,389 | 78 ms |
| Chat | 6, 24, quiet hosts | 5,349 | 705, 163 µs | 1,144 | 22 ms |
| | 6, 24, busy hosts | 5,356 | 726, 186 µs | 1,087 | 75 ms |
| | 48, 204 | 34,968 | 1,066, 365 µs | 696 | 49 ms |

The tunnels and the simulated backend were near their limits, so these rates are lower, and share batches and syncs less. With TLS at full size
the load lagged by 6 to 16 ms at p99, which is inside the figure, and one of its 48 machines was void. One machine did not start for chat.
The load checked the server's TLS signature in one handshake of 64.
