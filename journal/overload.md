# A lost node, a dead gateway, and too much load

Three aims, each with a command in [the lab's manual](../crates/lab/README.md#bench). All were met. Going further than they ask
found that a gateway shed no load when relaying was its slowest stage, and that is fixed.

Figures are from a quiet 32-core AMD EPYC virtual machine without AVX-512 IFMA, on loopback, with one gateway thread
unless stated. Up to four benches ran side by side on separate cores, so absolute rates are low. *Peak* is the highest
rate with p99 under 25 ms, searched afresh for each run: 1,230 to 1,500 calls a second. No run had a wrong answer.

## One store node lost at 70% of peak

The aim is no refusal, and p99 within twice its usual value. Each of the three nodes was lost in turn. A longer window
would hide the fault, so p99 is also taken over the one second around it.

| Node | p99 before, ms | In that second | From then on | Failed |
|---|---|---|---|---|
| Killed | 22.5, 22.5, 21.0 | 19.2, 17.2, 23.0 | 21.5, 17.4, 21.9 | 0 |
| Frozen | 20.2, 19.1, 20.6 | 27.6, 19.7, 31.5 | 23.2, 18.8, 21.2 | 0 |
| Frozen, after the change below (always the first node) | 20.1, 18.4, 18.6 | 25.6, 27.9, 32.0 | 20.5, 22.8, 22.1 | 0 |

Between regions the margin is gone for an instant. In [the comparison with Raft](store-raft-or-leaderless.md), claims
under way at a silent cut took up to 168 ms, and p99 over the next four seconds was 119 to 122 ms. Twice the usual 49,
plus 34 for the longer way, allows 132.

## Orphans

One of two gateways was killed with 167 to 215 accepted calls running. The last ticket came 6.39, 6.42 and 6.42 s after
its connection broke, against an aim of 10 s. Nearly all of that is the 6 s lease.

## Twice the peak

At twice the peak everything was served: 199%, 202% and 202% of it, with p99 at 46, 73 and 93 ms. That says little about
overload. Peak is set by latency, and longer queues make fuller and cheaper batches, so the verifier saturates only at
about 3,000 calls a second.

At 16,000 a second, over ten times the peak, 3,165 were served and refusals took 21 ms at p99. Two more runs served
1,723 and 3,026, but are void because the load fell behind its schedule. Calls that are served then wait about 350 ms,
the length of the queue of proofs. That was left as it is.

## When the I/O thread is the slowest stage

Only the queue of proofs refused anything. With streams (`streams.toml`) the I/O thread saturates first, that queue
stays empty, and every call is accepted and late.

Now a new spend goes once to the back of its thread's queue, if the thread has not rested for 256 reads. If the thread
has worked for over 25 ms by the time it returns, the spend gets a 503. The time is the thread's CPU time, or a stalled
machine would refuse calls that it has room for. Refusing whenever the thread has not rested lately was rejected
unbuilt: a thread that is full but prompt would serve nobody. Tokio also gave wake-ups from other threads, which are
verdicts and claims, one turn in 31. They now get every second turn. The two changes were not measured apart.

Two gateway threads, 3,000 streams a second offered, old and new in turn:

| | Before | After |
|---|---|---|
| Added wait, p50 | 4.5, 5.3, 5.1 s | 92, 89, 89 ms |
| p99 | 6.1, 7.4, 6.2 s | 113, 114, 111 ms |
| Connections lost | 1,384, 1,200, 867 | 0 |
| Refusals, p99 | 61 to 71 ms, perhaps only at the limit on connections | 71 to 75 ms |
| Served, of each second's arrivals | 1,434, 1,590, 1,837 | 881, 1,157, 1,057 |

The old count includes calls that were served seconds after the four-second load had ended, so it is no rate that could
last. The peak for streams was 393 a second, and twice that was served in full. Two more searches ran out of time.

One doubt remains. With whole replies at 12,000 a second, the old gateway served 6,401 to 6,854 and the new 4,544 to
6,053. The new runs had two other benches beside them and the old had none, and the unchanged store also cost up to 39% more in
them, so I suspect the neighbours. Run at the same moment on a busy machine, old and new served 2,775 and 2,647, 2,292
and 2,418, and 3,108 and 2,382. That does not settle it.

Nothing here was measured on a quiet machine with IFMA. On a busy one, before the change, one run at 20,000 a second
served nothing for four seconds while refusing quickly. Its cause was not found. A stalled disk would do that.
