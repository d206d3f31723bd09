# One budget for each call

The feedback from late claims has since given way to [a formula](cheaper-proofs.md#batches-sized-by-the-rate).

## The problem

A sealed short call cost 0.71 to 0.81 of what 0.2.0's did on new TLS, where the aim was 0.55. Verifying was no longer the largest part. At 5,000 calls
a second the I/O threads took 220 to 250 µs a call and the verifier 100, and the I/O threads woke 3,500 times a second: once for every call and a half.
Opening eight requests side by side was built, and hardly ever had eight. Meanwhile each proof sat opened and idle for up to 5 ms, waiting for its batch, and
its claim then sat out up to 6 ms of the store's cycle. Every stage had a timer of its own, and none knew what the others had spent.

Unless stated, figures are from virtual machines of 8 cores of Zen 5 on crowded hosts, where one build's cost drifts by half within minutes. So later
comparisons ran both builds **at the same time on one machine**, which repeats within 2%.

## What gathering is worth

First I made the I/O threads sleep longer, to see the most that could be had. One run each, at 5,000 calls a second:

| I/O threads, and their pause | I/O, µs a call | Verifying | p99, ms |
|---|---:|---:|---:|
| Three, 1 ms, as it was | 222 | 98 | 19.6 |
| Three, 3 ms | 168 | 102 | 25.1 |
| One, 1 ms | 149 | 96 | 23.2 |
| One, 3 ms | 141 | 104 | 28.4 |
| One, 6 ms | 128 | 134 | 34.8 |

So two fifths of the I/O time was cold caches and half-empty rows. But a sleeping thread delays a call three times: its request, its claim and its backend's reply.

One more run showed where time was to be had. Without IFMA, allowing a batch 12 ms in place of 7.5 cut verifying from 340 to 285 µs, and **p99 did not move**.
Claims then left at most every 6 ms, so each found the store's rest already over.

## Options

| Option | Verdict |
|---|---|
| Pause longer between polls | The table above. It buys CPU with three waits |
| Open, price and verify on the verifier's thread | The same batches, but the call path would be cut in three around threads that cannot await. Not built |
| Gather at the relay | A gateway has many relays, and some are not ours |
| Claim while the proof is being verified | A gateway that died in between would leave a false claim to be refunded in full |
| **Requests wait unopened for the end of a round, and all later steps follow at once** | Chosen. The wait that a proof had anyway now serves opening, pricing, verifying and the store |

A round's length could be worked out from the rate and the cost of a proof, as the old batches' was. That knows nothing of the store, of false proofs or of a busy host.
So it is found by feedback. One claim of each batch reports how long it took from the round's start, less the round trip. Under 16 ms the round grows by a step, and over it
the round loses 25. A batch's size follows the processor time that batches really take in the same way.

| µs a call, in turn, two runs | 0.2.0, new TLS | Before | Rounds |
|---|---|---|---|
| 1,500 a second | 805, 788 | 646, 563 | 478, 397 |
| 5,000 a second | 506, 481 | 405, 373 | 389, 318 |
| 2,500 a second without IFMA | 901, 791 | 698, 1,075 | 641, 912 |

## What went wrong

- **A longer cycle in the store undid it.** At 8 ms the node saved an eighth of its cost. But claims then came late, the rounds shrank to their least, and both waits stayed: the
  median went from 13.5 ms to between 16 and 19. Side by side, a cycle of 3 ms gave 338 µs and a p99 of 19.7 ms, against 352 and 22.5. A node now keeps to 3 ms while one
  gateway sends all of its claims, and to 6 otherwise. With many gateways the store's wait remains, and comes out of the round.
- **I first bounded the round and not the batch.** On Zen 3, a least round of 4 ms and a batch of up to 8 put p99 at 26 to 27 ms, where 0.2.0 had 23 to 24, for 0.89 of its cost.
  The batch's time now shrinks with the round, the least round is 3 ms, and the last requests are opened a millisecond early, since timers are that late.
- **The allocator was a wrong guess.** It was 4.5% of the profile, and I blamed mimalloc for walking through whole pages. Side by side with it, glibc's cost 0.99 to 1.02 as much,
  jemalloc 0.97 to 0.99, and tcmalloc 0.95 and 1.01. Huge pages and never purging changed nothing either.

## Tuning that was to go, and stayed

| Side by side, at 3,500 a second | µs a call | p99 |
|---|---|---|
| Threads that each work up to 85% of the time, and widen after 25 ms, against 60% and 8 ms | 6 to 8% less, and 13% without IFMA | About 1 ms more |
| No more than 0.5 ms between polls, against 1 | 1% more | Lost in noise |
| 2 ms between polls | 2% less | 4 ms more |

Narrowing pays more than it did, because a round's requests are split among the threads in use. It now aims at 60 to 75%, and widens after 16 ms. The pause between polls stays at 1 ms.

## False proofs without IFMA

A false proof makes its batch take several steps in a row, and the mean cost of a proof hid that. With sizes set by overruns, a flooded gateway verifies four to eight at a time on many threads.
On Zen 3 with one proof in ten false, at 4,500 honest calls a second, p99 was 23 to 24 ms against 0.2.0's 28 to 29, for a tenth more CPU. Calm, 9,000 a second had 24 to 25.

## The price without IFMA

Bounding the batch brought p99 on Zen 3 back to 22 ms, and the ratio to 0.2.0 went from 0.89 to 0.95. On a busy machine it is worse: late claims shrink the batches, and with IFMA
ruled out a sealed call then cost 0.96 to 1.27 of 0.2.0's, with verifying at 720 to 960 µs against 590. The budget cannot tell a stall from its own waiting, and pays CPU for both.
I kept the shorter wait. Telling the two apart is the next thing to try.

## The run that collapsed

One run in three at 15,000 calls a second had lost 8,121 calls. On Zen 3 that rate takes 15 cores for the servers and as many for the load, which is the whole machine. In three runs there p99 was
66 to 786 ms, and the calls that failed in the worst were refused as `overloaded`, by the gateway or the relay. The relay used to queue without end when it was out of time. I take that for the
cause, and did not reproduce the collapse on the old build.

## Left

| Idea | By the profile |
|---|---|
| Keep ML-KEM's matrix between requests | 4% with IFMA. aws-lc derives it each time. graviola needs AVX2, and libcrux keeps the key in a form that the test of erasure would not find |
| Sign on AVX2, four at a time | Perhaps 5% without IFMA, for a third engine that handles the key |

Neither would change what bounds a short call. Without IFMA, verifying is half of it in batches that fit 25 ms. With IFMA, verifying, opening and signing are together about 130 µs on an idle core,
so the goal of 100 µs for the whole call is out of reach of this proof system and this seal.
