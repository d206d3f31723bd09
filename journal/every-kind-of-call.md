# Every other kind of call, timed

## The problem

Only chats and short calls had been timed. `tests/call-kinds` now sends each other kind, small and large, through `wallet serve` and a relay, and the same call straight to the backend. It checks every answer.

These are medians in ms, of five calls nearby and of two at a round trip of 70 ms. The machine was a Zen 5 with IFMA and **crowded with other work,** so small calls look about twice as slow as they are.
Distance is a proxy that holds bytes back. It has no slow start, so it flatters large direct calls, and shows only the limits of our own windows. The direct times include Python's parsing.

| Before any change | Direct | Paid | CPU of wallet; relay; two gateways | Direct at 70 ms | Paid at 70 ms |
|---|--:|--:|---|--:|--:|
| Download, 1 KiB | 2 | 22 | 14; 4; 15 | 75 | 93 |
| 1 MiB | 3 | 33 | 22; 8; 19 | 76 | 181 |
| 100 MiB | 273 | 974 | 798; 271; 383 | 644 | **10,006** |
| Upload, 1 KiB | 2 | 22 | 14; 5; 14 | 73 | 94 |
| 1 MiB | 3 | 32 | 24; 9; 20 | 80 | **749** |
| 24 MiB | 45 | 330 | 204; 55; 138 | 173 | **9,231** |
| Embeddings, one | 2 | 17 | 13; 5; 14 | 73 | 89 |
| 512, in 9 MiB | 12 | 138 | 73; 29; 85 | 107 | 981 |
| JSON-RPC batch of 1 | 3 | 17 | 14; 5; 14 | 73 | 96 |
| Of 100 | 4 | 24 | 15; 4; 14 | 74 | 92 |
| Of 1,000 | 26 | 71 | 33; 6; 25 | 108 | 162 |
| Of 100, in 10 MiB | 67 | 198 | 118; 41; 75 | 168 | 1,051 |
| MCP tool, 1 KiB | 2 | 18 | 14; 5; 15 | 78 | 95 |
| 8 MiB | 50 | 192 | 96; 34; 90 | 145 | 858 |
| The same as events, 1 KiB | 3 | 24 | 14; 5; 14 | 73 | 91 |
| 8 MiB | 54 | 150 | 98; 28; 55 | 153 | 874 |
| A call on a socket, 1 KiB | 1 | 20 | 12; 4; 13 | 77 | 91 |
| 8 MiB | 51 | 153 | 107; 29; 47 | 130 | 920 |
| Subscribing, and one event | 4 | 43 | 30; 6; 22 | 220 | 183 |
| And 10,000 of 1 KiB | 459 | 493 | 721; 80; 240 | 729 | 1,640 |
| A Realtime message and its answer | 1 | 4 | 4; 4; 9 | 72 | 78 |
| 8 MiB of audio, in messages of 64 KiB | 84 | **6,733** | 372; 249; 462 | 142 | **12,847** |

The CPU includes 200 ms of idling for each call, which is 4 ms at the relay and 8 at the gateways.

## What was mended

I first timed only nearby, and would have missed the gap that most users meet: an image in a prompt took ten round trips.

| Change, each by itself | Before | After |
|---|--:|--:|
| A relay widens a long upload's window: 1 MiB at 70 ms | 749 | 260 |
| 24 MiB | 9,231 | 905 |
| [No pause after a full piece](bugs/long-messages-pause-on-sockets.md) of a session: 8 MiB nearby | 6,733 | 457 |
| The same at 70 ms | 12,847 | 13,057 |

A window of 4 MiB from the start would let each of a stranger's 256 streams push that much at a relay. So it grows only with what a gateway has taken, to four times that.
It is also no more than came in half a second, so on a slow line other calls wait behind an upload no longer than before. A request of up to 256 KiB is untouched.

## What is left

- **Downloads get 1 MiB a round trip,** which is the wallet's window: about 10 MB a second at 70 ms. A wider one is also more that a paused app holds, and that a tail must keep. Between relay and gateway the windows are 128 KiB down and 256 up, which was not timed at a distance.
- **A session sends 48 KiB a round trip,** ten times the rate of live audio at 70 ms. Its pieces may reach different gateways, so several at once would need the session to keep early ones.
- **A large body costs the wallet 8 ms a MiB** here. In its profile no function had over an eighth, and half was the kernel, mostly waking threads.
