# Long prompts, first calls and bursts

With no fault, a tiny call waits for one round trip to its relay and about 14 ms. Three cases wait longer. `tests/fault-waits sparse cold burst` shows them.

## A chat of 21 kB

By default it had a p99 of 530 ms, which is two round trips to the farthest relay. We guessed at TCP's slow start, and sent bare requests over the same switch to see: 230 ms apart, packets of 1,500 bytes, 4 s between them.
These are ms, for the six requests after the first.

| Way to send 24 kB | Cubic or Reno | BBR | Verdict |
|---|---|---|---|
| One connection, as today | 461 to 497 | 338 to 415 | An idle connection's window goes back to ten packets. BBR keeps its window, but paces |
| A ping is always on its way | 231 to 261 | 336 to 399 | Rejected. It takes four pings a second on each connection of each running wallet |
| Half on each of two connections | 231 to 257 | 287 to 293 | Not built. The relay must join halves across connections, a wallet needs twice as many, and 60 kB need five |
| 11 kB, as after compression | 230 to 263 | 272 to 277 | Not built. The size would show a relay how alike a prompt's parts are, and whoever supplies one part could guess at the rest |

So the cause is the window, and no socket option keeps it. We had expected pings not to keep it either, and were wrong. Choosing BBR gains 120 ms here and loses 40 on a shorter prompt, and few systems let a user choose it.
An owner who runs Linux can set `net.ipv4.tcp_slow_start_after_idle = 0`.

We then built the pings into the wallet: one each 150 ms, for a minute after a long prompt ([`keep`](../experiments/waits/README.md)). With Reno, a default wallet's p99 fell from 532 and 541 ms to 310 and 412,
and its median from 259 and 276 to 165 and 188. Those are two runs of 22 chats on a busy machine, after one that warmed the connections.

It is not used. That scene has a chat each second among 12 relays. A person sends one each half minute among 42, and nearly always meets a connection whose window has never been opened.
Drawing the next relay ahead, and opening its window with 20 kB of filler, would serve them. It nearly doubles what relays take in, and was not built.

The way out that we would try next is two relays in a row. The wallet sends everything to its nearest, where slow start costs 10 ms, and that passes it over a busy link to a relay of chance.
The gateway would see no more than today. It needs relays that trust each other with their limits for one address.

## The first `wallet call`

A trace of its system calls shows four steps in a row: the public documents, the deposit's entry, a draw, and the call. Each of the three spends draws its own relay, and first waited two round trips for a connection to it.
Each then waits for a claim in far regions, since a new purse has no home yet.

| Option | Outcome |
|---|---|
| Connect to all relays, up to 24, while the documents are on their way | Chosen, for relays in four regions or more. No spend favours those that are connected |
| Send the three spends by one relay | Rejected. That would link them |
| Fetch the documents from the nearest relays | Rejected. A provider could show one region's relays a newer root or other prices, and so learn the region of each call that names them |

Three runs of four wallets each, in turn, on an EPYC without IFMA. These are the runs' medians.

| | 1e89b94a | With connections made ahead |
|---|---|---|
| The first call, by default | 2.2, 2.4 and 2.9 s | 1.8, 2.2 and 2.2 s |
| The same, near | 1.1 to 1.2 s | 1.1 to 1.3 s |
| Later calls, by default | 0.9 to 1.0 s | 0.8 to 1.0 s |

The goal of 1.2 s is missed. A near wallet, which has no far relay at all, takes that long for its tree proof and three far claims. One spend that both enters and draws would save a third of those.

### Working while a spend travels

A trace of the requests showed two more steps. The member's tree proof began only once the entry was back. And by then the heads were over a second old, so they were fetched again first.
Each row is the mean of six wallets' first calls by default, in turn, on a busy machine with IFMA. Single calls vary by a second.

| | s | Verdict |
|---|--:|---|
| Before | 2.35 | |
| The proof is made while the entry travels | 2.17 | |
| And the heads are fetched meanwhile | 1.96 | Chosen. No proof names an older root than before |
| Heads may be 5 s old instead | 2.09 | Rejected. A call would name its entry's root after other wallets had moved on |

Against 1e89b94a's wallet and the same servers, three runs had medians of 2.5, 1.9 and 2.0 s for 2.5, 2.6 and 2.6. Near, single calls took 1.22, 1.04 and 0.91 s for 1.45, 1.27 and 1.17.
What is left by default is three round trips for the documents, one proof, and three spends of 150 to 700 ms each.

## A fresh wallet's 100 calls at once

Near, the p99 is 490 to 580 ms, against 510 to 620 at 1e89b94a, and the goal is 200. Each call needs a lane of its own. By the purses' rules that takes a draw and a round of splits,
each of which waits for a far claim and a far settlement.

A trace showed a round that is wasted. The first seven calls each take a whole lane of the draw, so none is left to split until one comes back, 170 ms later.
These are [three trials](../experiments/waits/README.md), in three runs each, with the proxy on four cores of its own. The machine had IFMA, and three times more work than cores.

| Near | p50, ms | p99, ms | Base fees for two bursts |
|---|---|---|---|
| As it is | 473 to 596 | 553 to 740 | 53 to 74 |
| Splits grow with those under way | 463 to 639 | 516 to 710 | 69 |
| The last two large lanes are split into 64 each | 428 to 471 | 535 to 589 | 59 to 65 |
| 128 lanes are opened before the first call | 182 to 220 | 254 to 296 | 52 |

We expected growing splits to help, but they had no lane to work on. The third gains about 100 ms, once in a wallet's life, for a special case in the choice of lanes.
The last charges every wallet 34 base fees and its later merges for a burst that few have. **Even that misses the goal:** the hundred calls take about 400 ms of the proxy's CPU, and a second burst had a p99 of 197 to 409 ms. None is used.

## 2,000 calls a second from one proxy

Four cores allow 2 ms a call. With IFMA on a busy machine a call took 3.4 to 4.8 ms, and `perf` divides that so:

| Part | Share |
|---|--:|
| Showing the tree proof, on BLS12-381 | 15% |
| The rest of the spend, on Ristretto | 29% |
| Reading the refund ticket | 8% |
| The seal | 3% |
| System calls | 10% |
| Copying futures and states, and allocating | About 8% |
| Pricing, salts, HTTP, Tokio and the rest. None has over 2% | About 27% |

So the cryptography alone takes about the 2 ms, and no change to the transport can reach the goal. We tried two changes to the arithmetic, in turn, with `quietmeter-lab wallet --only busy` on two cores and no LTO.

| | CPU a call, ms |
|---|---|
| Before | 4.5, 4.1, 4.6 |
| A comb's entry is chosen in place. By `perf` the library's copying took about 5% | 4.7, 4.4, 4.8 |
| The same with version 4 of a spend, which lacks six points | 4.5, 4.2, 4.7 |
| 1e89b94a, with LTO | 3.8, 3.7 |

**Neither shows a gain.** The machine's load moved the rate between 186 and 542 calls a second, and the second row had other changes too. It was the worst in each round, and needs an idle machine.
Version 4 must wait until every gateway reads it. By the profile, sums from fixed tables would save another 3%, and fuller rows of IFMA 3%. They were not built.
