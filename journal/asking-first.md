# Asking first only on suspicion

**The problem.** A spend that has left for a lost home is stuck until that closes. So wallets [pinged first](silent-machines.md) for every job, and for every call to a near region.
That cost a round trip when nothing had failed: p50 and p99 went from 24 and 31 ms to at least 37 and 48 near, and from 109 and 247 to 174 and 483 by default.
It also left far chats stuck for 16 s, and could not see a region whose relays outlived it.

## What cannot be had

A call that began just after the loss looks, to its wallet, like one that arrived just before it. The gateway may have started that one, and no later message can say so, since the region is gone.
So either every call waits for a word from outside its region before it starts, or the calls of the first moments are in doubt. No protocol has both. We chose no wait, and made those moments short.

| Option | Outcome |
|---|---|
| Ping before each job, and each near call | Built, and removed. A round trip on every such call, to save two to five of them when a region is lost |
| Hold the last sealed chunk back until the pong | Not built. A short call's last chunk then takes the same further round trip |
| Jobs never start early | Not built. It proves their fate, for about 90 ms on each |
| Each wallet pings each region four times a second | Rejected. Half a million running wallets would send 12 million pings a second, and the doubt would last as long |
| Pay a stuck chat again at once, and void the first spend past the silent home | Rejected. After the heal a cheat replays the voided tickets, and they start early for nothing. A deadline in the spend would close that, but a double charge would then rest on clocks |
| Relays ping other regions' gateways | Rejected. A relay that someone else runs may know one URL, and no regions |
| **Gateways name silent homes, relays pass that on, and only then does a call ask** | Chosen (H11) |

## The word

A gateway has links to every home already, but took 2.5 s to call one dead, and an idle one 14 s. It now pings one node of each home after 100 ms of quiet, and the rest of that shard once this is late.
Our first version pinged all three all the time. Four idle clusters then used 15% more CPU than 1e89b94a's, their switches included.

The word rides on the heads, which relays fetch ten times a second. A wallet keeps one request open at each of two relays in different regions, since a near wallet's own two would be lost together.

| Danger | Answer |
|---|---|
| A relay names every other home, to draw a wallet's calls | The word only makes a call ask that home's own relay. A liar costs a round trip |
| One gateway with a bad link shuts a home for all | A relay needs two words in a row, and asks its gateways in turn |
| A flickering word wakes 28,000 wallets each time | A home stays named for 10 s, and they ask again at random within a second |
| The open requests use up a relay's 100,000 | They count with their connection, which may have one |
| A region is cut off, and only users reach it | Its gateways hear few homes, and then name their own too |

`client-core`'s model has the wallet's rule: among six regions no call asks in a calm, none leaves once the word has come, and a liar steers none. A wallet that does not listen fails it.

## Closing sooner

Stuck calls wait for the closing, and then 5 s for gateways to heed it. The simulator's ledger already closed homes after as little as a second, so no rule of safety changed.

The ledger cannot decide alone in 3 s. Nodes that watched it through the lost region are silent for nearly as long. So the quick rule needs most gateways' complaints as well, and all store nodes of just one region silent.
Anything else keeps its 10 s. The price is that a whole region's blip of 3 s, not 10, now costs it its home for ten minutes, and each lane there a base fee.

We did not shorten the 5 s. They protect the charges of calls whose second claims are on their way.
A reversible suspension would let both waits run side by side, and so bear a blip of 7 s. It needs a new state in the map, and was not built.

## Figures

Three runs each, in turn, on an EPYC without IFMA. Four clusters of `tests/fault-waits` ran side by side, on eight cores each. A *late* call is a new one that waited over 2 s.

| | 1e89b94a | First version |
|---|---|---|
| No fault, near: p50; p99 | 24 to 27; 29 to 40 ms | 26; 32 to 34 ms |
| No fault, default | 108 to 110; 247 to 253 ms | 110 to 112; 250 to 251 ms |
| Nearest region cut, with the ledger's leader: late calls, of 2,600 | 150 to 224 | 6 to 8 |
| Their longest wait; failed jobs | 17.6 to 17.8 s; 34 to 41 | 9.5 to 10.1 s; 4 to 6 |
| Farthest region cut: late calls | 14 to 24, until 23 s after the loss | 3 to 4, until 0.5 s after |
| Their longest wait; failed jobs | 7 to 16.6 s; 7 | 8.2 to 8.7 s; 1 to 2 |
| A region frozen but for its relays: late calls | 33 to 43 | 7 to 12 |
| Their longest wait; failed jobs | 16.5 to 16.8 s; 8 to 13 | 11.7 to 11.9 s; 2 to 5 |

Homes closed after 3.1 to 3.6 s, and after 4.5 s with the leader gone. A time limit of ours ended half of the scenes before their audits. The others were exact.

The last row's 12 s were not the closing's. The offer lay at a frozen gateway behind a relay that answered every ping, until its 10 s of silence were over.
An unanswered offer now also leaves by another region once the home of its relay's region is named, and those relays do not deny that.

### The second version

It has that way out, and pings one node of each home. The machine and method were the same. With no fault it is as quick as 1e89b94a, in three runs each:

| p50; p99, in ms | 1e89b94a | Second version |
|---|---|---|
| Near | 25 to 26; 31 to 33 | 25 to 27; 31 to 36 |
| Default | 108 to 113; 248 to 249 | 111 to 112; 247 to 251 |

Each of these scenes ran once, unless it says otherwise. No job ran twice, and nothing unanswered was charged. Each audit was exact, but for the loaded scene, which has none, and the lossy one, which was cut short before it.

| Scene | Longest new call: near; default | Late calls | Failed jobs |
|---|---|---|---|
| A relay is cut, with prompts of 60 kB | 163; 337 ms | 0 | 0 |
| A relay is frozen, under 20 wallets that each call once a second | 173; 248 ms | 0 | 0 |
| A relay is killed | 40; 258 ms | 0 | 0 |
| A store node is cut | 47; 257 ms | 0 | 0 |
| The nearest region is cut, under those quiet wallets | 9.5; 0.6 s | 4, until 0.4 s after | 2 |
| It is frozen, with prompts of 60 kB. One chat ran twice, and was charged once | 10.1; 10.4 s | 7, until 0.1 s after | 4 |
| A far region is frozen but for its relays, twice | 42 ms; 8.6 and 8.9 s | 7 and 10, until 1.1 s after | 4 and 5 |
| The nearest is cut but for its relays | 10.7; 9.7 s | **203, until 5.2 s after** | **28** |
| No fault, on a line of 100 ms that loses 2% each way | 438; 1,246 ms | 1.03 requests a call, against 1.02 | 0 |
| No fault, at 70% of what the gateways serve on two cores | 403; 463 ms | 1.02 requests a call | 0 |

A relay that outlives its gateways takes about 1.1 s to name its home, since it must first miss them and then hear two spares. Near wallets send all their calls into that second, which accounts for the failed jobs.
By our reading, the later calls waited for new lanes: the way out was then only for spends whose own home was named, and a draw has none. It now goes by the relay's region.

### A relay that outlives its gateways

Relays are meant to be run by someone else, so this may be the usual way to lose a region. These are single runs of `inland-cut`, on four cores of a busy machine with IFMA. A near wallet is the hard case.

| Version | Late calls: near; default | The last began after | Failed jobs |
|---|---|---|---|
| The way out only for spends with a home | 203 in all | 5.2 s | 28 |
| For any spend, by its relay's region | 50; 15 | 1.4 s | 20; 7 |
| A silent gateway casts doubt too, and the relay answers after two spares' words | 41; 15 | 1.0 s | 23; 8 |
| It answers only 1.5 s after its own gateways' last word. One near wallet alone, with no audit | 3 of the 30 in the first 2 s | 0.26 s | 1 |

The wallet already heard of a silent gateway after 125 ms, and only hedged. Now that also makes its next calls ask first, for 1.5 s. That alone would gain nothing, since the relay went on denying the loss from an old word.
So a relay holds a plain question while it has no fresh word, and the wallet gives the home up after 700 ms. It then also keeps its splits and draws off that region's relays.

**Our wrong guess** was that two spares' words would do. A trace showed the relay denying at 0.7 s, and naming the home only between 1.1 and 1.5 s. It asks its spares in turn, and far ones learn late.
The model has both rules, and fails without either. A single frozen gateway now costs the next 1.5 s of calls one more round trip.

`offers_with_no_home_leave_a_relay_that_has_outlived_its_gateways` covers the way out, and fails without it. Its first form counted searches for lost answers, and passed without it too.

### At 70% of capacity

All twelve gateways shared two cores, and got 670 forged calls a second beside the wallets'. Each scene ran once, on a machine with three times more work than cores, where near calls had a median of 190 ms with or without the fault.
No new call failed, no job ran twice, and nothing unanswered was charged. Forged calls are in no history, so the totals were not audited.

| Scene | Longest new call: near; default | Beyond the goal |
|---|---|---|
| A gateway is frozen | 536; 836 ms | 6 of 1,275. The last began 9 s after the fault, so the machine may be the cause |
| A relay is cut | 1,360; 437 ms | 21 near ones, in the first 3.3 s. Their lanes' tickets were probably behind that relay, which we did not trace |
| A store node is cut | 499; 512 ms | None |

## What has not been measured

- The last row of the table on relays as a whole scene, with its audit. Its tries met a machine so busy that calls were late before the fault.
- A lost region or ledger's leader at 70% of capacity, and a line that loses 10%.
- TLS, and a roll from 1e89b94a.
- The ping's cost by itself. The figures with it come from another day's runs.
- The simulator has not been run with the quick closing's own rule, and the first tests of processes have not been seen to fail without their fixes. None covers the way from a relay's hint to a call's question.
