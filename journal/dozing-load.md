# A load that dozes, and what is left of a relay's cost

## The problem

The lab's load cost 2.9 ms a chat, more than the provider, so it took half of the machine that it measured. In a profile its readers had three fifths of that, with no function over 6%. Each of a chat's 105 pieces woke two tasks and found their state out of the cache.

## Options

| Option | Verdict |
|---|---|
| Check only some answers | No. Every answer and ticket is checked |
| Many calls on a connection | It flatters the relay |
| `SO_RCVLOWAT`, so that the kernel gathers | No safe binding of ours has it, and a connection that is watched for silence needs a timer anyway |
| **Take the socket out of the runtime, and read it on a timer** | Built. From its first bytes until its expected end, a stream is read every 2 s, or twice a second if it is watched |

One stream in eight, drawn at random, is still read promptly, and its times count eightfold. First bytes are timed for all. A load with under 256 open calls on a thread reads everything promptly, and so does one with shared connections or an added distance.

The backend now fetches a row's stream and the start of its chunks ahead, and writes that start once. Queueing an event and copying went from 24 to 13% of its profile. It was not timed by itself.

## Figures

32 virtual cores of an AMD EPYC without IFMA, whose host withheld 4 to 24% of their time. One build with switches, whose variants ran side by side on eight cores each, at 500 chats a second of 8 to 12 s. Three valid runs each, and no answer was wrong.

| µs a chat | The load | The relay |
|---|--:|--:|
| Every stream read promptly | 3,143, 2,922, 2,961 | 2,023, 2,151, 1,923 |
| **Dozing** | 2,108, 2,175, 1,918 | 2,037, 2,194, 1,855 |
| And the relay asks the kernel about a socket once a second, not five times | | 2,039, 2,088, 1,847 |
| Dozing, and the relay's spare threads stand by | | 2,060, 2,207, 1,832 |

The load fell by 29%, and the relay's figure did not move, so dozing does not flatter it. What is left is flat: the kernel has a quarter of the readers, and cryptography over a third of the threads that make the calls.

**5,200 chats a second were not reached.** With default settings for 15 s, the one valid run served 3,206, at a p99 of 338 ms and 198 for events. The gateway refused the rest for lateness, on 8.5 of its 12 cores. The other two runs were void, and served 2,093 and 1,432 while the host withheld 15 and 24%.
In the valid run a chat cost the provider 2.9 ms and the relay 2.2. With the load that is 36 such cores for 5,200, before the backend. No idle machine with IFMA was to be had.

## The relay

**A chat.** The kernel has 60% of its profile, spread over the whole way of a small segment to the receiver on loopback. Tokio has 5%, the two ciphers and TLS 8%, and our own code about 10%. So nothing outside the kernel could give the 18% that the goal of 0.45 needs, nor halve HAProxy's cost, which makes the same writes.
The calls to `getsockopt` looked like 4% of a profile, but making a fifth as many gained under 1% by the medians of the paired runs. That would also notice a full line later, so it was dropped.

**A short call** has 41% in system calls, and no function of ours over 1%. Its floor is five TLS records and three sends, or an estimated 45 µs.
[Threads that stand by](relay-threads.md) were tried again, at 5,200 a second on 16 cores each: 181, 187 and 144 µs against 201, 211 and 190. Only the last pair was valid, and there p99 was 41.7 ms against 36.4. The wait comes first, so they stay in experiments.
