//! Products in the base field for WebAssembly, which has no multiplication with a result of 128 bits.
//!
//! blst uses limbs of 32 bits there, in loops that carry after each product. With 29 bits a column needs
//! no carry until its end, which takes a third of the time. Operands and results are in blst's form.

use std::array::from_fn;

use blst::{blst_fp, limb_t};

const BITS: usize = 29;
const LIMBS: usize = 14;
const MASK: u64 = (1 << BITS) - 1;
const WORD_BITS: usize = limb_t::BITS as usize;

const P: [u64; LIMBS] = [
    0x1fff_aaab,
    0x0ff7_ffff,
    0x14ff_ffee,
    0x17ff_fd62,
    0x0f62_41ea,
    0x0950_7b58,
    0x0afd_9cc3,
    0x109e_70a2,
    0x1764_774b,
    0x121a_5d66,
    0x12c6_e9ed,
    0x12ff_cd34,
    0x0011_1ea3,
    0x0000_000d,
];
/// Times p, it is -1 modulo 2^29.
const NEGATIVE_INVERSE: u64 = 0x1ffc_fffd;

/// Repeats `$body` for each limb. A loop that stayed a loop would keep them in memory.
macro_rules! unroll {
    ($i:ident $body:block) => { unroll!($i in [0 1 2 3 4 5 6 7 8 9 10 11 12 13] $body) };
    ($i:ident in [$($value:literal)*] $body:block) => { $({ let $i: usize = $value; $body })* };
}

/// `number` times 2^`shift`, which must be below 2^406.
#[inline(always)]
fn limbs(number: &blst_fp, shift: usize) -> [u64; LIMBS] {
    #[allow(clippy::useless_conversion, reason = "a word has 32 bits in WebAssembly")]
    let word = |at: usize| number.l.get(at).map_or(0, |word| u64::from(*word));
    let mut limbs = [0; LIMBS];
    unroll!(i {
        limbs[i] = MASK & match (BITS * i).checked_sub(shift) {
            None => word(0) << shift,
            Some(bit) => {
                let (at, skipped) = (bit / WORD_BITS, bit % WORD_BITS);
                word(at) >> skipped | word(at + 1).unbounded_shl((WORD_BITS - skipped) as u32)
            }
        };
    });
    limbs
}

/// `a b / 2^384`, in constant time. Both are below p, and so is the result.
#[inline(never)]
pub fn product(a: &blst_fp, b: &blst_fp) -> blst_fp {
    // Each row divides by 2^29. A column gets at most 28 products of 58 bits.
    let (a, b, mut columns) = (limbs(a, BITS * LIMBS - 384), limbs(b, 0), [0u64; LIMBS + 1]);
    unroll!(i {
        let lowest = columns[0].wrapping_add(a[i].wrapping_mul(b[0]));
        let multiple = lowest.wrapping_mul(NEGATIVE_INVERSE) & MASK;
        let carry = lowest.wrapping_add(multiple.wrapping_mul(P[0])) >> BITS;
        unroll!(j {
            if j > 0 {
                let terms = a[i].wrapping_mul(b[j]).wrapping_add(multiple.wrapping_mul(P[j]));
                columns[j.wrapping_sub(1)] = columns[j].wrapping_add(terms);
            }
        });
        (columns[0], columns[LIMBS - 1]) = (columns[0].wrapping_add(carry), 0);
    });

    // The sum is below 2 p.
    let (mut less, mut borrow) = ([0; LIMBS], 0);
    unroll!(i {
        (columns[i], columns[i + 1]) = (columns[i] & MASK, columns[i + 1].wrapping_add(columns[i] >> BITS));
        let difference = columns[i].wrapping_sub(P[i]).wrapping_sub(borrow);
        (less[i], borrow) = (difference & MASK, difference >> 63);
    });
    let (is_below, mut words) = (borrow.wrapping_neg(), [0; 384 / WORD_BITS + 2]);
    unroll!(i {
        let limb = columns[i] & is_below | less[i] & !is_below;
        let (at, skipped) = (BITS * i / WORD_BITS, BITS * i % WORD_BITS);
        words[at] |= (limb << skipped) as limb_t;
        words[at + 1] |= limb.unbounded_shr((WORD_BITS - skipped) as u32) as limb_t;
    });
    blst_fp { l: from_fn(|at| words[at]) }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::field::Field;
    use crate::portable::Fp;

    #[test]
    fn its_products_are_blsts() {
        let mut random = StdRng::seed_from_u64(1);
        let raw = |l| Fp(blst_fp { l });
        let mut numbers = vec![Fp::zero(), Fp::one(), raw([1, 0, 0, 0, 0, 0])];
        // Long runs of ones and zeros bring out lost carries. These are below p, and their opposites near it.
        numbers.extend((0..200).map(|_| {
            let word = |_| *[0, u64::MAX, random.random()].choose(&mut random).unwrap();
            let mut words: [u64; 6] = from_fn(word);
            words[5] >>= 4;
            raw(words)
        }));
        numbers.extend(numbers.clone().into_iter().map(|it| -it));
        for (a, b) in numbers.iter().flat_map(|a| numbers.iter().map(move |b| (a, b))) {
            assert_eq!(product(&a.0, &b.0), (*a * *b).0);
        }
    }
}
