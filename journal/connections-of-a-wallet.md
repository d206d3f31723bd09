# How many connections a wallet keeps

## When it is idle

Each fetch of heads drew two relays, so an idle wallet was connected to every relay within 50 s. More relays then barely divided the connections: 42 would be full at half a million running wallets.

| Option | Outcome |
|---|---|
| Poll the two nearest relays | Rejected. A relay fetches old tiles on demand, so the provider could learn a returning wallet's region |
| Poll two that are drawn once | Chosen. In `tests/fault-waits idle`, each of five wallets keeps 2 connections to 12 relays |
| Keep to those two while paying as well | Rejected. With a call a minute and 12 relays, about 40% of calls would find their connection closed, and pay two more round trips |
| One relay in each region for calls | Rejected. A gateway sees which relay a call came by, so a favourite links one wallet's calls |

So a wallet that is making calls still keeps a connection to each relay. The first call after an idle spell now mostly pays for a handshake.

## When it has many calls open

A relay allows 256 streams on a connection, and the wallet kept four. The HTTP/2 library queued a further request unseen, so the 1,025th call waited a minute and blamed the network.
The pool now counts streams, and opens another connection when all are full. The proxy's 2,048 connections became 12,000, and a device's 2,048 lanes became 16,384, since each open call holds one.

**10,000 open calls were not reached.** [Later runs](thousands-of-open-calls.md#on-real-processes) got further. Both of these tries of `tests/fault-waits open` ran on a machine with four times more work than cores.

| Try | Outcome |
|---|---|
| 250 new calls a second | 1,139 were open at once. Lanes came too slowly, and 7,954 calls were refused as busy |
| At most 500 waiting at a time | Stopped after 13 minutes, with about 3,300 open and 750 MiB. 5,232 calls had ended, beside 698 splits and 5,659 merges |

The limit is now the purses' supply of lanes, which merges about one lane for each call at that size. A relay also allows one address 4,096 open requests.

## A long prompt on an idle connection

A chat of 21 kB is padded to 32 KiB, and takes two round trips to a far relay. That was not changed. These were weighed from how TCP works, and not built:

| Option | Why not |
|---|---|
| Reno or CUBIC | They go back to ten packets after an idle spell, and only root can turn that off |
| BBR | It keeps its window, but paces by the rate that it has seen, which is one prompt in a round trip |
| Pings to keep the window open | Linux shrinks a window that is not filled, too |
| Compress the prompt | Its size would then tell the relay about its text |
| Spread it over three connections | This would work. It needs a new form between wallet and relay, and three times the connections |
