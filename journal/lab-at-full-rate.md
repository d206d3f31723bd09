# A lab that can offer a gateway's whole share

## The problem

A gateway's share of the target is 5,200 chats a second, or 54,000 open streams. No run at that rate had been valid, and the lab cost as much as the servers that it measured.

## What stood in the way

| Found | How | Change |
|---|---|---|
| **Half of the relays stood idle.** Nodes were dealt to three regions in turn, and a call goes to a relay of its gateway's region. So `--gateways 1 --relays 4` used two | Reading. On 32 cores those relays then used 4.2 cores of their 16 threads, and refused 42,548 calls | A relay in a region without a gateway moves to one that has |
| A process may open 20,000 files, so one load held 18,800 calls. Earlier runs put 32 calls on a connection, which flatters a relay | The limit | The bench starts as many processes as its open calls need. Each gets the run on its input, and answers with its counts |
| Whole answers were kept until they ended: 5.5 GB at this rate | An earlier trial | Each event is parsed as it comes. Its text and time are kept, and the same checks follow |
| On loopback a sender pays for waking its reader | An earlier trial | A thread with 200 open calls polls once a millisecond |
| The backend had a task and a timer for each event | An earlier trial | Steady streams are rows of a wheel. It still makes each event with the code of every other reply, for all three APIs. The trial patched a template, which knew one |
| Over 80 threads shared 32 cores | The defaults | A large run pins its roles |
| Every token was four plain bytes, and only a time changed beside it | | `prose = true`: 1 to 17 bytes, with escapes, and an `obfuscation` member as OpenAI's. `created` is then constant, so the time is scrambled into that member |

## Why runs were void

A report did not say. It now names the cause: no free lane, a thread that fell 2 s behind, or calls that left over 25 ms late.

We did not reproduce the six void runs of the trial, which had patches in both the servers and the lab. The unpatched lab of 1e89b94a gave a valid run at 5,200, with 32 calls on a connection, but it served only 629, so its load had little to do.
Every void run with the new lab was one of lateness on a full machine. Lanes ran out only when callers retried for 30 s under overload.

## Figures

32 virtual cores of an AMD EPYC without IFMA, whose host withheld 6 to 10% of their time. One run each, of 20 s, and **all void**. No answer was wrong.

| Offered | Roles | Served | The load's lag at p99 | Gateway, relay and load: ms a chat |
|--:|---|--:|--:|---|
| 5,200 | Pinned | 2,441 | 274 ms | 3.3, 2.5 and 3.3 |
| 5,200 | Not pinned | 1,994 | 32 ms | 3.6, 2.8 and 4.5 |
| 3,000 | Pinned | 2,934 | 36 ms | 3.1, 2.3 and 2.7 |

With the store and the backend that is 8.8 ms a chat, so 5,200 would take 46 such cores. Pinning serves a fifth more, and leaves the load less to fall back on. These runs gave the provider 14 cores, of which it used under 10, so it now gets 12.

## Against 1e89b94a

The same kind of machine, idle this time, with this lab on both sides. The newer build is 0ca338de. Three runs each in turn, all valid, with no call failed or wrong. Chat ran for 10 s through two relays, pinned, and short calls for 8 s.

| Median and range | 1e89b94a | Newer | Ratio; goal |
|---|--:|--:|--:|
| Chat at 1,200 a second: the provider's µs | 3,767 (3,581 to 3,855) | 2,311 (2,261 to 2,751) | 0.61; 0.5 |
| Its relay's | 3,163 (3,162 to 3,240) | 1,725 (1,655 to 1,801) | 0.55; 0.45 |
| Its p99 of first bytes; of events, ms | 30; 53 | 30; 103 | |
| Short calls at 5,200: the provider's µs | 1,979 (1,827 to 2,004) | 1,172 (1,103 to 1,254) | 0.59; 0.5 |
| Their relay's | 187 (176 to 190) | 176 (172 to 185) | 0.94; 0.6 |
| Their p99, ms | 24.7 (24.3 to 24.8) | 25.5 (25.1 to 25.5) | |

Through four relays with default settings, in one valid run of 20 s each, 2,400 chats a second held, with a p99 of 33 ms and 104 for events. **5,200 did not:** 3,992 were served, at 371 and 270 ms, and the gateway refused nearly all of the rest.
No idle machine with IFMA was to be had.

## What is left

The load's readers cost 0.7 of what the relay does, for the same reason: one system call and a dozen cold allocations for each piece. No function is over 5% of them.
Reading most streams only twice a second would halve that. [That was built later](dozing-load.md), with a sample that is still timed.
