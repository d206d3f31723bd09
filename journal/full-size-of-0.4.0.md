# 0.4.0 at full size

## The questions

Runs on 32 cores have left two questions that one machine cannot answer.

1. **Does one gateway's share of chat, 5,200 calls a second, hold for two minutes through relays on a real network, and with how much memory?**
   On one machine the relays, the backend and the load take most of the cores, and loopback has no packets to speak of. An earlier try on many machines
   failed at 450 a second for each gateway, and nobody found why. Twelve machines are enough to ask again. If they have IFMA, they also give the first idle figures with it.
2. **Do a call's cost and wait hold at 250,000 sealed short calls a second?** 0.2.0's cost rose by half between an eighth of that and the whole. The servers alone need about 200 cores.
   At that rate, what do callers see when a store node, a relay, a gateway and a region are lost? The small cluster will prove the commands and give the size for this one.

[The manual](figures-of-0.4.0.md#on-many-machines) has the answers in short. The small cluster took 76 core-hours, and the large one 408.

## On one machine

`tests/full-size` runs 48 gateways, 12 relays and 204 store nodes in six network namespaces. On 32 idle cores without IFMA the cluster was healthy in 12 to 19 s.

The first try funded two such clusters side by side, and ran out of time. Every gateway and relay hashes the whole deposit tree, so 2 million deposits take 326 s even for one cluster.

In the second try, both builds refused half or more of 2,400 calls a second as `shard_unavailable` in most runs, and took 0.5 s in the others. The switch that delays the packets had one thread, and the idle cluster's traffic alone kept that two thirds busy.
No answer was wrong, and each audit that had time to run equalled the tickets, also with 2 million deposits. The switch now has eight processes.

The third try came only after the runs on many machines below. It had 12,000 deposits, forged proofs and disks in memory, and three runs of each build in turn. No call failed.

| At 2,400 calls a second | Whole p50, ms | p99 | Servers' µs a call |
|---|---|---|---|
| 0.3.1 | 104, 105, 104 | 211, 212, 211 | 4,367, 4,486, 4,346 |
| Now, with homes | 5.8, 8.3, 5.7 | 14.7, 25.5, 13.9 | 7,082, 7,300, 7,140 |

So the number of nodes adds no wait. The CPU is high because a gateway with 50 calls a second shares no batch. Our time limit cut off the new build's audits.
Two million deposits have not run with the new switch, and the script's `--faults` has never run.

## Chat

The machines had 8 cores and no IFMA. Bulk TCP from one reached 1.9 to 4.8 Gbit/s. A gateway's share needs 20 such cores and 5 Gbit/s each way, so the first question could not be put as it stood: no larger machine was offered with a network.
We asked instead what one gateway carries, and whether five carry the share. That took 29 machines and not twelve.

| Gateways; relay machines | Calls on a connection | Other links use | Offered | Served | First byte, p50 and p99, ms | Events' p99 |
|---|--:|---|--:|--:|--:|--:|
| 1; 3. Void, for lack of lanes | 32 | BBR | 1,350 | 1,347 | 62, 140 | 116 |
| 1; 3 | 32 | BBR | 1,350 | 1,267 | 58, 122 | 102 |
| 5; 4, for 120 s | 32 | BBR | 5,200 | 1,302 | 975, 25,800 | 19,000 |
| 5; 4 | 250 | BBR | 5,200 | 2,132 | 169, 7,200 | 2,400 |
| 5; 4 | 250 | Reno | 5,200 | 3,442 | 115, 672 | 578 |
| 5; 14 | 250 | Reno | 5,200 | 5,182 | 77, 342 | 279 |
| 5; 14, for 120 s | 250 | Reno | 5,200 | 5,182 | 73, 717 | 664 |
| 1; 14 | 250 | Reno | 5,200 | 717 | 91, 463 | 115 |

**What gives way is the relay's packets.** In the third run every machine was half idle, but the tunnel's process on a relay's machine took a whole core. That machine sent about 200,000 segments a second, and had 72,000 TCP timeouts where a gateway's had 23.
Gateways refused three calls in four, since the relays' links were slow, but too few: 33,000 answers were cut. The callers did not resume. This is probably what [0.3.0](full-size-of-0.3.0.md) met too.
A relay should refuse calls when most of its wallets' connections are slow at once. That is not built.

In the two-minute run that held, the tunnels of the load's machines were full, which we take to be its tail. Gateways refused 0.3%, and used 3.9 ms a chat.

- The lone gateway refused 6% with a fifth of its cores idle, mostly because its links' round trips had risen by 4 ms. The tunnels' jitter does that much. The limit is now 12 ms, which no run here had.
- Offered four times its capacity, it served little over half of that capacity, with two fifths of its cores idle. The goal is 90% at twice. Not traced.
- Reno on the wallets' and backends' links seemed to help, in one pair of runs. The two kinds of link were not told apart, so nothing was changed.

We also ran the bench on single machines, three times each in turn with 0.3.1. At 2,600 short calls a second the servers took 881 to 1,188 µs before and 1,838 to 1,900 now. At 600 chats it was 3,303 to 3,873 and 3,708 to 4,279. At 5,200 short calls 8 cores were too few for both.

## The rehearsal

Three regions, four gateways and 5,400 calls a second, with homes. This is the clearer picture of each fault, since no machine was starved. Before them p50 was 27 ms and p99 about 100.

| Fault | Failed | Waits |
|---|--:|---|
| A store node is killed | 0 | No change |
| A relay loses power | 0 | p99 1.1 s, for 2 s |
| A gateway loses power | The 176 that it was running | p99 0.9 s, for 2 s |
| A region is cut off for 30 s | 299 | About 2,600 calls waited up to 19 s for its home to close. Meanwhile p50 was 200 ms everywhere, and afterwards 49 |

**Those 2,600 calls were offered again about 100,000 times,** which about doubled the other regions' requests just when they had taken on a third region's calls. We saw the number and did not draw the conclusion.

The lab called five answers wrong, as served but unspent. Rule H8 allows that for a lost home, so the check now excuses it once the home has closed. A second model reviewed that change.

## 250,000 calls a second

Each region had 8 gateways of 8 cores with their backends, 7 relays of 4, 34 store nodes on 6 machines of 5, and 7 load machines of 8. That is 1,086 cores with the ledger. Relays had [standby threads](relay-threads.md).

Two mistakes cost about 150 core-hours. We sized for the small cluster's processors, with 132 gateways, and got IFMA, so 84 machines were given back at once. And the ledger took 750,000 deposits at about 4,000 a second, not the 12,000 of the small cluster.
The load missed its start, and lost its wallets. The later runs used 756,000 lanes with new random secrets, against the tree of those deposits. A forged spend of notes names no deposit, so the servers did the same work.

| Run | Paid a second | Failed | µs: gateway, store, relay | Whole p50; p99, ms | Load machines void |
|---|--:|--:|---|--:|--:|
| Homes, its last 5 s, after a late start | 250,300 | 2 | | 68; 2,261 | 17 of 42 |
| Homes, 30 s | 249,628 | 199 | 797, 130, 122 | 75; 9,765 | 11 |
| No homes, 20 s | 249,936 | 9 | 777, 88, 126 | 209; 4,145 | 4 |
| Homes, one region alone, 15 s | 41,680 | 46 | 762 in that region's gateways | 76; 11,469 | 3 of 7 |
| Homes, with faults, 92 s | 195,087 | 1,586,533 | | 176; 37,224 | 42 |

**The cost holds.** That region's gateways used 31.8 cores alone, and 32.4 beside the other five. Homes add half to the store, not the feared double, and 7% to all servers.

**The wait cannot be judged on these machines.** The hosts withheld 7 to 20% of the median machine's time, by role, and 45 to 66% of the worst one's. A starved load machine or relay has a queue of seconds, and a seventh of a region's calls. In the region with neither, p99 was 270 ms.
One region alone was no quicker, so size is not the cause. Why the median is 60 to 75 ms, and 27 in the rehearsal, was not traced. Gateways' machines were three quarters busy, and the tunnels two thirds.

**The lost region took the others down with it.** From the cut, p50 rose to 3 s in 12 s and to 20 s in 33, and stayed there after the heal. Callers offered spends again 68 million times and opened 5 million connections, against 23 million calls. Of the failures, a million were calls for which the load had no socket left, and 3.4 million more found no free lane.
Three things came together, and we cannot weigh them.

- The other regions had about a fifth of their time to spare, and got a fifth more calls.
- 73,000 calls waited for the lost home, and were offered again all the while, as in the rehearsal. The load is harsher here than wallets, which take another lane if a spend has not yet left.
- [Five gateways crashed](bugs/prefetch-overflows.md).

Relays and load machines could also open only 20,000 files each. The first thing to try is to let a wallet wait longer between offers to a silent home, and to have gateways refuse those before they verify them.

The audit for the last two runs was 12,519,047,505,612 nano-dollars, and the tickets 12,519,013,126,613. The difference is about 56 calls. Requests that sat in a queue until after their sender's last look-up would explain it, but that was not shown.
Real wallets made 1,137 calls. Five failed, when the load had used up their process's files, and the slowest took 40 s.
