# The cost of a refund signature

Every paid call ends in one signature, and the whole call may cost 200 µs. The aim was 25 µs. Figures are
from `cargo run --release -p quietmeter-credit --example signing_speed` on a shared Zen 5 machine, where
runs differ by half. Each is the lowest median seen, in µs.

| Step | Poseidon, width 5 | One signature | Each, in a batch of 32 |
|---|---|---|---|
| blstrs operators with sparse rounds; the jubjub crate with a 4-bit table | 30 | 61 | 51 |
| Own field code, a column at a time, one reduction for a sum of products | 45 | 69 | 68 |
| The same, unrolled by hand | 41 | 64 | 64 |
| Own field code, a row at a time; signed 5-bit table | 21 | 35 | 32 |
| Eight signatures in IFMA lanes; unsigned 4-bit table | | 36 | 5.5 |

I expected multiplication by columns to win, since it has the fewest carries. It lost to blst. I blamed a
loop that had not been unrolled, and was wrong again: the disassembly showed that the compiler had
reordered the carry counting and moved it into vector registers. Rows with `carrying_mul_add` compile as written.

That left 35 µs, of which Poseidon's chain of dependent multiplications is more than half. On paper, a recurrence
for the partial rounds would save 2 µs more, and spreading one permutation over lanes about 14. Neither was built, because a
busy gateway has several settlements at hand, and eight signatures side by side cost what one does. The permutation was
already generic for the circuit's sake, so it runs on lanes unchanged. A table of 16 entries fills two registers, and one permute
instruction is then a constant-time look-up. That is why the table went back to 4 bits, which costs the portable path about 2 µs.

So the aim is met only in batches, and only with IFMA: 19 µs each for two, 10 for four, 5.6 for eight. Without IFMA it is about 37.
[A later look](verifier-small-batches.md#signing) found little more to gain in small batches.

## No signature leaves unchecked

Nonces are deterministic and anyone can fetch a ticket again. So one miscomputed signature, set beside the right one, gives two
equations in the key. No attack is needed: a flipped bit, a defective core or a rare carry bug in the IFMA code would do.

| Option | Cost | Why not |
|---|---|---|
| Random nonces | None | Two tickets for one nullifier, against promise 4 |
| Verify with the public key | Two scalar multiplications by the library and a hash, several times a signature | It is not even enough. A bit that flips in the nonce before `R` is computed gives a *valid* signature whose nonce differs by a known amount, which reveals the key. This was my first plan |
| Check a batch with one random combination | The hash again | The same hole, and the hash is two thirds of the work anyway |
| Sign twice and compare | Double | A lasting defect or a bug gives the same wrong answer twice, and another gateway gives the right one |
| Check with the portable code | 38 µs | Five times the cost of a signature in a batch |
| **Sign twice, on different numbers** | Double | Taken |

The second pass has its own copy of the secret, the nonce's key, the tag and the round constants. It negates the nonce and the secret,
so it reads other entries of the table and must find `-R`. For the hash it uses that `i^5 = i` where `i^2 = -1`: with the state and
the round constants multiplied by `i`, Poseidon gives `i` times the hash, and no product has the operands that it had the first time.
`-1` would have been simpler, but then `x^2 * x^2` is the same product in both passes. What the passes share is HMAC's code and the matrices.

| µs for each signature, median, in turn on a shared Zen 5 | Before | Checked |
|---|---|---|
| Alone | 49 | 97 |
| In a batch of 8 | 7.4 | 14.7 |
| Without IFMA | 38 | 76 |

That is about 3% of a busy call's 250 µs with IFMA, and 7% of its 550 without. A batch of four or fewer could do both passes in spare
lanes, if round constants could differ by lane. That was not built, since batches are small only when the gateway has time to spare.

The test gives the multiplier a lasting defect at each of the 2,900 products in turn, and no wrong signature comes out. On a
difference the gateway stops. It keeps nothing, so a restart mends its memory, and a core that is defective should not hold the key.

## Constant time

Under Valgrind's memcheck, with the seed left uninitialized so that all that depends on it is tracked, a release build of the
portable path signed with two reports, and derived the key with three. None is in the table look-up, the point
addition or the response. They are where the code unwraps an inversion that cannot fail or converts a public value. Valgrind
cannot run AVX-512, so the IFMA path has only been read: it has no branch on a value.
