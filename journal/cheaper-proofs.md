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
