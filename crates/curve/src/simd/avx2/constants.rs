//! Constants in limbs of 29 bits, each from `-2^28` to `2^28`.

use crate::simd::ifma::constants::{self as wide, power_of_two};

pub(super) const BITS: i32 = 29;
pub(super) const MASK: i64 = (1 << BITS) - 1;
pub(super) const HALF: i64 = 1 << (BITS - 1);

/// Least significant limb first.
pub(super) type Constant = [i64; 14];

pub(super) const P: Constant = narrow(wide::P);

/// One in this engine's Montgomery form.
pub(super) const ONE: Constant = narrow(power_of_two(406));

/// Multiplying by this turns our Montgomery form into blst's.
pub(super) const TO_BLST: Constant = narrow(power_of_two(384));

/// `2^(29 (i - 12)) mod p`: the worth of limb `i` once a product has been divided by twelve limbs.
pub(super) const FOLD: [Constant; 12] = {
    let (mut rows, mut i) = ([[0; 14]; 12], 0);
    while i < 12 {
        rows[i] = narrow(power_of_two(BITS * (i as i32 - 12)));
        i += 1;
    }
    rows
};

/// `-1 / p mod 2^29`.
pub(super) const NEGATIVE_INVERSE: i64 = wide::NEGATIVE_INVERSE as i64 & MASK;

/// `2^411 / p`. A value's top limb times this, over `2^34`, estimates `value / p`.
pub(super) const RECIPROCAL: i64 = (wide::RECIPROCAL >> 5) as i64;

const fn narrow(value: wide::Constant) -> Constant {
    let (mut limbs, mut bit) = ([0; 14], 0);
    while bit < 384 {
        limbs[bit / 29] += ((value[bit / 52] >> (bit % 52) & 1) << (bit % 29)) as i64;
        bit += 1;
    }
    let mut i = 0;
    while i < 13 {
        if limbs[i] >= HALF {
            (limbs[i], limbs[i + 1]) = (limbs[i] - 2 * HALF, limbs[i + 1] + 1);
        }
        i += 1;
    }
    limbs
}
