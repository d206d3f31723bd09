# The baseline, and how load is measured

Commit `1ddf77417a73c41c5c95932009aae212c4ddfbf0`, which this journal calls `baseline`, is the first on which `bench` ran the main job.
It has the portable batch verifier and nothing tuned end to end.

## Figures

One otherwise idle 32-core AMD EPYC (Zen 5) machine ran the load, the backend, 2 gateways of 4 threads, 3 store nodes
and 3 ledger nodes. The command was `quietmeter-lab bench --workload FILE --duration 6s`, the two workloads alternating.
`wrong` was 0 in every run.

| Workload | Paid a second | Server CPU a call | Of which gateway, store | p99 |
|---|---|---|---|---|
| `kept.toml` | 1,356 | 1,703 µs | 1,490, 198 | 23.6 ms |
| | 1,224 | 1,944 µs | 1,704, 224 | 21.6 ms |
| | 1,276 | 1,738 µs | 1,520, 204 | 22.3 ms |
| `new-tls.toml` | 1,092 | 2,691 µs | 2,398, 273 | 22.7 ms |
| | 1,131 | 2,564 µs | 2,291, 255 | 24.3 ms |
| | 1,070 | 2,547 µs | 2,263, 265 | 22.7 ms |

That is about 575 and 390 paid calls a second per core.

We expected the limit to be CPU, at something like 600 µs a call. It was latency. At 3,200 calls a second a call cost
only about 930 µs, but p99 was 32 ms, with five of the gateways' eight cores idle. So the search backed down to a rate
where batches hold a handful of proofs and the fixed cost of each batch dominates. Cost per call and the latency limit
pull against each other through the batch size, and a CPU figure means nothing without its rate and its p99.

## Decisions in the load tool

**Waits count from when a call was due,** not from when it was sent. A generator that stalls would otherwise hide the
very queue that it should measure. The price is that the generator's own lag, about 2.5 ms at p99 from timer granularity
and forging, counts against the servers. We accepted a figure that errs against us. The first threshold for calling a
run void was 10 ms of lag. Since lag is already inside the figure, such a run is pessimistic but true, so the threshold
became the whole 25 ms budget.

**CPU is read from each node's own admin port,** which reports the kernel's clock for the process. Reading `/proc`
would have been as good on one machine and useless on many, and two methods would give two numbers.

**A wallet with no idle lane passes its turn to another.** An open loop cannot queue. Each call that takes a wallet's
last lane also splits it by a real transfer, so busy wallets soon have the lanes that the skew asks for.

**A refused spend stays in its lane as an offer.** A 503 does not say whether the claim was saved. Dropping such lanes
would have emptied the pool under overload and left the books unchecked. The lane is proved again, as a wallet would,
any ticket is matched to whichever offer it signs, and what is still in doubt at the end is looked up. That is what lets
a run end with the audit equal to the tickets, to the nano-dollar.

**Answers are checked by recomputing them.** The simulated backend's reply is a function of the prompt, and every prompt
is random, so a reply that was cached, cut or crossed with another fails.
