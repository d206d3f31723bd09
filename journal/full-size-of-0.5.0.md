# 0.5.0 at full size

## The questions

One machine of 32 cores carries about one gateway's share, and its loopback has no packets to speak of. So two questions need many machines.

1. **Do the other regions keep serving when one is cut off at the peak?** At 250,000 short calls a second, [0.4.0 collapsed](full-size-of-0.4.0.md). The fix has run only at an eighth of that, in [a rehearsal](rehearsing-the-full-size.md) whose lost region had no home.
   This takes every node of the full size, 2 million real deposits, and the cut as the cluster's first fault.
2. **Does a region's share of chat, 41,700 a second, hold on a network,** at what p99, and while a gateway and a relay are lost?

Chat at the whole target would take about 6,000 cores with its load, and 2,048 is the most to be had. Twelve small machines prove the commands first.

The cut made every relay collapse, by a rule that looks at lost packets. So a third question came up, for a cluster of two relays: does the mended rule let a relay recover on that network?

## Short calls

Every machine was a shared virtual one with AVX-512 IFMA, whose network is a tunnel on its own cores. The six regions were 25 to 225 ms apart, and had homes. Proofs were forged, but for a few real wallets', and callers retried as wallets do. Each figure is one run.

| In each region | First cluster, 1,392 cores | Second, 1,332 |
|---|--:|--:|
| A gateway and its backend | 8 machines of 8 cores | The same |
| 34 store nodes | 5 of 8 | 5 of 6 |
| A relay of two threads | 10 of 4 | 12 of 4 |
| The load | 11 of 8 | 10 of 8 |
| Calls on a connection | 1 | 16 |
| Deposits in all | 2,000,064 | 1,000,000 |
| Build | 4ab49210 | 5f663da6, without link-time optimisation |

### With no fault

**The first cluster served 249,300 calls a second for 40 s, and that run is valid,** the first at this size to be so. The median wait was 55 ms and p99 750. Of 10 million calls 3,849 failed, all as refusals for overload, and no answer was wrong.
Six load machines had fallen behind in a ramp before it, so the others took their share. 13 of the 120 processes of load were still void by themselves.

| µs a call | Verifying | I/O | Signing | Store's client | All of the gateway | Store | Ledger | Relay |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| | 266 | 250 | 98 | 59 | 713 | 152 | 13 | 170 |

That is what [1e89b94a cost](where-the-time-goes.md) at this size on other machines: 690, 150 and 170. **So with IFMA, short calls have become no cheaper in a cluster,** though one machine without it shows 0.57 to 0.63. These two runs were not paired.

The tail belongs to a few machines. Four regions had a p99 of 181 to 261 ms and one failure between them, and the other two 627 and 1,425 ms. The hosts withheld 3% of the median gateway's time, and 34% of the worst one's.
A gateway's share of the calls is fixed by sector, so a starved one refuses what it cannot do, and its callers come back.

### With a region cut off for 30 s

| | First cluster | Second |
|---|---|---|
| Verdict | **Void:** the load ran out of lanes | **Void:** it was 131 ms late at p99 |
| Served in the worst 3 s | **8%** | 79% |
| Served 20 s after the heal | 9% | 95%, just after a gateway had lost power |
| In the whole run | 32% of 24 million | 93% of 23 million |
| p99 during the cut | Over 30 s | 2 to 6 s, and 19 s for the calls that waited for the lost home |
| What refused | Relays, while gateways were 72% idle | Gateways, which were 12% idle |

**The first collapsed as 0.4.0 had,** though the rehearsal had not. That one's relays had had more room. [The cause](bugs/refusals-fill-the-line.md) was the relays' rule for a full line, and it was mended.

**The second did not collapse.** Its five regions served 213,000 calls a second, which was all that their cores could do: the hosts withheld 39% or more of the time of a tenth of the gateways. It had been refusing 1 to 2% before the cut.
But three things had changed, and only a small cluster separates the fix from the other two. With a connection for each call, [handshakes would still swamp a relay](bugs/refusals-fill-the-line.md#what-was-tried).
A gateway and a relay also lost power after the heal, which raised p99 from about 3.5 s to 9 for a few seconds.

Neither run's audit could be held against the tickets, since three machines of load in the first and one in the second had not finished when the cluster was given back. Their calls are missing from the figures.

### What the lab called wrong

The first run had 175 such calls, and the second none.

- **171 refunds were "stranded":** their look-ups got no answer in the 60 s that the lab allows, while relays refused nearly everything. Nobody asked again later, so this run does not show that they could be had.
- **Four tickets were "for another nullifier".** By reading, the lab caused that. When a call found its ticket spent by an earlier try, it paid with the next one under the same resume token. A gateway that had run the first spend then sent that answer again.
  That branch ran 23,520 times. Wallets draw a token for each spend, and now the lab does. It ran 10,698 times in the second run.

### The ledger

Two million deposits took 228 s. The first leader was deposed as too slow after 17 s, and then fell behind: three minutes after the last deposit it had 1.56 million, and it caught up two minutes later. The other two served throughout.
Applying a deposit takes the same CPU time on every node, and nothing slows a majority down for a minority. That is now a known issue.

An audit of 204 store nodes took 16 s from a far region.

## A region's share of chat

One region had 30 gateways' machines of 8 cores, 112 relays and 104 machines of load with 4 each, and 12 store nodes: 1,128 cores, with IFMA. The build was c3090bdd, and each call had its own connection. It took 239 core-hours.

| | The whole share, 45 s | Half of it, 60 s, with faults |
|---|--:|--:|
| Verdict | **Void:** the load was 219 ms late at p99 | **Void:** 68 ms late |
| Offered a second | 41,350 | 22,140 |
| Served | **29,600** | 21,700 |
| First byte, p50 and p99 | 1.1 s, 17 s | 0.18 s, 3.9 s |
| Events, p50 and p99 | 0.2 s, 6.6 s | 0.09 s, 1.7 s |
| Gateway's and relay's CPU for a chat | 2.9 and 2.4 ms | 3.1 and 2.3 ms |
| Wrong answers | 0 | 0 |
| Time that the hosts withheld from the median gateway, and from the worst | 12%, 53% | 19%, 63% |

**So the share does not hold on these machines, and they cannot say what its p99 would be on good ones.** At the whole share the rate was steady, the rest was refused, and 27 calls of 1.3 million lost their connection for good.

We sized it by [the rehearsal](rehearsing-the-full-size.md), at 370 chats a relay and 1,390 a gateway, and that was the wrong guess: **a machine carries less in a large region.**
Each relay has links to every gateway, and a link's round writes whatever streams it has. With 3,360 pairs, a link had about 100 streams and not 1,500, so its packets were nearly as many for a fifteenth of the events.
A gateway's machine sent 96,000 segments a second at half the load, and 103,000 at the whole. A relay's sent 85,000 for 195 chats, where the rehearsal's sent 76,000 for 300. That cause is inferred from those counts.
The remedy to try is to give each relay a few gateways of its own, or to have fewer and larger relays. The target's 8 gateways a region would have a quarter of these links.

In the second run a gateway lost power for 10 s. Its 7,066 streams were cut, and every such call got its ticket, the last after 22 s. For the next 10 s p99 was 5 to 13 s. A relay's loss for 10 s did not show above the noise, and 2,127 answers were resumed.

One machine of load had not finished the first run, so the audit could not be exact. It was $167 above the tickets' $30,438, and such a machine spends $163.

## Every node on one machine

`tests/full-size DIR --chat --faults --rate 1200` ran 48 gateways, 12 relays and 204 store nodes on 32 idle cores with IFMA. The build was 40a0ca36, and its files were in memory. Funding 2,000,004 deposits took 144 s.
A store node, a relay and a gateway were killed in turn, and then a region was cut off for 30 s.

**The run was valid, no answer was wrong, and the audit equalled the tickets to the nano-dollar.** It served 1,176 of 1,200 chats a second, with a median wait of 26 ms and a p99 of 3 s.
The 2,415 calls that failed were nearly all streams of the killed gateway and of the region. In the last 40 s, after the heal, one failed.

Its waits say little. The machine was nine tenths busy, since a gateway with 25 chats a second shares no batch and takes 7.9 ms for each. The worse p99 of any two seconds was never under 0.2 s, and was 4 to 5 s before the first fault, which is not traced.

An earlier try shared the machine with many compilers. Its ledger lost its leader again and again, and we stopped it at 1.66 million deposits after 18 minutes.

## Our mistakes

- The first cluster took 376 core-hours, the second 231, and two small ones 48. Starting each large one took 60.
- We gave the load too little time to settle its doubts after a fault, three times, though the last two journals warn of that.
- A relay's machine sent 22 segments for each short call, where loopback shows 10 in both directions together. The kernel's count probably includes the tunnel's own, also in earlier journals.
