# Steady streams in a table, and counting what they hold

## The problem

A profile put a piece of a stream at under 1 µs of work, and at about 12 µs of the gateway's time. The rest was waking a cold task of 12 kB, through four fresh buffers. [Rows](rows.md) were about to add to that.

A slow link also made the gateway evict paid calls. Each stream that found its link's queue full was counted as its backend's whole window, 256 KiB. With a link at 70% of what 450 chats a second need, the gateway counted 1,038 MiB, used 333, and evicted 1,254 calls.

## The table

The clock that [gathers events](multiplexing.md) already knew which streams were due at each tick, and woke their tasks. A task now lends it the backend's reply, the meter, the seal and a way to write. The clock runs them in a row, with one set of buffers.
The end, a hang-up, a resume, a shut window or a long event gives them back, so settling has one path. Callers in HTTP/1.1 stay with their tasks.

All builds ran side by side on the same eight virtual cores of a Xeon with IFMA, each with a gateway of two threads, for 20 s. Other work kept the machine full, so waits mean nothing, and the lab called the chat runs void for its own lag of 25 to 34 ms. No call failed. Each is one run.

| The gateway's µs a call | `paced.toml`, 150 a second | `sealed.toml`, 1,200 a second |
|---|--:|--:|
| 0.3.1 | 2,523 | 514 |
| Named phases and true counts, with no token and no table | 2,550 | 516 |
| With rows | 2,755 | 513 |
| With rows and the table | 2,372 | The same code |

So rows cost a chat 205 µs, and the table saves 383. Two other runs were overloaded and refused calls. At 100 a second, with a load average of 220, the four gave 2,143, 1,977, 2,358 and 2,107. At 300 a second the first and last gave 2,326 and 2,160, and 0.3.1 also broke 40 calls that it had taken, against none.

A rough prototype had saved 41% at 450 a second. It also had the backend's connection append each event straight to the buffer of its tick, took a link's lock once for many streams, and prefetched rows with unsafe code. It counted none of that memory and moved no deadline. Those steps are still to be had.

## Counting

| A blocked stream counts | |
|---|---|
| Its whole window | The bug |
| What has come, looked at on a timer | A fast backend fills its window between two looks |
| **What has come, and its task is woken when that buffer grows** | Chosen. A buffer doubles, so that is about ten wakes at most |

A plain reply had counted 320 KiB and its first part for as long as it ran. It now counts what it holds too.

## Who gives way

A large paid call used to give way once it lagged 2 s behind a megabyte a second, or had held its memory for 10 s. That cut slow readers, and calls that only waited for their backends.
Now each wait for a caller is marked, and only a caller that takes nothing counts. A stream whose link is moving is not blamed for its place in the queue.

- **One time for all did not do.** A reader of 10 kB/s shows through a relay only every 13 s. But the flood of 40 unread replies of 78 MiB needs each gone in 2 s, or an honest caller's 20 s run out. So the time falls with the size.
- **A stalled caller with a row loses only its connection,** and the rest of its answer goes to the tail if it fits.
- **With no evictions, paid calls can wait for each other for good,** as [piped uploads](bugs/piped-uploads-starve-each-other.md) would. One at a time may then overdraw, to 11/16 of `memory`.

It costs this: whoever pays for large replies and reads them slowly can keep other large calls waiting, and those that are refused go to another gateway. Past 11/16 such readers are cut after all, since the process would otherwise die with every call in it.
