# The gateway knows whose fault a break was

## The problem

Testers wrote ten scripts in which a gateway lost an answer, charged for its own failure, or outgrew its memory. One needed no fault at all: on a slow line, 28 of 300 images were thrown away and charged.

[`Finality`](finality.md) was sound, and was fed the wrong events. A closed row meant "the caller has stopped". But a drain, an eviction for memory and a spill that could not write all ended in the same state.
So did a caller's time limit beside a backend whose machine had died.

## What was built

Each closing now has a `Cause`, and `cause.rs` has the one table of what it costs. It has no clock or socket.

| Cause | A reply that a meter counts | One at one price | That, once it is *late* |
|---|---|---|---|
| The caller's stop, hang-up with no token, or absence | The work done | The price | The price |
| The backend's break or death | What has passed | The base fee | The share that was sent |
| The gateway's memory, disk or stop | What has passed | The share that was sent | The same |

The third row is meant to be rare: [short memory sends an answer to the disk](answers-on-disk.md). `Finality`'s model has a stop for each cause, and a planted mistake that takes them all for the caller's.

## Why the gateway's failure is not free

A caller can bring it about, by filling the disk with answers that he does not read. If it cost the base fee, he could take all but the end of any file for that.

The share is not always fair either. A whole reply may have its text first and megabytes of log probabilities behind, so a tenth of its bytes can be all of its worth.
So a whole reply that has begun to leave is **never** given up for memory. With no disk it keeps its memory, and later replies wait. Only a failed read of the gateway's own file can cut it.

If the length is unknown, the share is `sent / (sent + 128 MiB)`. Had the gateway been able to spill, the reply would either have ended within 128 MiB more, or its caller would have owed it all. So that is the least that is surely due.
It is less than a cheat gets of a short file. But he must first keep the whole spill full, with calls that he pays for.

A caller with no token is treated as before. It has no spill, and if it stops reading while others wait for memory, it has hung up. Otherwise a gateway's failure would be his to cause without any disk.

## A reply that is late

A reply at one price was settled in full after an hour, and a break after that lost its rest. [An earlier trial](last-losses.md#a-long-reply-that-is-charged-before-its-end) had charged the share, but lacked a rule for a gateway that stops, and had no answer for feeds.
It is now in the product for replies of known length that have a resume token.

| After the hour | Before | Now |
|---|---|---|
| The backend breaks off half way | The price | Half of it |
| The gateway is stopped half way | The price | Half of it. The call is cut 20 s before the drain ends, which would refund it |
| The gateway is killed | The price | Nothing |
| A day has passed, or an eighth of the lifetime of credit, or the refund key is rotated | | The price is settled, and the reply goes on |

The first plan settled the share at that last deadline too. The reply must then be cut, or its rest would be free. That would break a download with no fault at all, so it pays its price and goes on.

The deadlines are tested on a paused clock, and a late break on real sockets, by a caller that has outlasted its spill. No test runs for an hour.

**What is left.** An event stream, a reply of unknown length, and one whose ticket went first are still settled early. A feed that has been served and a job that has lost its result are the same bytes.
A caller can also trickle a download for a day in the hope of a crash, where he had an hour.

## What it costs

- A killed wallet's download stays open for ten minutes, where it was settled after 30 s. A wallet that still has its token stops it sooner.
- A stop of a reply at one price waits for one acknowledgement from the backend's machine before it is settled, and for 20 s if that is dead.
- A call that goes well takes no further step.
