# The floor of a relay, and 5,200 chats a second

## The problem

A gateway's share is 5,200 chats a second. In the one valid run of two minutes, 4.6% failed, because four relays had filled their eight cores. On real machines a relay's packets give out first.
A chat cost a relay 0.57 of what it did at 1e89b94a, against a goal of 0.45, and 0.88 of HAProxy's, against 0.5. A short call cost 0.96, against 0.6.

**No relay became cheaper, and those three goals stay missed.** The failures went when the lab shared its cores out better. Both limits on p99 are still missed.

## Packets

These are a relay's segments on loopback, by the kernel's count for each of its sockets. Each row is one run.

| For each call | To callers: data; bare acknowledgements | From them | On links, both ways |
|---|---|---|--:|
| Chat, 300 a second, with the sweep a little behind | 81; 3 | 5; 80 | 8 |
| Short, 325 a second at each of four relays | 2; 1.2 | 2; 1 | 4.1 |

So nine tenths of a chat's are its pieces, and one acknowledgement for each. A gateway gathers for 92 to 96 ms from a piece's first event, which by arithmetic gives about 88 pieces for these paces. Fewer would break the 110 ms of events.
Linux delays an acknowledgement by 40 ms or the round trip, so two pieces share one only for a wallet that is over 100 ms away. **A chat's packets are at their floor.**

A short call's data is its request, the answer, the ticket with a ping, and the pong. The answer must not wait for the ticket, and the pong is how a gateway [learns that it has arrived](waybills.md). Only the links have slack.

## The profile

One relay of one thread, on a busy Zen 5 with IFMA, with about 4,000 open chats:

| Part | Share |
|---|--:|
| `send` to callers. About half of that is their side of TCP, which loopback runs in the sender's time | 51% |
| Timers, nearly all for delayed acknowledgements | 6% |
| Asking the kernel whether a connection lags | 5.5% |
| Other work in the kernel | 4% |
| Outside it. The cipher has about 7%, and TLS, mux, allocation, copies and Tokio 3 to 5% each | 33% |

No function has 4%. The costliest are those that first touch some part of a connection, so we take most of the time for cache misses. The machine had no counters to show it.

The first two rows are the floor of one write for each piece: 57% of today's cost, which is 0.32 of 1e89b94a's and 0.5 of HAProxy's. So 0.45 needs all the rest halved, and half of HAProxy needs it to cost nothing.
A short call has 46% in system calls, of which sends are 27. Its goal would take two thirds of all else, or [fewer waking threads](relay-threads.md), which costs time.

## Attempts

Two relays of one cluster shared one core, so that both met the same noise. Each had 160 to 250 chats a second, for 17 s. The machine was busy, and the first four runs were a little overloaded. No answer was wrong.

| Change | Its relay's CPU over the other's, one figure a run |
|---|--:|
| Never ask the kernel about a connection. This only bounds the gain | 0.94 |
| Reno towards callers, in place of BBR | 1.00 |
| `send` without asking Tokio first, and more fetching ahead | 0.99 |
| Encrypt 16 connections' pieces, and then send them all | 1.02 |
| Huge pages for the C library's heap, where the cipher's keys lie | 0.99 |
| Fetch the tags of a connection's table, and its socket's lock, ahead | 1.02, 1.00 |

**A sample of addresses** was then built in full. Above about 2,000 active addresses, a random part of them decides whether the line is full, and the others are not asked about. In a profile, the asking fell from 5.5% to 2.2%.
At 5,200 chats a second the relays' CPU fell by only 1.0, 2.6 and 0.1%, in the pairs below. Probably the question had fetched what the write needs next, and a full relay spends any gain on more writes.

A relay with 250 chats a second and about 3,000 addresses then had its line narrowed to 60%. Its callers did not resume, and other work kept the machine full. It noticed in every run.

| Answers cut, in runs that took turns | With the sample | Without |
|---|---|---|
| It may change four times a second | 356, 129 | 144, 27 |
| Every 4 s at most | 99, 83, 226, 168 | 73, 132, 73, 145 |

The ranges overlap, but five pairs of six were worse. That is too much doubt for 1%. Either way the limit swung: in half of all runs the line overfilled a second time, and events were up to 9 s late.

**Calls in a row on one link** let a round's replies share a write. With the link changed every 16 or 64 ms, a short call's 4.1 segments there fell to 3.2 and 3.0, in one run each, of 10 in all.
But a link then says something about the order of calls, and `each_wallet_uses_every_link_evenly_and_in_no_order` rightly failed. The patches are in [experiments](../experiments/relay-cost/README.md).

## Sharing the cores

These ran for 15 s at 5,200 chats a second, on 32 virtual cores of a Zen 3 without IFMA. The provider had 12 unless nothing was pinned. No answer was wrong.

| Build | The relays' cores | Failed, of 78,000 | p99 of first bytes, ms | Of events | Relay, µs a chat |
|---|--:|--:|--:|--:|--:|
| 4ab49210 | 8 | 2,783; 2,862 | 207; 143 | 238; 253 | 1,495; 1,546 |
| | Not pinned | 19,428; 9,885; 22,555 | 528 to 791 | 251 to 373 | 1,681 to 2,090 |
| 91c6e2c8; and with the sample | 8 | 5,224; 4,366 | 76; 113 | 237; 249 | 1,591; 1,590 |
| | 9 | 2,285; 1,147 | 108; 91 | 237; 218 | 1,700; 1,656 |
| | **10** | 12; 0 | 78; 110 | 145; 154 | 1,752; 1,735 |

All are valid. A third run of the first row was void. The host withheld up to a tenth of the cores' time during the first two rows, and next to none later.

A relay that is behind makes fewer and longer writes, so its figure on eight cores flatters it. It needs nine, and the load and the backend had two to spare. The lab now gives the relays ten. **That is a gain of the lab, and not of the product.**
The provider's cores are then 90% busy, and the others 95%. Calls wait 34 to 39 ms at the median, so a p99 of 40 needs a faster processor, or a cheaper gateway and relay together. A busy host may also void a run more easily now, since the load has little slack.

The load's own profile is as flat as the relay's. Reading has 45%, making and checking calls 31%, and the backend 24%.

## Wrong guesses

- That there were stray writes to remove. There was none.
- That a profile's share is what removing it gains. With cache misses, the next function pays.
- That changing the sample too often was why more answers were cut. A slower one did not clear it.
