# The verifier at the sizes that gateways use

On real machines a gateway verified batches of 24, and that was 92 of a call's 224 µs. We expected the fixed cost of a batch to be the
thing to cut. The profile disagreed: about three quarters grows with the number of proofs, and two thirds of all the time was in products and reductions
that already ran at 80 to 95% of what the two IFMA pipes can do. So the gains had to come from fewer multiplications, and from the code around them.

A neighbour on the same core moves a timing by half, which hid most single steps. What worked was to run old and new **at the same time on one core**
and compare their CPU time, so that both meet the same neighbour.

## Steps

| Step | Effect |
|---|---|
| Carry an operand inside its multiplication, limb by limb. Plain vector instructions run free beside IFMA | 53 to 46 ns a multiplication |
| Weights of 24 digits in place of 36. A digit picks one of four doublings that the subgroup check makes anyway, and picking is only a blend | With the step above and one reduction fewer in a doubling, G1 for 56 points went from 700 to 560 µs |
| Two coefficients share a product when a line is multiplied in: 15 products in Fp2, not 18 | About 1,590 to 1,360 ns a line |
| The public inputs' 320 look-ups in projective lanes, not in affine rounds | 150 to 100 µs a batch |
| `Scalar::from_u128` doubles 64 times, and each weight called it twice | 3% |
| The gateway takes multiples of four, which leave no lane empty | About 70 µs a batch, by counting |

µs a proof by `cargo run --release -p quietmeter-verifier --example verifying_speed -- 16 24 28`, on the shared Zen 5: the best of eight
runs in turn, and then their mean.

| Batch | Before | After |
|---:|---:|---:|
| 16 | 78, 87 | 65, 69 |
| 24 | 70, 79 | 58, 63 |
| 28 | 67, 74 | 55, 58 |

With AVX2 a batch of 28 went from 7,320 to 6,300 µs, side by side on Zen 5. On an idle Zen 3 a proof went from 282 or 283 to between 255 and 260.
On real machines the verifying thread went from 92 to 72 µs a call.

## What went wrong

- The first step made Miller loops 8 to 17% slower, and the gain in G1 hid that for one commit. A closure in the sum of products was no longer inlined.
- Projective sums at first applied to every small sum, and made large sums in AVX2 lanes 12 to 15% slower on Zen 3. They are now for a few long runs only.
- The shared product gained nothing on AVX2 until its columns stopped being copied.

## What did not help

- Inlining the reduction or fixing the order of its instructions, each 1% alone, though the first step uses both. Two reductions at once: nothing.
- On AVX2, unrolling the reduction's rows was 3% slower, and preparing operands out of line 2% slower.

Counted and not built:

- Karatsuba's method on the limbs saves a quarter of a product's IFMA instructions, but perhaps 3% in all, and a sum of halves can overflow.
- Affine Miller loops save 27 µs a row and cost 68 inversions a batch.
- Sharing products in the squaring too: 1%.
- An engine on double-precision FMA in place of AVX2's integers: 800 instructions a multiplication against 1,040, with far less room for unreduced sums.

## Signing

We left it alone. With IFMA, any batch of up to eight costs one row: half is Poseidon, near the limit of the pipes, and under a third is the nonce's
point. A recurrence for the partial rounds, or spreading one nonce over idle lanes, would each save about 1 µs a call at the sizes that gateways see. Both add
to code that handles the key. Fuller batches are worth more.
