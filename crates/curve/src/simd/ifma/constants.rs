//! The modulus in 52-bit limbs, and the constants that the compiler derives from it.

pub(super) const BITS: u32 = 52;
pub(super) const MASK: u64 = (1 << BITS) - 1;

/// Least significant limb first.
pub type Constant = [u64; 8];

pub const P: Constant = [
    0xe_ffff_ffff_aaab,
    0xf_eb15_3fff_fb9f,
    0x6_b0f6_241e_abff,
    0x1_2bf6_730d_2a0f,
    0x7_6477_4b84_f385,
    0x1_ba7b_6434_bacd,
    0x1_ea39_7fe6_9a4b,
    0x1_a011,
];

/// One in this engine's Montgomery form.
pub(super) const ONE: Constant = power_of_two(416);

/// Multiplying by this turns our Montgomery form into blst's.
pub(super) const TO_BLST: Constant = power_of_two(384);

/// `2^15 p`, which is zero in the field and makes any operand positive.
pub(super) const OFFSET: Constant = {
    let (mut value, mut bit) = (P, 0);
    while bit < 15 {
        (value, bit) = (add(value, value, 1), bit + 1);
    }
    value
};

/// `2^(52 (i - 7)) mod p`: the worth of limb `i` once a product has been divided by seven limbs.
pub(super) const FOLD: [Constant; 7] = {
    let (mut rows, mut i) = ([[0; 8]; 7], 0);
    while i < 7 {
        rows[i] = power_of_two(BITS as i32 * (i as i32 - 7));
        i += 1;
    }
    rows
};

/// `-1 / p mod 2^52`, by Newton's iteration.
pub const NEGATIVE_INVERSE: u64 = {
    let mut inverse = 1u64;
    while inverse.wrapping_mul(P[0]) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(inverse.wrapping_mul(P[0])));
    }
    inverse.wrapping_neg() & MASK
};

/// Just under `2^416 / p`. Times a value's top limb, its high half estimates `value / p` from below.
pub const RECIPROCAL: u64 =
    ((1u128 << (2 * BITS)) / (((P[7] as u128) << BITS) + P[6] as u128 + 1)) as u64;

/// `a + sign b`. The top limb keeps the sign of the result.
const fn add(a: Constant, b: Constant, sign: i64) -> Constant {
    let (mut sum, mut carry, mut i) = ([0; 8], 0, 0);
    while i < 8 {
        let limb = a[i] as i64 + sign * b[i] as i64 + carry;
        sum[i] = if i < 7 { limb as u64 & MASK } else { limb as u64 };
        (carry, i) = (limb >> BITS, i + 1);
    }
    sum
}

/// Modulo p.
pub const fn power_of_two(mut exponent: i32) -> Constant {
    let mut value = [1, 0, 0, 0, 0, 0, 0, 0];
    while exponent > 0 {
        let doubled = add(value, value, 1);
        let reduced = add(doubled, P, -1);
        value = if (reduced[7] as i64) < 0 { doubled } else { reduced };
        exponent -= 1;
    }
    while exponent < 0 {
        let even = add(value, P, (value[0] & 1) as i64);
        let mut i = 0;
        while i < 8 {
            let above = if i < 7 { even[i + 1] & 1 } else { 0 };
            value[i] = even[i] >> 1 | above << (BITS - 1);
            i += 1;
        }
        exponent += 1;
    }
    value
}
