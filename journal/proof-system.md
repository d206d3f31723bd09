# Keeping Groth16, and keeping the statement

## The problem

Without IFMA, verifying is two thirds of a call's cost, and it is why a call waits for a batch. On the other side, a wallet takes 50 to
100 ms to prove. Two changes were prototyped. Both lost.

## Another proof system

Pari and Polymath pair only with fixed points of G2, so a whole batch is one multi-scalar multiplication. A verifier that keeps the
setup's secrets needs no pairing at all. [`experiments/pari`](../experiments/pari) proves today's statement that way. Polymath was not
built: its verifier has the same shape, and so the same bound on the gain. Measured in turn on a busy Zen 5, Groth16 → Pari:

| | With IFMA | Without |
|---|---|---|
| Verifying one proof alone, µs | 518 → 195 | 1,079 → 193 |
| In a batch of 64, µs a proof | 52 → 27 | 202 → 54 |
| A whole call at 8,000 a second, on kept connections, µs | 275 → 246 | 546 → 325 |
| The same at 200 a second | 3,027 → 2,371 | 3,647 → 2,562 |
| Proving a lane's next ticket, ms | 86 → 189 | 169 → 388 |

A modern server would gain a tenth, and every wallet would pay more than twice over. Three things are also missing. We found no proof that
Pari is non-malleable, which tying a proof to its request relies on. We found no treatment of a hostile setup, so a wallet could not
check the proving key as P3 requires. And there is no released library. A later generation should not use it until those exist.

The fourth row was the surprise. At light load a call costs ten times as much under either system, so that cost is not in verifying.

## A spend without the tree

Proving membership only at a deposit's first spend cuts the statement from 10,753 constraints to 3,367. A lane's next proof then takes
about 35 ms in place of 73, or 60 in place of 141 without IFMA. But the product promises that every spend proves a funded commitment under one of
the last 64 roots, so the statement stays. In the same prototype, precomputed multiples of the bases saved up to 28%.
