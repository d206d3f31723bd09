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

The door now counts relays' links and [kept answers](rows.md#rows-that-went-early) too. Requests that wait for memory hold some, so only 128 may wait, and one that has to give way gets a 503 and no reset.
With that, a gateway that was short of memory for a minute refused 74,000 calls at its door and closed none.

Rows did not fit either. At that rate 208,000 of them would stay for their half minute, which is more than their memory with no tail at all, so no answer could have been resumed. Answers that have left whole now
go early before a running chat loses its newest events.

## A narrow line

TCP fills a deep queue before any write is slow, so the sign for a link came too late. A ping's round trip would see that queue, but also every stall of the relay and of the gateway's own thread.
The kernel's round trip sees only the network. It includes a peer's delayed acknowledgement, so it counts only while over two full segments are on their way. Its floor is the least of 10 to 20 s, since routes change.

Each row is one run on an idle Zen 3, over a shaped line with room for two thirds. The first had another rate and shaper.

| | Line used | p99 of first bytes; of events, ms |
|---|--:|--:|
| Slow writes alone | 95% | 104; 289 |
| And the round trip | 95% | 39; 86 |
| And a limit that rises warily until it has passed the last that was too high | 96% | 27; 57 |

The second row swung every 12 s, which the model had not shown. Its streams had sent from their first moment. With a quarter second of silence first, its longest waits were 26 to 38 ms at p99, and 13 with the wary rule.
Being wary only near the last limit failed after a line had narrowed, and being wary only near the halfway guess failed after a rush.

## When a node fails

[The manual](figures-of-0.4.0.md#when-a-node-fails) has the runs. No answer was lost but those of a lost gateway. The first set of runs had a p99 of 10 s before any fault: the lab's backend had one thread for six gateways.

| Still missed | Likely cause | Next |
|---|---|---|
| After a relay is killed, new calls take 1 to 3 s at p99 for as long as its streams last | A quarter of all streams resume. They leave the table of steady streams, and most come by a second gateway, so the door refuses new calls | Pump resumed streams from the table, and send a resume to its own gateway |
| After a gateway is killed, p99 is 153 ms | The other four are then at their capacity | |
| A relay does not move calls from a full gateway to a spare | It cannot see a sealed refusal. By reading, not by a run | |
