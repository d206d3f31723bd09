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

## A fresh wallet's 100 calls at once

Near, the p99 is 490 to 580 ms, against 510 to 620 at 1e89b94a, and the goal is 200. Each call needs a lane of its own. By the purses' rules that takes a draw and a round of splits,
each of which waits for a far claim and a far settlement. The hundred proofs take 400 ms of CPU besides. Opening a hundred lanes ahead would cost fees to wallets that never burst, and was not built.

## 2,000 calls a second from one proxy

A call took about 4 ms of the proxy's CPU, on a machine with IFMA that was overloaded eightfold. By `perf`, at least 53% of that is the proof and the seal, 9% the kernel, 5% Tokio and HTTP, and 3% the client's own code.
Four cores allow 2 ms, so no change to the transport can reach the goal. None was tried.
