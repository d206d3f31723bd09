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

## One parser of events

A row's tail had its own search for the end of an event, and now uses the meter's. [Two readers stay apart](layout.md#event-streams), since they may not hold an event until it is whole.
