# What a stream costs

## The problem

A paced chat has 310 events, 15 to 100 ms apart. It cost the provider 3,700 to 4,500 µs, or 5,400 with HTTP/1.1 to the backend, and the relay 5,000 to 6,600.
A prototype without payment had taken 302 and 778 for 160 events. No event may be delayed over 60 ms at p99.

The first profile, on a busy Zen 5, put 65% of the relay in the kernel, nearly all of it in the write to each wallet. The gateway's had no function of a stream above 4%:
each piece met a dozen objects that had left the cache. So both pay by the *piece*, one sealed chunk, and hardly by the event or the byte.

## Fewer pieces

| Design | Pieces for 310 events, counted | |
|---|---:|---|
| Pause 45 ms after each read, as before | About 220 | An event 30 ms after the last waits only 15 ms, and travels alone about every other time |
| Read every stream each 50 ms | 180 | The same flaw, less often. It also reads silent streams |
| Pause for the stream's usual gap, and 50 ms more | 150 | An early event waits over 60 ms |
| **Wait 48 ms from the first event that arrives** | 150 | Chosen. The relay made 68,000 writes a second for 450 calls, which is 151 each |

The wait has to begin at an arrival, and waking the task to begin it would cost what it saves. So the read is given a waker of its own, which only books the task for a later
tick of a 4 ms clock. That works alike for a socket and for a stream of HTTP/2. Tasks of one tick run together, so the connection to the relay needs no 5 ms wait of its own.
Within 60 ms there is no more to be had: a stream slower than that has one piece for each event.

Gathering had depended on each thread's load. Streams that were spread over eleven threads could leave each too quiet to gather, so the gateway's count of streams now decides too.
That made no difference in the one run that compared them, where every thread was busy.

## No task at the relay

Each piece woke the call's task, and that woke the task of the wallet's connection. Now the task that reads the gateway's connection writes the piece to the wallet's socket itself.
A piece that does not fit, and the end of a reply, still go by the tasks, so back-pressure is as it was. The relay's share outside the kernel fell from 35% to between 25 and 32%.

What is left is the kernel's 68 to 75%. On one machine that includes the wallet's side of TCP, and up to 30% for waking the load's threads, which a relay with distant wallets does not pay.

## Where it stands

450 calls a second on 32 cores of Zen 3, two runs each, in turn. No answer was wrong. The host took more time from 0.2.0's runs than from the others, which flatters the ratios.

| µs a call | Provider | Relay | Of 0.2.0 | With the relay | p99 to the first byte, ms | p99 of events |
|---|---|---|---|---|---|---|
| 0.2.0 on new TLS | 9,180, 10,446 | | | | 23, 32 | |
| HTTP/2 to the backend | 3,601, 3,186 | 3,968, 3,820 | 0.31 to 0.39 | 0.67 to 0.82 | 24, 25 | 53, 54 |
| HTTP/1.1 | 5,449, 5,601 | 4,612, 4,480 | 0.52 to 0.61 | 0.96 to 1.10 | 26, 26 | 54, 54 |

I had expected a third fewer pieces to save a third. It saved about a sixth at the gateway with HTTP/2 and a quarter at the relay, and nothing with HTTP/1.1. There the kernel is 44% of the gateway, and
much of that is for each packet and each wake-up, which the waker does not prevent. Polling those sockets only on the tick is the next thing to try. At this rate verifying and the store
take over 1,000 µs by themselves, so the goal of 400 is out of reach whatever the events cost.

## Tried and not kept

On 32 cores of Zen 3. Short calls ran at 6,000 a second, one run each, on two occasions.

| The relay's threads | µs a short call | Median wait, ms |
|---|---|---|
| Four, as they are | 204, 180 | 25.0, 17.3 |
| Each pauses until the next millisecond when out of work | 169, 160 | 24.2, 18.8 |
| All but the last to run out of work stay away for 3 ms | 141 | 18.8 |
| Both | 137 | 19.2 |
| One thread | 119 | 24.1, on the first occasion |
| One thread that pauses | 103 | 24.3, likewise |

Two fifths of a short call at the relay is threads waking each other. Keeping them away saves 40 µs, about 3% of a whole call, and costs 1.5 ms, because a gateway's replies come
in bursts that one thread then writes alone. The same 1.5 ms buys as much in a batch of proofs, and the 25 ms are spent. `--threads 1` has the whole gain for a relay that needs no more.

Not built: dense state for each stream in place of its task. By the profile it could save a fifth of the gateway's cost at best, and it would need a second path for hanging up, eviction and settling.
Metering needed no change: it was 2 to 3%.

**Fewer I/O threads** cut the gateway by a quarter: from 4,470 to 3,400 µs with two, and from 5,450 to 4,050 with three and HTTP/1.1. But I had run three clusters side by side, which overloaded
the host, so part of that is the batching of a backlog. Any stall of the machine opens all threads, and the streams that begin then keep each awake for up to 30 s.
