# What a chat costs

## A load that can offer it

The load had a socket for each stream, which stopped it near 1,800 chats a second. It took 3,400 µs a chat and its backend 2,400, more than the product.

| Change | Why |
|---|---|
| Calls share connections, and can pass the relay by | 52,000 streams need a few sockets |
| The backend speaks HTTP/2 through `mux`, with a runtime for each thread | An event was a task's wake-up, a frame's queue and a shared timer. The `h2` crate still judges `mux` in its own tests |
| An event that is like the last is checked by its bytes | Parsing each as JSON was most of the checking |

A prototype had a second backend with a wheel and a template, for chat alone. One backend for all tests was worth more than what that would have saved.

## The gateway

At thousands of chats a second the profile is flat, and nearly every line of it waits for memory. A piece touches about 50 cache lines in a dozen chains, and none has been touched for 48 ms.

| Change | What it takes away |
|---|---|
| The clock fetches the next streams' memory ahead, from addresses that it noted earlier. A connection does the same for the frames of one read | The chains |
| A steady stream keeps a buffer of 1 KiB | An allocation for each event, and a copy for every second one |
| A busy link keeps its queue between writes | Copying all that it sends, as the queue grew |
| Padding is written and read nine bytes at a time | A call of `memmove` for each byte |
| A prompt's plain text is weighed by the block | 3% of the I/O threads' time |
| ML-KEM keeps its matrix, by libcrux | 2, 5 and 18 µs of 53 to 71 for each request, in three noisy runs in turn |

libcrux now erases its keys, which was [the reason against it](rounds.md#left). The test of erasure looks for a part of that key too.

## Figures

All are single runs on 32 idle virtual cores of Zen 3, with Groth16. No idle machine with IFMA could be had. [Another page](figures-of-groth16.md#chat-against-031-and-past-capacity) has those against 0.3.1:
a chat costs the provider 0.80 of what it did, where the aim was 0.5 with IFMA, and a short call 1.05. Three runs in turn at 6,000 short calls a second gave 1,043 µs against 1,045, so most or all of [the 18%](cost-of-ending-losses.md) is gone, or was the machine's.

| With the cheap load, past the relay, eight threads | Before these changes and [admission](admitting-streams.md) | After, but for ML-KEM |
|---|--:|--:|
| 2,200 chats a second: the gateway's µs | 3,252, and it collapsed | 2,962 |
| 5,200 short calls a second | 1,286 | 1,246 |

The load was short of lanes in both runs of chat, and a profiler was attached. **The changes were not timed one by one**, apart from ML-KEM, since each pair of release builds takes five minutes of the one idle machine.

What is left, in µs of a chat at 2,200 a second, against a floor of about 500 for the whole provider with IFMA:

| Part | µs | Next |
|---|--:|---|
| Verifying and signing, without IFMA | 1,090 | The scheme's own work |
| AES, for the seal and TLS | 260 | Over a third waits for the seal's key, which the library hides from a prefetch. Expanding it anew for each piece may be cheaper |
| Copies | 140 | A request is copied about nine times, and a piece five |
| Frames from the backend, with their prefetch | 80 | |
| The row's tail | 80 | |
| The clock's prefetch | 75 | It still waits, for the pages if not for the lines |
| Waking other processes on loopback | 95 | |
| Nothing else is over 45 | 1,100 in all | Fewer pieces, which means later events |

## One parser of events

A row's tail had its own search for the end of an event, and now uses the meter's. [Two readers stay apart](layout.md#event-streams), since they may not hold an event until it is whole.
