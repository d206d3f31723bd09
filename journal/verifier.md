# Verifying proofs

A call may cost 200 µs of server CPU in all, and the best library batch spends more than twice that on the
proof alone. So the verifier had to be ours, with every check kept.

Figures are µs per proof in a batch of 32 unless stated. Those along the way were taken on a shared Zen 5
machine at 3.3 GHz, where a busy neighbour adds up to half. They are the best of many samples, or are
scaled by a blst subgroup check timed between samples.

## Choices made by counting

We counted field multiplications first, and did not build the alternatives in this section.

- **The check in G2 is free.** It needs `z B`, which is what the Miller loop computes. The loop's addition
  fails on some points outside the subgroup, but only by making a coordinate zero for good, which we refuse.
- **Weights share the doublings of the check in G1.** A 128-bit weight by the usual endomorphism method
  costs about 890 multiplications. Ours costs about 550, as 36 digits from a set of twelve.
  Those gave `2^129` weights. [Small batches](verifier-small-batches.md) replaced them with 24 digits from a set of 48.
- **No batched subgroup checks.** The cofactor of G1 has the factor 3, so a random combination catches a
  bad point only two times in three, and would need 81 rounds.
- **Projective Miller loops.** Affine ones save a sixth of each step but need 68 inversions in a row.
- **One source for all engines,** over a `Field` trait. blst's own pairing code is not used outside the
  final exponentiation, which keeps it an independent oracle.

## IFMA lanes

| Step | Before | After |
|---|---:|---:|
| First version: eight lanes, signed limbs with carries put off, sums of products under one reduction | 342 (blst fields) | 84 |
| Prepare operands in the caller and build them in place | 84 | 74 |
| One final exponentiation with its six coefficients across the lanes, µs per batch | 331 | 134, then 97 with operands in place |

We had predicted 50. The count was about right, but the code around the multiplications was not free:
`memmove` alone was 8% of the first profile, because an element of Fp2 is a kilobyte and was passed by value.

What did not help:

- Inline assembly to fix the order of the IFMA instructions: 2%, so the intrinsics stayed.
- Forcing the reduction inline: nothing that we could tell from noise.
- Inline Rust additions in place of calls to blst: 333 against 331. Reading blst's results word by word, to
  avoid stalls in store forwarding, made the G1 check 5% faster and the Miller loop 10% slower.

## Floods

A false proof is found only by a test that costs a final exponentiation and three fixed pairings.

The first design had two fallbacks. On blst it halved the failing set. With lanes it checked every proof in
a lane of its own, since our count said that searching would not pay for batches of 32 (commit `a8c53bd`).
With one proof in ten false, that cost 194, or 2.6 times a calm batch, and larger batches could not help.

The search now runs in all lanes at once, and one path serves every engine. It tests as many sets as there
are lanes, and gets the last part of each failing set by division. In simulation, at one in ten:

| Batch | Rows of eight tests | Checking each |
|---:|---:|---:|
| 16 | 1.8 | 2 |
| 32 | 2.4 | 4 |
| 64 | 3.9 | 8 |
| 128 | 6.4 | 16 |

The price is that every proof needs its weight, so a batch that is all false costs more than before. A
moving average of failures decides whether to try a batch whole first, since under a flood that try is wasted.
This search was [replaced in its turn](floods.md).

## AVX2 lanes

We had not planned these. The first idle machine that we measured on had no IFMA, and there the verifier
took 451 of the 450 µs allowed for a whole call. The engine trait made a third engine cheap to try.

| Step | Scaled to Zen 5, where blst gives 331 |
|---|---:|
| Fourteen signed limbs of 29 bits, in intrinsics | 265 |
| Rows in inline assembly | 229 |
| No zeroing before a product, and a shorter chain of carries | 208 to 287: too noisy to tell |

Assembly mattered here as it had not for IFMA. There are sixteen registers, a row needs them all, and the
compiler spilled. A lone proof was slower in these lanes than on blst (1,200 against 950), so it stays on blst.
We also expected the prover to gain, and it did not: 306 ms at best against 313, and worse beside a busy
neighbour. Its sums load a point for every six multiplications, so they stay on blst too.

Every AVX2 figure here is from Zen 5 with IFMA switched off. On Zen 3, which lacks it, a batch of 28 later took 283 in these lanes
against 458 on blst, and a lone proof 1,460 against 1,180 to 1,220. [The prover](prover.md) has since moved to these lanes.

## Where it stands against `baseline`

`baseline` has the same batch equation on blst's fields, so it costs what the last column does. These are
from `quietmeter-lab micro --only verify` on the shared machine: the best of five runs, then the median.

| Batch | IFMA | AVX2 | blst |
|---|---:|---:|---:|
| 1 | 537, 769 | 934, 1,094 | 908, 924 |
| 16 | 80, 137 | 261, 274 | 362, 378 |
| 32 | 66, 109 | 234, 284 | 325, 352 |
| 128 | 57, 88 | 207, 228 | 305, 314 |
| 32, one in ten false | 173, 280 | 547, 571 | 680, 740 |
| 128, one in ten false | 134, 225 | 514, 563 | 677, 752 |
| 32, all false | 253, 434 | 902, 958 | 1,218, 1,252 |

We wanted a flood to cost less than twice a calm batch, and missed: it is 2.1 to 2.6 times. At 32 the search
gained only a tenth over checking each proof. Its gain is in the larger batches that a flooded gateway makes.

Taking turns in one process (`peers/`), bellperson's median was 703 in batches of 256 against our 90, 348
and 447. Its single verification took 2,441 of CPU, and 1,884 of waiting with every core, against our 886
and 1,400. So we are three times as fast as the best library batch with IFMA, and not without it.

## Do the tests notice?

We planted seven faults, one at a time, and each failed at least one test: no refusal of the degenerate
point in G1, the same in G2, checking only the first row of lanes in G2, equal weights, accepting a lone
proof with only one of A and C in G1, accepting flag bits, and ignoring equal `x` in affine sums. The points
outside the subgroups have each prime order that divides the cofactors. A pairing cannot see such a point
added to A or C, so only the subgroup check stands in its way.

## Forging for load

With the trapdoor, any A and B have a C. Picking short logarithms for A and B leaves one full table look-up
in G1. The verifier cannot learn the logarithms, so its work is unchanged. We decided against reusing a
pool of B's: the verifier keeps no cache today, but the load would flatter one that did.
