# Rehearsing the full size

## The questions

The run at full size is to show whether a region's share of chat holds on a real network, and whether other regions keep serving when one is cut off at peak.
Both [earlier](full-size-of-0.4.0.md) [runs](where-the-time-goes.md) were sized wrongly, and gave void figures. One machine cannot size the next, since what gave way was the packets of a relay's machine, and loopback has none.
So a small cluster of three regions is asked first:

1. How many chats, and how many short calls, does each machine of a role carry now, with a socket for each call? The load rises in steps until something gives.
2. At 70% of that, what do callers see when a gateway, a relay and then a region are lost? A region's loss used to take the others down. Wallets and servers have both changed since.

## What ran

The build was 6341be27, without link-time optimisation, on 33 virtual machines with 168 cores and AVX-512 IFMA. They took 41 core-hours. The regions were 65, 80 and 130 ms apart, with homes.
Each had a machine of 8 cores for six store nodes and a ledger node, two of 8 for a gateway and its backend, four of 4 for a relay, and four of 4 for the load.
Proofs were forged, for 248,000 real deposits, and callers retried as wallets do. Each figure is one run. The machines' network is a tunnel on their own cores, and the hosts withheld up to 27% of one machine's time.

## The limits

Chat rose in steps of 20 s. The run as a whole is void, since the load fell behind from the third step on.

| Chats offered a second | For each relay | Served | p99 of first bytes; events, ms | Segments a second at a relay |
|--:|--:|--:|---|--:|
| 3,600 | 300 | All | 80 to 92; 106 to 111 | 76,000 |
| 5,400 | 450 | All but about one a second | 88 to 465; 109 to 163 | 95,000 |
| 7,200 | 600 | 6,800 to 7,200 | 450 to 4,900; up to 2,700 | 112,000 |
| 9,000 and 10,800 | 750 and 900 | About 6,500 | Over 20,000 | 101,000, with 5,600 sent again |

**A relay's machine carries about 450 chats a second, and the tunnel is still its limit.** Its one thread was at 0.9 of a core from the third step. A chat takes 210 to 250 segments there with a socket of its own. It took 325 before, with 32 on a connection.
Gateways' machines were over a third idle throughout. More load no longer gives less: 1e89b94a served half as many at 2.4 times the offer. But the calls that get in past the limit wait for many seconds, since the queue is in the tunnel and the relay sees it late.

Short calls rose the same way, in a run that is also void. A gateway's machine carried 7,200 a second without a failure, and about 8,300 at most.

| At 31,000 short calls a second | Gateway's I/O | Verifying | Signing | Store's client | Store | Relay |
|---|--:|--:|--:|--:|--:|--:|
| µs a call | 370 | 240 | 100 | 65 | 150 | 200 |

**That is no cheaper than 1e89b94a was** [at full size](where-the-time-goes.md), on other machines and with link-time optimisation. The gains on one machine were measured without IFMA and without homes. So a paired run with IFMA is still owed.

## Faults

Chat ran at 3,370 a second, so that two regions' relays would be just under their limit without the third. The run was valid, no answer was wrong, and the audit equalled the tickets to the nano-dollar.

| Fault | New calls | Calls under way |
|---|---|---|
| None | p99 of each second 57 to 270 ms | |
| A gateway loses power for 10 s | p99 was 9 s in that second, and 1 to 1.8 s from the sixth to the eighth, when its leases ended. That second rise [was most likely the lab's](a-dead-gateways-callers.md) | Its 5,900 streams were cut |
| A relay loses power for 10 s | p99 0.8 s in that second | Resumed by other relays, with events up to 1.3 s late |
| A region's servers are cut off for 30 s | Hardly any failed. p99 was 0.4 to 0.9 s, but 17 to 19 s for calls of the first three seconds, which waited for the home to close | Its 11,700 streams were cut |
| It comes back | **Relays refused 4,571 calls,** as in a rush, nearly all within 10 s | |

The last is new. We suppose that the requests which had waited in the cut connections all arrive at once, and nothing here measured that.
The region's home was closed 11 s after the cut. It returns only after ten healthy minutes, so its callers' p99 stayed at 200 to 250 ms.

Short calls then ran at 31,200 a second, which left the other two regions at over nine tenths of their capacity once the third was cut off. **They did not collapse.**
All but 6,417 of 2.5 million calls were served, and at least 95% in each second. p99 was mostly 0.4 to 0.8 s during the cut, and up to 8.6 s at its start. The audit was exact again.
That run is void, since the load was 173 ms late at p99. It is also milder than it should be: the region had not yet got its home back, so no call waited for that to close.

## For the full size

- A region's 41,700 chats a second need about 100 relay machines and as many for the load, at 4 cores each, and 28 gateways' machines. That is over 1,000 cores, and four fifths of them only feed the tunnel.
- Cut a region off in the first run of a cluster, or wait ten minutes between cuts.
- A load machine of 4 cores falls behind from 2,600 short calls a second. Give those 8.
- Funding took 34 s for 240,000 deposits.
