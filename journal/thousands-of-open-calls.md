# Thousands of open calls in one proxy

## The problem

On real processes, a proxy with $900 began 977 of 1,300 streams that each reserved $0.10, and $802 stayed unused. It looked like a matter of timing. It was not: the model, with calls that come one by one
and never end, stops at the same 977 and the same $802. With $9,000 it stopped at 1,114 to 1,995, so more money hardly helped.

A call locks its whole lane, a purse splits only within itself, and its page lists at most 256 lanes. So whatever a purse holds beyond 256 reserves can serve no further call. Two rules ignored that:

- To keep a quarter of the lanes spare, each draw took a sixth of all the money at hand. Seven draws emptied the common purse.
- Each call could lock a quarter of the slack, which was therefore gone after about a hundred. All later lanes were the smallest, and wore out in three calls.

Calls that had waited for ten seconds then had their own busy purses closed. A closing merges each lane whose call ends, which is probably the "one merge for each call" of [an earlier run](connections-of-a-wallet.md).

## Options

| Option | Result |
|---|---|
| Let a full purse send its spare money back, or draw a purse from it | Not built. Other copies read the first as a closing and would not list the second, so both need a new format |
| Close a full purse | Today's way out, and it fails: a common page has room for about 200 lanes of a rest |
| Smaller lanes, and splitting large ready lanes ahead of calls | 10,000 calls from $9,000, but only 3,187 to 5,405 from $2,500, and 7,637 from $9,000 with homes |
| Only smaller draws | 1,859 to 1,971 of 2,000 calls from $500. From $6,000 it needed 52 to 84 purses, and 29 to 42 built-in calls for each 100 calls |
| **Both** | Chosen |

Beyond 32 calls, a draw takes at most a quarter of the common purse over the number of purses held, or what fills 256 lanes. Beyond 64, each further call takes a smaller share of the slack.
So both fall by a power of the number of calls, where they fell exponentially. Full purses are passed over when a lane is sought to split, and no purse is closed for a call if no page could list its rest.

**What failed.** With no threshold, a burst of 300 waited one round trip longer, and 64 busy calls made more built-in ones than their test allows. Thresholds of 32 and 48 for the lanes did the same.
A threshold of 64 for draws too stopped at 1,648 of 2,000 calls from $500, since the first 64 had drawn two thirds of it. Counting only running calls let one burst draw as much.
A share that fell four times as fast gave no more room, and up to twice the merges. One that fell half as fast stopped at 9,304 of 10,000 calls from $3,000.

## Figures

All are from the model, where each call reserves $0.10 and is charged a cent. Up to eight come in each round trip.

| Calls that begin | Before | After |
|---|--:|--:|
| Of 1,300, from $900 | 977 | 1,300 |
| Of 10,000, from $9,000 | 1,394 | 10,000, after 11 round trips of waiting in all |
| The same with homes | 1,995 | 10,000, after 2 |

| Built-in calls for each 100 calls, once they replace each other | Before | After | With homes, before | After |
|---|--:|--:|--:|--:|
| 100 open, from $200 | 9.5 | 9.0 | 11 | 16 |
| 300, from $500 | 7.5 | 9.6 | 8.1 | 12 |
| 900, from $2,000 | 14 | 11 | 13 | 17 |
| 1,500, from $2,000 | 18, with only 1,124 open | 12 | 21 | 19 |

**Cost.** Between 65 and 1,000 open calls, lanes are smaller and merge up to half as often again. That is about five base fees in a hundred calls. Each lane costs three spends in the end,
so the rate is three times the charge over the size of a lane. With 32 calls or fewer nothing changes.

## Time under the lock

Upkeep read all lanes after each built-in call, and so did each poll while a call was short of money. With 10,000 lanes the model took 2.2 ms for a call, on a busy machine.
Such readings now pause for 10 ms for each 256 lanes. With twice that pause the model took 0.17 ms.

## On real processes

`tests/fault-waits open` keeps 500 calls waiting until 10,000 have begun. Each reserves $0.001. These are single runs on a busy machine with IFMA.

| | Open at once | Failed | The proxy's memory; CPU |
|---|--:|--:|---|
| From $20, which they would half reserve, on a starved machine | 3,183 | 1,148 | 512 MiB; 278 s |
| From $50 | 6,018 | 500, which waited so long that the scene hung up | 718 MiB; 257 s |
| With both changes below | 7,253 | None, and the audit was exact | 831 MiB; 188 s |

**Draws took three times what their lanes could use.** A second run stopped at 6,720 after 31 draws, with an eighth of the money reserved. A draw may take thrice what waiting calls need, which serves a burst sooner.
The model had missed that, since its queue was short whenever a draw began. With a full queue it stops at 6,799. Now a device with 256 calls open draws only what they need, and the model reaches 10,000 from $35.

**Each open call woke about twenty times a second,** by our count, since two of its watches slept in eighths. Now it is four. That was not timed by itself.

**10,000 at once have still not been seen on real processes.** In the last run 500 calls waited about 50 s, while the machine's load rose to ten times its cores. That may be starvation or a second limit. The model, with the same amounts, shows none.

Behind a single relay, 4,096 calls begin, which is that relay's limit for one address. The next ones were refused with 429, and reached their apps over 30 s later as `answer_lost`. Their charges were not checked.

## What is left

Calls begin until they reserve a third of the balance, and mostly two fifths. At most 1,024 may wait for lanes at once, so 10,000 cannot come in one burst.
The $1 wallet's fees and the merges between small and large calls have other causes, and are as they were.
