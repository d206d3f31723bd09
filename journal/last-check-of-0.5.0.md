# The last check of 0.5.0

A model that wrote none of the product held records of real processes against [the promises](promises-of-0.5.0.md). Each run had a fresh seed, and none was repeated to make it pass.

## The simulator

These ran on 4ab49210.

| First seed | Seeds | Outcome |
|--:|--:|---|
| 165,167,664 | 10,000 | No violation |
| 1,155,110,034 | 3,000 | Four never became healthy: 1155111010, 1155111761, 1155112552 and 1155112572 |
| 1,875,789,876 | 1,500 | No violation |
| 2,337,328,173 | 3,000 | No violation |

In each of the four traces, the ledger went back to an earlier restored history during a later restore. That is [the known issue](map-after-a-rollback.md).

## The first pass

The recorder had three cores, which it fills by itself, and the machine's load was 90 to 190. Chaos ran beside a compiler.

| Run | Commit | Seed | Chats | Outcome |
|---|---|--:|--:|---|
| `single --homes --distance 40`, two faults, to try the new checks | 4ab49210 | 769760 | 745 | Passed |
| `single --homes --distance 40`, 15 faults of regions, homes, relays and gateways | 4ab49210 | 119556 | 9,082 | **One breach:** a call started after 15.2 s |
| `storm --homes --crowd 200` | bc9788a2 | 263473 | 1,636 | **One breach,** which was the recorder's |
| `storm --replicas 5 --more kills,copies` | bc9788a2 | 955591 | 7,490 | **Two breaches:** it did not heal in 120 s, and wallets paid after 129 to 166 s |
| `reopen`, on four cores | bc9788a2 | 846366 | 1,616 | Passed |
| `chaos --homes --faults regions` | 4ab49210 | 395855 | 10,959 spends | Passed |
| `chaos --replicas 5` | 4ab49210 | 619752 | 10,600 spends | Passed |

**Silent regions (H7, H11).** The only earlier run had 53 breaches, after it had been starved. None of them came back. In five losses of a region, relays named its home after 0.2 to 0.7 s, and it closed after 3.9 to 5.2 s.
Neither blip closed a home, and one that had only lost its majority closed after 11.8 s. Three of 1,284 calls beside those losses waited over 5 s to start: 9.4, 13.0 and 15.2 s, where the manual says about 10 and the new check allows 15.
The last was a direct wallet's. We guessed at its 10 s of silence and a slow proof, which [was wrong](#the-last-pass). The 13.0 s were a relayed wallet's, and did not come again on more cores.

**The recorder's mistake.** Once the cluster was healthy, it looked for each wallet's first paid call among the last 400. With a crowd, wallets that had paid after 7 to 13 s seemed to take 77 to 85. It now looks at all calls since the faults ended.
Another model read that change, and found it as strict.

**The storm that did not heal.** Its last round had killed every store node, rotated the key and emptied a ledger node. A run of all tests shared its cores. In the 193 s that followed, each store node's busiest thread ran for 36 s and waited 53 s for a core.
Links timed out, and three store nodes fell out and rejoined. The ledger took the delays for distance, restarted with longer limits, and had no leader for 22 s. A replay took 1 to 2.7 s, against 0.02 s afterwards, and the wallets' merges crawled.
It then healed by itself, with exact books. The same seed passed on five cores, but ended before that round, so that shows nothing. A later storm of that kind, with a rotation, healed in time on five cores.

## The last pass

Each run had four or five cores to itself, of which the host took up to a fifth. The code was frozen at c3090bdd. 9a737ccd has the same source of the product, and was built without LTO.

| Run | Replicas | Homes | Commit | Seed | Chats | Outcome |
|---|--:|---|---|--:|--:|---|
| `single --distance 40`, seven faults of regions | 3 | On | 9a737ccd | 882867 | 4,039 | **One breach:** a call started after 15.1 s |
| `single`, eight faults: a restore, parked answers, hedges, a crossing, killed and drained relays and gateways | 3 | Off | c3090bdd | 723207 | 5,643 | **One breach:** a holder's job gave up during a rotation |
| `single`: a region killed, proofs raced across a cut, and two disks lost | 5 | On | c3090bdd | 303071 | 2,668 | Passed |
| `single`: store nodes killed and rolled back, a power cut, and orphans | 5 | Off | c3090bdd | 555627 | 1,964 | Passed |
| `storm --crowd 200` | 3 | Off | 9a737ccd | 592501 | 1,995 | Passed |
| `storm --old --more copies`, with a roll from 1e89b94a under load | 3 | On | c3090bdd | 319720 | 2,888 | Passed |
| `storm --more kills,copies` | 5 | Off | c3090bdd | 860064 | 1,963 | **One breach and one missed plant,** both the recorder's. The mended recorder passes that record |
| `storm --ledgers 5` | 5 | On | c3090bdd | 389806 | 2,713 | Passed |
| `roots` | 5 | Off | 9a737ccd | 800562 | 0 | Passed |
| `roots` | 3 | On | c3090bdd | 192671 | 0 | **The recorder crashed** while planting. With that mended, the record passes |

In no run of either pass did a spend run twice or get two refund tickets. Nothing was charged and lost but as the manual says, and all books were exact. The counts of chats include those that found their wallet killed.

**The wait of 15 s is the product's.** We first suspected the busy cores. But it came again with a quarter of the cores idle, for the same direct wallet, and a script with two wallets [showed it seven times](bugs/direct-wallet-waits-to-connect.md).
In these runs, six silent regions' homes were named after 0.2 to 0.7 s, and closed after 2.8 to 5.0 s.

**The holder's job** was refused twelve times in 46 s, retryably, while [its owner crossed](bugs/rotation-pauses-an-owner.md). The holder paid after 52 s, with its older call still open, so F24 itself held.

**The recorder's mistakes.** A killed wallet's call ran on, and its gateway died 2.7 s later. It was rightly free, but the recorder looked for faults only until 2 s after the app's end. It now looks until the backend's, and another model read that change.
One plant lasted for ever, so a later kill of the package excused it. Both are mended. So is the crash: a new plant needed a chat, and `roots` makes none.

**Not checked on the frozen code.** `reopen` and chaos ran only in the first pass. Short epochs, wrong clocks, slow disks and lines, replaced nodes, rushes and most single faults had no run of the recorder at all. No run had 9e3c68c4, which changes `status` and `rotate`.

## Scripts of earlier bugs

182 scripts that are no part of the tests ran, on 1bc24504 or bc9788a2. 172 held, and none showed its bug again.

| Scripts | Outcome |
|--:|---|
| 8 | They give `restore` flags that it has lost, and cannot do without them. Two others held once the flag was left out |
| 1 | Its control failed by a known issue: with epochs of 30 s and no gateway, a call takes 60 s to fail. Its own bug was absent |
| 1 | It builds an altered copy of the product, and was stopped |

One of the 172 could not set up at first, at a load of 300, since its gateway was down. Its log was not kept, so that is not traced.

## Changed tests

| Test | Verdict, by reading |
|---|---|
| The package's test of `close()` | Stricter. It has the same assertions, with a prompt refund and with a late one |
| The recorder's race with short epochs (80dc3564) | Stricter. Two runs now fail it, and all that failed before still does |
| `a_tool_whose_stream_has_gone_is_refused_unpaid` | As strict. Its refusals are unchanged, and a batch with no results has its own test |
| `lost-home-holds-calls-up` | Stricter. More calls meet the loss, under the same limits |
