# What a resumed stream costs

## The problem

With gateways three quarters full, killing one of four relays gave new calls a p99 of 2.7 s, for as long as its streams lasted. The goal is 100 ms.

The cause comes from reading the code. No usable profile was had. A steady stream's piece wakes no task, and a resumed one's did all this:

| Before | Now |
|---|---|
| Woke the call's task, which had no outlet to lend to the [table](table-of-streams.md) | A pump can write to the row alone |
| Woke the row's reader, which decoded the tail's last block from its start, and woke the call again | A reader that has caught up leaves a *tap*, and the piece goes to the link as it is |
| Woke the task of the request that had resumed | That lends its outlet to the link, which seals the piece and queues it |
| Sent an acknowledgement back | One goes for each 32 KiB |

Each task gives up its step only while it holds no piece, so none can overtake another. The messages between gateways are the same.

**A wrong guess.** [The first account](admitting-streams.md#when-a-node-fails) said that most resumes come by a second gateway. A wallet's first try names its spend's sector, so within one region it reaches the call's own gateway. It crosses only by a relay of another region.

| Rejected | Why |
|---|---|
| The wallet names the gateway to the relay | That would mark a request as a resume |
| A resume at the call's own gateway hands its outlet to the pump | It would be a second path, and no help to those that cross |
| Spread resumes over more than a second | Every cut answer would stand still for longer |

## Figures

Single runs of 2,400 chats a second of 8 to 12 s, through four relays and five gateways of one thread, on 32 virtual cores of an AMD EPYC. **The host held cores back, and the lab called every run void for its own lag.** No answer or ticket was wrong.

| Fault | p99 before it, ms | Each second's p99 from it on | From 3 s on | Failed |
|---|--:|---|--:|---|
| A relay is killed. Gateways are drawn at random, so four in five resumes cross | 43 | 231, 610, 91, 86, 98, 86, 116, 606, 70, 65 | 106 | None, and 5,869 resumed |
| A gateway is killed | 46 | 8,388, 133, 90, 84, 78, 129, 87, 1,277, 655, 638 | 688 | Only answers of that gateway were cut |

Both miss the goal. The first is the harder case of what took 2.7 s, but that figure is from an earlier run on another machine.

**The change's gain by itself is not known.** The pair of runs for it, with the short cuts on and off, fell in a round in which the cores waited 1,516 s for the host. Both had a p99 of over 30 s before any fault, and cut 866 and 1,530 answers.
Their callers offered calls again 760,000 and 1,334,000 times. Whether such a storm ends by itself once the cores are back has not been tried.

## What is left

A resumed stream counts as an open call at both of its ends, even when they are one gateway. By reading, a limit that is set during the burst of resumes then refuses more than it needs to.

## Jitter is no queue

Between busy virtual machines a link's round trip was 5 to 9 ms, against a least of 1.3, with no cap on its bandwidth. [The sign for a narrow line](admitting-streams.md#a-narrow-line) took 4 ms more for a queue, and a gateway that was 22% idle refused about 4% of its chat for that.
It now takes 12 ms, which is what gathering leaves of an event's 60. The shaped line was not run again, and its events should be up to 8 ms later than the 57 measured.
