# The prover's speed

The aim for a cold proof was 150 ms on one core and 50 on eight with IFMA, 300 and 80 without, and a wait of a
few milliseconds for a wallet that is warm. A prototype's stock prover took 824 ms.

This prover now serves only the import of old credit. So its proofs ahead of time and its stored multiples are gone, and so is the example `prover_speed` that gave these figures. Commit 1e89b94a has them.

## Work that was designed away

| Cost in a stock prover | Here |
|---|---|
| A copy of `B` in G1, to blind `C` | Gone. The proof is built unblinded and then re-randomized, which gives the same distribution |
| Building and evaluating matrices | The statement runs on plain values |
| A domain of 16,384 | [12,288](circuit.md) |
| The digest must be known first | It occurs in one constraint, on the `a` side, so the proof is linear in it. With one more list in the key, finishing takes two multiplications: 0.2 ms |
| Each proof starts from nothing | Under the same root, each sum starts from the last one and adds the differences. [Across roots that showed a deposit's age](wallet-relays.md#a-deposits-age-in-the-time-of-a-proof) |

My first idea for the digest was a constraint with it on the `c` side alone, where the update needs no
extra list. That is exactly a malleable proof: anyone could make the same update. Whatever moves a
proof to another digest has to depend on the witness, so preparing costs one more sum, about 14%.

The reserve cannot be left for last. It changes the 56 bits of `left`, which stand on both sides of their constraints, so the
quotient changes. The quotient is 12,287 terms whatever else stays the same, and that is the floor under every
"cheap" change below.

## Measurements

On an otherwise idle 32-vCPU EPYC (family 25, no IFMA), old and new alternately. Each figure is the range of three runs' medians of nine
proofs, in ms, and every finished proof was verified. "Eight" is every second vCPU.

| Step | Cold, one core | Cold, eight |
|---|---|---|
| blst's own sums | 586 to 590 | |
| Affine additions that share inversions | 438 to 460 | 70 to 82 |
| Field operations in place, prefetching a round ahead, one task for each digit place | 395 to 404 | 77 to 83 |
| The quotient before the sums | 394 | 65 to 69 |

The slowest single proofs of the last row took 423 and 77 ms.

| With the last row's code | One core | Eight |
|---|---|---|
| Load the key | 34 | 8 to 17 |
| Prepare, cold | 447 to 451 | 74 to 78 |
| Prepare for the next ticket | 227 to 228 | 40 to 43 |
| Prepare for a new root | 346 to 347 | 56 to 58 |
| Prepare with another reserve | 175 to 178 | 33 to 35 |
| Check the key, once | 5,300 | 790 to 880 |

The row for a new root is from when the levels below the new leaves cost nothing. That showed a deposit's age, so a new root now costs what a cold start does.

The only IFMA machine at hand, a Zen 5, was carrying twice as many busy threads as it has cores. There a cold proof had medians of 231 to 283 ms
on one thread and 55 to 81 on eight. Its fastest proofs, over several runs, took 136 and 38 ms, and without IFMA 318 and 79.

So the portable aim is met on eight cores and missed on one. The IFMA aims are not shown: they need a quiet machine.

## What did not help

- One task for each digit place was meant for eight cores, and at first they got no faster. My reading is that rayon's threads, waiting inside the FFT, took up long tasks from the
  other sums, so that the largest sum started last. Computing the quotient first gave the gain.
- Precomputed multiples of the bases saved 1 to 28% of a sum (10,000 points of G1: 73 to 53 ms portable; 30,000: 197 to 194, and 85 to 62 with IFMA;
  one run on the loaded machine). They took 20 times the memory and up to 2.3 s to build, which a one-shot command cannot repay, and a warm wallet proves ahead anyway. Removed.
- Not built: splitting scalars by the curve's endomorphism. Counting additions gives 9% in G1 and 14% in G2, for twice the points in a loop that already waits on the cache.

## The key check

Folding each list with random weights needs about 20 pairings. What costs is the subgroup check of some 60,000 points, and
it cannot be dropped: a test adds a point of small order to one entry, and every pairing equation still holds.
Another test makes the leak concrete: with one entry changed, spends that receive a transfer fail and all others pass.

The next measurements are in [Speed against `baseline`](speed-against-baseline.md).

## Without IFMA, again

We had kept the prover off the AVX2 lanes because they lost on Zen 5. But Zen 5 has IFMA, and a much faster scalar multiplier than the processors that
need this path. On Zen 3 the lanes took 206 ms for 30,000 points of G1 against blst's 253, and were 4% slower in G2.

Each step below is old against new at the same time on one core of Zen 5, by CPU time. Taking turns had been too noisy to judge the split scalars by.

| Step | IFMA | AVX2 | blst |
|---|---:|---:|---:|
| Inverting in Fp2 through norms, and tidying a sum every 64 rounds | 0 | -4% | -2% |
| Longer pieces, so that fewer sums are stored and loaded again | -5% | -11% | -3% |
| Scalars split by the endomorphism, which we had turned down | -7% | -10% | -5% |
| A row fetches its next points straight after its addition | 0 | 0 | -5% |

The last step showed in the AVX2 lanes only on Zen 3, at about 3%. The split doubles the points in memory, and costs about 8 ms when the key is loaded.

| Idle Zen 3, medians of three runs, ms | Before | After |
|---|---:|---:|
| Cold proof, one core | 394 to 412 | 301 to 308 |
| The same on blst alone | 394 to 412 | 360 to 364 |
| Cold proof, eight cores | 67 to 80 | 59 to 70 |
| Loading the key, one core | 34 | 42 to 44 |

So 300 ms is still missed there, by up to 3%. These did not help:

- 512 or 256 pieces at a time, to fit Zen 3's smaller cache: 305 to 317 ms.
- Arithmetic by value in the affine addition, to save copies: nothing in the lanes, and 12% slower on blst.
- Inline sums and differences in the Fourier transform: under 2%.
