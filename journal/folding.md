# Folding a stream's events

## The problem

A gateway's share of the target is 5,200 chats a second, which is 52,000 open streams and 1.6 million events. With IFMA a chat cost about 1,400 µs, of which 950 were on the I/O threads.
Of each 1,000 there, the kernel had 164, HTTP/2 141, AES 128, metering 113, Tokio 75, the clock 65, copies 57, the tail 56 and allocation 47. The goal was half of the whole.

| Floors, measured | |
|---|--:|
| A small TCP write among 15,000 sockets | 8 to 11 µs |
| AES-GCM of 640 bytes; a cache miss | 0.14; 0.19 µs |
| An ideal table of 52,000 streams, with no sockets | 82 µs a chat |
| So, by a guess, a chat's I/O with its request | 380 µs |

Rough patches had tried longer gathering, [differences](differences.md), and a template for OpenAI's chunks. With those for proofs they came to 0.72. Three other things had failed:
one rule of queue delay for both gathering and admission served 1,200 a second at a p99 of 51 ms, against 1,520 at 34. QUIC took twice TCP's time for a piece, and io_uring saved nothing.

## Gathering for 96 ms

From 1,000 open streams on, events wait twice as long. In the patches that took a third off the relay, and 40% off the packets. But a stream's end and spoken answers had waited like any event, which nobody had meant.
A backend's HTTP/2 connection now tells the clock of an end at once, and the meter says when an answer has sound.

## One match for each event

Each event was searched by the tagger of ids, the spoiler of comments, the meter four times, the mask and the tail, and would now have been by the seal too.

| Design | |
|---|---|
| A template for each API, with its own fast meter | The patch, for chat alone. Each rule of the meter and the tagger would exist twice |
| A slab of rows that holds all of a stream | The row of kept bytes outlives its call and is shared with other threads, and hanging up, eviction and settling would need second paths |
| **Remember what the long way did to one event** | Chosen |

When an event has taken the long way, its form as it came is set beside its form as it left. If the values are the same, the next event of that form will fare alike, whatever was tagged or cut.
The meter says which value is the text, which must stay empty, and how many events fit under the cap. The backend's connection then offers each frame to the stream's booking, which keeps about 20 bytes of it.
At the tick that code is counted, copied to the tail and sealed as it is. Anything else unfolds it, and takes the long way. No API is named, so Anthropic's and the responses API's streams fold as chat does.

vLLM and SGLang put counts behind each token, which the first version could not fold. It does so where the output and the total rise together.
Not folded are log probabilities, several choices, llama.cpp's timings, a text that stands twice in its event, and callers in HTTP/1.1.
A property test holds a folding meter against one that reads everything, after each piece. So did a replay of 40 streams that vendors had really sent.

One stream of 312 events in 104 pieces, through the tagger, the meter, the tail and the seal, with no sockets and a warm cache. The best of 400, on a shared Zen 5:

| µs | The long way, as plain events | Folded, as differences |
|---|--:|--:|
| Chat | 190 | 80 |
| Chat with vLLM's counts | 704 | 107 |
| Anthropic | 194 | 85 |
| The responses API | 690 | 88 |

## Backends in HTTP/1.1

Each stream has a socket there, and the kernel reported each event although it was read only at the tick. Nor could the last one be told from the others.
A crowded gateway now asks for `Connection: close`, and raises the socket's `SO_RCVLOWAT`, so only the close wakes it. The tick fetches the rest. A new connection costs no more than the `Expect` of a kept one.
What is left is one `recv` for each piece, about 5 µs with the acknowledgement that it sends. A backend with TLS stays as it was, and gathers for 48 ms.

## Smaller things

| Change | What the profile had |
|---|---|
| A seal's key is expanded for each chunk | Waiting for its tables was about 5% of the I/O threads. AES in all fell from 8.2 to 5.2% |
| A read's streams are looked up sixteen at a time | The miss on each one's entry was 3.4% |
| A new call no longer scans its backend connection's streams | 0.8% at 8,000 streams, and it grew with them |
| A parked answer is wiped by the block | `zeroize` took 270 µs of each chat that is parked, as all are behind nginx |
| A stream's task no longer has room for its request and its head | 6.1 kB, of which a quarter was values that had been moved |

## Where it stands

`paced.toml` through four relays, with one gateway, on 32 idle virtual cores without IFMA. Both sides had today's lab, and ran in turn. "Now" also has that day's work on proofs and on the relay. No answer was wrong.
**The changes above were not timed one by one in whole runs,** since the only machine for that was full of other work. Their shares come from profiles there.

| 1,200 chats a second, a socket for each: three valid runs | 1e89b94a | Now | Ratio of the medians | Goal |
|---|---|---|--:|--:|
| The provider's µs | 4,423, 5,075, 4,465 | 3,493, 3,124, 2,401 | 0.70 | 0.5 |
| The relay's µs | 3,726, 4,431, 3,793 | 2,321, 2,389, 1,945 | 0.61 | 0.45 |
| p99 of first bytes; of events; of the ticket after the last event, ms | 32; 54; 74 | 29; 103; 32 | | |

| Single runs | Served a second | The gateway's µs | p99 of first bytes; of events, ms | Its most memory, MiB |
|---|--:|--:|---|--:|
| 3,000, with 32 on a connection: 1e89b94a, **void** | 2,818 | 3,760 | 639; 276 | 1,717 |
| The same now | 2,991 | 2,427 | 35; 103 | 1,808 |
| 5,200 likewise, **void:** the machine was full | 4,437 | 2,566 | 3,244; 1,376 | 2,387 |
| 800, with a backend in HTTP/2 | 811 | 3,046 | 29; 103 | 659 |
| The same in HTTP/1.1 | 791 | 4,376 | 88; 99 | 694 |

So three goals are missed.

- **Half the cost.** With IFMA, on a crowded machine, events are now about 45% of the I/O threads, and nearly all of that waits for memory. The rest is each call's own: its 35 kB are copied, hashed and parsed, and its seal opened.
  No function there is over 4%. Next would be a hash in place of the form, so that an event touches two lines and not nine, and one lock of a link for all of a tick's pieces.
- **HTTP/1.1 at 1.25.** It is 1.44, where it was 1.8 by the I/O threads' time alone. The `recv` of each piece is the floor. Its first bytes are as late as they were with kept connections, which is not traced.
- **52,000 streams in 1 GiB.** An open stream took 17 kB before its task shrank, of which 5 were its tail, and 52,000 of those are 0.85 GiB. But three finished rows are kept for each, and OpenAI's random padding does not pack.
  Rows also stay while the budget has room, and the default budget is now larger. I guessed that dropping a row that is known to have arrived would meet the goal. [It would not](stowing.md).

My first profiles misled me twice. A build without LTO does not inline `memchr`, and showed it at three times its cost. And a load that passes the relay by returns no waybills, so every answer was parked.
