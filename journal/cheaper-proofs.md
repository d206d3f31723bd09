# A cheaper proof

## The problem

At 1e89b94a a short call cost the provider 2,105 µs on a Zen 3, which has no IFMA, and 445 on a Zen 5, which has. Verifying was two thirds of the first, and signing another tenth.
Without IFMA the notes' group ran on curve25519-dalek, one point at a time, and [the mean batch was four](cost-of-notes.md). Every spend was to keep its tree proof.

A trial of four changes gave these figures on one Zen 5, in µs a spend with IFMA / without. The floor counts only multiplications.

| | 1e89b94a | The trial | Floor |
|---|---|---|---|
| Verifying, in a batch of 4 | 260 / 902 | 232 / 668 | |
| Of 8 | 193 / 823 | 166 / 483 | |
| Of 32 | 140 / 578 | 113 / 381 | 35 / 114 |
| The same with 25% false tree proofs | 283 / 1,093 | 247 / 783 | |
| Signing, in eights | 37 / 159 | 35 / 103 | 7 / 29 |

Two of them, the unread products and the `S` that is worked out, came with [version 4 of a spend](rooms.md). The others are here.

## Ristretto in four slots

The trial copied 400 lines of the IFMA code for AVX2, and compiled the gateway's use of it twice by `#[path]`. Now a trait of numbers has the two kinds of limbs, and the formulas, the ladder of X25519 and the gateway's sums are written once.
The trait says how many uncarried sums each operand may be. IFMA carries after every sum, since its limbs have one spare bit, and AVX2 hardly ever does.
A second model reviewed the bounds, the operands at each call and the wallet's draws, by reading.

| µs a spend without IFMA, in turn on one core of a shared Zen 5 | Before | After |
|---|--:|--:|
| Verifying, in a batch of 4; 8; 16 | 797; 592; 494 | 681; 509; 413 |
| Of 32 | 446 | 368 |
| Signing, in eights | 201 | 113 |

Each is the better of two runs. That core's speed swung by 70% within a minute, with the load on its other thread.

A wallet's draft has six multiples of unrelated points, and its proof has eight sums. They now share rows. On AVX2 only the sums of one or two terms do, because dalek uses AVX2 within one point, and a row is as slow as its longest sum.

## Batches sized by the rate

[Rounds](rounds.md) grew and shrank with how late claims were, and a batch's time shrank with them. So a slow processor, or a busy one, verified four at a time, and each four paid for a final exponentiation.
Now a round lasts until gathering and verifying fill one budget. That is a formula in the rate and in a proof's measured CPU time, which a stall does not move. The cost follows the slower batches, so false proofs still shrink them.
Tickets that follow their replies wait for 32, within the same 8 ms as before.

These are short sealed calls at 5,200 a second, with 12 threads on 32 idle cores of a Zen 3 without IFMA. Each row is the median and range of three valid runs, in turn with 1e89b94a. Each side had its own lab.

| | Provider's µs a call | Of 1e89b94a's | p99, ms | Mean batch |
|---|---|--:|---|--:|
| 1e89b94a | 1,995 (1,929 to 2,261) | | 24.3 (24.2 to 27.8) | 4.0 |
| Four slots, and a budget of 10 ms | 1,265 (1,195 to 1,425) | 0.63 | 25.9 (25.1 to 26.1) | 7.9 |
| The same with 13 ms | 1,074 (1,066 to 1,109) | 0.54 | 27.8 (27.6 to 27.9) | 11.1 |
| 1e89b94a, on a second machine | 1,890 (1,885 to 2,019) | | 24.6 (24.4 to 25.3) | 4.1 |
| 10 ms, and the equations on a new thread for each batch | 1,241 (1,105 to 1,242) | 0.66 | 25.1 (25.1 to 26.1) | 10.6 |
| And the store's cycle at 1.5 ms for a lone gateway, in place of 3 | 1,161 (1,099 to 1,266) | 0.61 | 24.1 (24.1 to 24.4) | 11.2 |

- **The wait bounds the batch.** Eleven proofs take 7 ms there, and the median call spends another 10 ms outside the round and its batch.
- **So the equations now run beside the pairings,** while a verifier sleeps and hardly any spend is false. The tree proofs get one try, and if it fails the old order follows. So strangers cannot cause a search among pairings.
  A second model reviewed it, and found that its first test was vacuous: shared verifiers had grown suspicious, and no longer shared.
- **I expected 0.5 from that, and was wrong.** Batches grew by a third at a shorter wait, but verifying cost 680 µs a call where the same batch on one thread had cost 640. I blame the new thread's cold heap, so each verifier now keeps its second thread.
- **The store's shorter cycle** cost it 10 µs a call, and took 1 to 2 ms off p99. One of those went to the budget, which is 11 ms. Neither that nor the kept thread has been timed, and no run had IFMA.

| Where 1,074 µs went | Now | 1e89b94a | Floor |
|---|--:|--:|---|
| Verifying | 640 | 1,394 | An estimated 420 in batches of 32 |
| I/O threads | 194 | 248 | With IFMA, opening the seal is about a sixth, and no function has 2% of a call |
| Signing | 127 | 238 | A third is the self-check |
| The store and its client | 97 | 106 | |

Not built: fuller messages for a store with many slow links, and the sums of `C` and `T` on the second thread.
**Wallets still send version 3.** Only the ledger could say that every gateway knows 4, and heads and notices have no room that earlier wallets would skip. It would save a wallet about a tenth of its arithmetic, and a gateway nothing.

## Past its capacity

Three runs each on an idle Zen 3, with one gateway thread. None cut a stream. Neither trial was kept.

| Case | Served a second | p99 |
|---|---|---|
| Four times the capacity of one core for 10 s, with callers that retry | 1,034 to 1,221, with the core full | 13 to 17 s for calls that began 9 s after the rush |
| A sixth of a core, offered 3,000 | 128 to 141 | 440 to 668 ms |
| The same if a queue is late from 4 calls, in place of 16 | 81 to 111 | 268 to 416 ms |
| Half a core, offered 450 chats | 210 to 243 | 311 to 430 ms |
| Offered 1,600 | 170 to 185 | 367 to 659 ms |
| The same if prompts are refused unopened from one refusal in three, in place of two | 173 to 195 | 297 to 627 ms |

- **After a rush, the wait is the callers' backlog.** A caller that gets a plain 503 offers its spend for 30 s, so 25,000 calls were still waiting for 700 spare places a second. No rule at the gateway can tell them from new ones. Callers would have to give up sooner, or say how long they have waited.
- **A starved gateway buys a shorter wait only with idle time.** A call changes threads about ten times, and waits for the core each time. Shorter queues lost a quarter of the calls.

## Unsafe, or not worth it

| Idea | Verdict |
|---|---|
| Defer or sample the pairing, or issue a pass for each root | The proof would no longer gate the call. For an entry it is the money |
| Give gateways the trapdoor | It saves two fixed pairs a batch, and a thief forges any proof |
| Fold the announcements into one, or use weights that sum to zero | Unsound: errors can cancel |
| Weights of 64 bits | 12% by count, for weaker soundness |
| One final exponentiation across threads | At most 15% by count |
| Send square roots with the points | 20 µs by count, for 512 bytes |
| An affine Miller loop with shared inversions | A fifth of its products, less 68 inversions a batch: about 20 µs in a batch of 16 |
| Buckets for the sums of `C` and `T` | Under 7% by count in a batch of 32, and nothing in one of 12 |
