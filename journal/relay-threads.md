# A relay's spare threads stand by

## The problem

A short call cost a relay [148 µs on four threads and 104 on one](cost-of-notes.md#the-relay). Tokio wakes a second worker whenever two tasks are ready. One thread cannot be the default, since it is slow to take in the wallets of a relay that has died.

## Options

| Option | Verdict |
|---|---|
| A runtime for each thread, narrowed as the gateway's are | Every wallet's socket would have to move between them. Not built |
| **Hold spare workers in the parking hook** | Built, in `crew.rs`. A thread that runs out of work while another is pausing stands by, until none has paused for 8 ms |

The second was [once rejected](relay-under-strain.md#threads-and-pauses), because a held worker can count as searching, and the runtime then wakes nobody for a task from another thread.
But a worker is held only while another comes round every millisecond, so such a task waits for 16 ms at worst. Only checks of tiles, names and the shutdown come that way.

## Figures

Three runs each, in turn, on 32 virtual cores of an AMD EPYC without IFMA. The second and third rows are one build, with a switch added. **The host held cores back**, for 75 to 1,516 s in all in each round of the new build, and 3 to 248 s in those of 0.3.1.

| 5,200 short calls a second | Relay µs a call | p99, ms | Servers' µs |
|---|--:|--:|--:|
| 0.3.1 | 167, 190, 167 | 22.7, 42.2, 23.2 | 1,094, 1,317, 1,112 |
| No thread stands by | 167, 152, 194 | 27.0, 25.6, 30.1 | 2,146, 2,041, 2,155 |
| Spare threads stand by | 137, 198, 112 | 29.3, 54.5, 27.3 | 2,206, 2,243, 2,052 |

| 1,200 chats a second | Relay µs a call | Calls that failed | Servers' µs |
|---|--:|--:|--:|
| 0.3.1 | 3,260, 2,590, 3,397 | 0, 407, 454 | 3,575, 3,816, 3,793 |
| Spare threads stand by | 3,280, 3,084, 3,446 | 580, 0, 946 | 3,967, 3,668, 4,052 |

By the medians a short call costs 0.82 of what it did, against a goal of 0.6, and p99 is 2 ms worse. **The ranges overlap, so neither is shown.** The run with 54.5 ms may be the host's doing, as 0.3.1's 42.2 was.
It may also be that a stall of one core hurts more when that core has all the work. The wait comes first, so the change was **taken out**, and is kept in [experiments](../experiments/relay-standby/README.md).

That much chat fills all four threads, so none stands by. A profile has 56% of it in the kernel, and no function of ours over 2%.

## Not measured

[nginx in the relay's place](../experiments/nginx-relay/README.md) gave no figure, since that machine has no nginx. The relay's half of that run took 3,340 µs at 300 chats a second, handshakes included.
The only machine with IFMA had a load of 230 to 590, and every run on it was void.
