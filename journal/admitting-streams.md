# Admitting streams

## The problem

Nothing refused chat in time. On 32 idle cores of Zen 3, a gateway of eight threads that was offered 2,200 chats a second took nearly all of them. First bytes were then 3 s late
at the median and 16 s at p99, events 6 s, and 1,352 calls lost their connection. It used 6.7 cores, so it was not even out of time.

The profile of that run shows why it could not come back. Three things grew with the backlog:

| What | Why |
|---|---|
| Every write woke every stream that waited for its link | Ten thousand tasks ran so that 500 could send. They are now woken a queueful at a time |
| Every pong woke every stream of its link | A thread that is behind pings before each claim. Now only those who asked are woken |
| A link's queue held 256 KiB, and one tick of the clock brings twice that | Each stream that found it full left the table for its task, which is many times dearer. The queue now grows by 128 bytes for each stream |

With those three and what follows, the same load had a p99 of 43 ms, and no call failed.

## Options for streams

A stream's cost comes over ten seconds, long after the decision to take it.

| Option | Verdict |
|---|---|
| Refuse while streams are late | A prototype swung, and refused 48% where 30% would do |
| A limit on open calls, as a setting | It depends on the processor, the line and the pace of the model |
| A limit on the threads' share of time | A flood of unpaid work fills a thread that is still prompt, and it says nothing of the line |
| The round trip of a ping, as the sign for a link | It also sees a queue in the network. But it sees the relay's stalls and every large upload too. Not built |
| **A limit on open calls that lateness moves** | Chosen, once for the gateway and once for each connection |

The rule was tuned on a model: streams of 2 to 30 s share a line, and what does not fit waits. It is now the rule's test.

| Rule, at 1.4 to 5 times the capacity | Streams open, of what fits | Longest wait |
|---|---|---|
| Down by up to all of the calls that ended in a period, and up ever faster from the first prompt one | 96% | 13 ms, with a wave every 3 s |
| **Up by a fortieth of them for 4 s, and only then faster** | 94 to 103% | 13 to 19 ms, every 7 s |

When the line loses 30% at once, events are up to 0.9 s late for 8 s, though every new call is refused. Running streams are never cut, and they end only so fast.
The limit then stood at 62% of what fits, since streams stay late until their backlog has gone. A backlog takes as long to clear as it took to grow, so the limit now returns to halfway.

**Wrong guesses.**

- I judged the rule by the calls let in each second, and none of five variants was steady. A change of 5% in the open streams within a second is half of that second's calls. Only the streams matter.
- The limit went after 2 s without a refusal. That is just what happens while a gateway refills, and the next overshoot was twice as long.
- Steps were shares of the calls that had ended. After a rush from nothing none ends for seconds, and a real gateway stayed at a third of its capacity. A step now has a floor.
- Waking blocked streams in the order of their last try made uploads leave side by side. None became whole, and a server that was short of memory waited for good. A stream now keeps its place.

## Queues before the claim

A queue of seals or proofs used to refuse at 250 to 500 ms, so under overload every call that was served had waited that long. A queue is now patient until it has stood for 0.4 s with 256 calls,
which no burst or stall of the tests does. From then on it is held to 16 ms, until under one call in 32 is shed.

Three in four late seals were opened only to be refused inside. That costs about half of serving a short call, so at twice its capacity a thread would serve next to nothing. They are now dropped unopened, with a plain 503.
A wallet takes that for silence and offers its spend again, which is safe and slower. The limit on streams still refuses inside the seal, unless it is refusing over two calls in three.
So does the queue of proofs, up to one in four: with a quarter of a core, 16% of the claims had taken over a second, behind the I/O threads' refusals.

## Rounds under strain

A late claim shrank the rounds, down to 3 ms, and smaller batches made the next claim later. A claim that is later than any round could make up for now moves them toward 8 ms.
A prototype with fixed rounds of 8 ms had taken a short call without IFMA from 1,543 µs to 1,067 on a busy machine. This rule's own gain was not measured.

## Memory

A stream was counted as 18 KiB and took nearly 17, so 52,000 of them kept the budget searching for room. Its task carried the state of phases that it had left, 10.9 kB in all. It now counts as 13.

The first run at 5,200 a second then collapsed in a new way. A request of 130 kB grew its buffer eightfold and was counted as a megabyte. With the streams that filled the budget, long requests waited for
memory while each held a window, and 36,759 calls that had not paid yet were closed to make room. Short buffers now double, and streams leave an eighth of the budget to requests.

That was not enough: over two minutes it served 1,695 a second and closed 416,434. From the code I blamed the window of 256 KiB that any request counts as if it takes two reads. With that counted as what had arrived,
it served 2,385 and closed as many. Only then did I read the budget's own figures, and 390 MB were still held with no call left. **The load had opened some 500 connections,** one for each call that came during a
handshake, and each counts as a relay's link. With that mended too, it served 4,896 a second for two minutes and closed none. What the two changes to counting gain by themselves is not known.
A gateway whose budget is full for any cause still closes new requests in place of refusing them at the door.

Rows did not fit either. At that rate 208,000 of them would stay for their half minute, which is more than their memory with no tail at all, so no answer could have been resumed. Answers that have left whole now
go early before a running chat loses its newest events.

## What is still missed

| Case, on idle Zen 3 | Result | Next |
|---|---|---|
| A line with room for two thirds | 95% of it was used and no call was cut, but p99 was 104 ms for first bytes and 289 for events | The shaper's queue was deep, and Reno fills it before a write is slow. The ping that was not built would see that |
| 3,600 chats a second at three threads | 1,030 were served, at 35 and 62 ms. What fits was not searched for | Refusals take a share of the threads |
| `sealed-overload-collapses` | p99 was 1.9, 2.2, 4.7 and 8.2 s in four runs, against its 5. Two runs on a busy machine, before the last change, had 4.3 and 4.6 | It stays a known issue. With a quarter of a core the I/O threads never rest, and starve the verifier and the store's client. The relay could send less after a plain 503 |
