# Reading the vector arithmetic

The lanes in `crates/curve` had been tested against blst, and nobody had read them line by line. Random and edge values
do not reach a carry that goes wrong once in `2^50`, and an attacker picks the points. So we read every file for wrong
answers and worked the bounds out again. **We found none.** This was one reading by one reader, and is no proof.

| Looked at | Why it holds |
|---|---|
| IFMA columns | Eighteen products put at most 288 terms of 52 bits in a column, which is under `2^61` |
| IFMA reduction | Seven folded limbs and one Montgomery step add under `8 p`. IFMA reads only 52 bits, so the junk above them and negative columns do no harm |
| AVX2 columns | At most 98 terms of `2^56`, where 128 fit. Karatsuba's columns may wrap, and are exact after the subtraction |
| Estimated quotients | Each errs by little enough that one conditional step gives the canonical value |
| Scalar lanes | Every result is under `1.4 r`, so one subtraction reduces it |
| Sums left unreduced | The largest operand is about 210 products: six prepared lines with no squaring between them, and then the sums inside a squaring |
| Additions in G1 | The formulas are complete, because the curve's order is odd. `z` shares no factor with that order, so only the identity reaches all zeros, which are refused |
| Additions in the Miller loop | Meeting `±B` makes `z` zero, no later step can undo that, and the check in G2 refuses it |
| The identity, and empty lanes | They give lines that the final exponentiation removes. A weight is never zero, so a proof's own A never does |
| Shared inversions | A zero is taken out of the running product first, so it spoils only its own lane |
| Affine sums | Equal `x` and the identity mark the lane, which is summed again on blst |

Two things were wrong, though neither could change an answer:

- The stated limit of 1,024 products in an operand did not hold in Fp2 on IFMA. Karatsuba's method adds two operands, and 2,048 full limbs
  pass 63 bits. The limit is now 1,000, and a test builds that case limb by limb, as one already did for AVX2.
- AVX2's assertion on the size of an operand looked at the first lane only.

The changes in [small batches](verifier-small-batches.md), [floods](floods.md) and [the prover](prover.md) came after this reading. They pass the same
tests against blst, and only their author has read them.
