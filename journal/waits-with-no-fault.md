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
