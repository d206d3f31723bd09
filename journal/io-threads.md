# Fewer threads for a light load

## The problem

Every figure so far came from gateways of two to four threads, but by default a gateway takes all its cores. On a quiet Zen 5, the same
8,000 calls a second cost more the more threads it had:

| `threads` | µs a call | Cores in I/O, and its wake-ups a second | The same in verifying |
|---:|---:|---|---|
| 2 | 133 | 0.48, 654 | 0.37, 438 |
| 8 | 159 | 0.65, 5,119 | 0.40, 1,471 |
| 16 | 194 | 0.85, 11,152 | 0.46, 2,673 |

Each of eight I/O threads was too idle to pause between polls or to sign tickets together. And a condition variable wakes its longest
sleeper, so the verifiers took turns, each with a cold cache.

## Options

| Option | Verdict |
|---|---|
| Tell operators to lower `threads` | Leaves a bad default, and no room for a peak |
| Let every thread pause when the gateway as a whole is busy | Not built. Eight threads would still wake 8,000 times a second |
| Wake the verifier that slept last | Kept. Its wake-ups fell from 2,700 to 466 and its cores from 0.50 to 0.46, but alone it moved the total by nothing that we could see |
| Choose the number of I/O threads by reads a second | Not built. A read of 64 KiB costs far more than an event, so one thread could be full at a rate that looks low |
| Choose it by the threads' CPU time | Not built. On a crowded machine a full thread gets half a core, and never looks full |
| **Narrow slowly by time spent working, and go back to all threads at the first strain** | Chosen |

A controller that also had to widen would need to be quick, and a step in the load would queue behind it. Here the strained thread itself
opens all the others, which is the old behaviour. Streams cannot move and cost little at first, so their number counts as strain too.

Two things had relied on an even spread. A crowded gateway closed the longest idle connection of one thread, and now closes that of all.
And a thread closed its old backend connections only when it needed one, which a resting thread never does.

## Results

Old and new in turn, with 16 threads unless stated. No call failed and no answer was wrong. Zen 5, on 16 cores beside other work:

| Load | Before: µs a call, and p99 in ms | After |
|---|---|---|
| Kept, 8,000 a second | 213, 197 at 15 | 161, 165 at 16 and 21 |
| New TLS, 4,000 a second | 359, 383 at 15 | 351, 290 at 17 to 18 |
| Chat, 1,300 a second | 1,777 at 17 | 1,410 at 18 |
| From idle to 30,000 a second at once, 8 threads | 136, 127, 123 at 16 to 19 | 133, 126, 126 at 17 to 19 |

Zen 3, which has no IFMA, on 32 idle vCPUs:

| Load | Before | After |
|---|---|---|
| Kept, 6,000 a second | 754, 919, 821 at 21 to 22 | 799, 724, 695 at 21 to 22 |
| Kept, 12,000 a second | 729, 761, 680 at 22 | 710, 702, 612 at 23 |
| New TLS, 3,000 a second | 1,071, 1,281, 1,207 at 21 to 23 | 1,169, 1,154, 1,079 at 22 |
| Kept, highest rate | 630, 766, 723 µs at 13,400 to 15,300 a second | 760, 713, 714 at 13,300 to 14,000 |
| 10% false proofs, 2,000 a second | 1,743, 1,853, 1,623 at 24 to 25 | 1,433, 1,449, 1,345 at 26 |
| The same, highest honest rate | 1,461, 1,851, 2,221 a second | **1,022, 943, 1,045** |

The price is that a busy thread's pauses now begin at a lower load, which adds up to 2.5 ms to the median wait and about 1 ms to p99. A flood on Zen 3
sits right at the limit of 25 ms, so that millisecond halves the rate that its search finds, though each call is a fifth cheaper. We took the cheaper calls.

## The wrong guess

We began this because a call cost 700 µs on Zen 3, where a proof in a batch costs 250, and blamed the idle threads. They were under a tenth of it.
At 12,000 calls a second verifying takes 420 to 490 µs a call, and I/O 180 to 210. By the batching rule only about 12 proofs fit in 7.5 ms there, at some 310 µs
each on an otherwise idle machine. We put the rest down to virtual cores that share real ones, and did not confirm that. Larger batches could save a fifth
of the verifying, but p99 is already 23 ms.
