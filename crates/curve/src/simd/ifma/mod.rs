//! The engine with eight slots, on AVX-512 IFMA.

pub(super) mod constants;
mod limbs;
mod sliced;

use std::arch::x86_64::{_mm512_add_epi64 as plus, _mm512_sub_epi64 as minus};

use blst::{blst_fp, blst_fp12};

use super::final_exp::final_exponentiation;
use super::fp::Fp;
use super::fp2::{Factor2, Fp2};
use super::fp12::Fp12;
use crate::field::{Mask, Tower};
use limbs::{Factor, Wide, add_wide, no_columns, plus_product, products, reduce, sub_wide};

const SLOTS: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct Ifma(limbs::Limbs);

impl Tower for Ifma {
    type Fp = Fp<Self>;
    type Fp2 = Fp2<Self>;
    type Fp12 = Fp12<Self>;

    fn final_exponentiation(value: &blst_fp12) -> blst_fp12 {
        final_exponentiation(&sliced::Sliced::load(value)).store()
    }
}

impl super::Limbs for Ifma {
    type Factor = Factor;
    /// The real and imaginary parts.
    type Unreduced = [Wide; 2];
    const SLOTS: usize = SLOTS;

    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn kernel<R>(formula: impl FnOnce() -> R) -> R {
        formula()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn zero() -> Self {
        Self(limbs::constant(&[0; 8]))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn one() -> Self {
        Self(limbs::constant(&constants::ONE))
    }

    #[inline(always)]
    unsafe fn load<'a>(slot: impl Fn(usize) -> &'a blst_fp) -> Self {
        let all = [slot(0), slot(1), slot(2), slot(3), slot(4), slot(5), slot(6), slot(7)];
        Self(slots!(limbs::load(all)))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn splat(value: &blst_fp) -> Self {
        Self(limbs::load_one(value))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn store(&self) -> impl AsRef<[blst_fp]> {
        limbs::store(&self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn add(&self, other: &Self) -> Self {
        Self(limbs::add(&self.0, &other.0))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn sub(&self, other: &Self) -> Self {
        Self(limbs::sub(&self.0, &other.0))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self {
        Self(limbs::select(mask, &if_set.0, &if_clear.0))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn tidy(&self) -> Self {
        Self(limbs::tidy(&self.0))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn zero_slots(&self) -> Mask {
        limbs::zero_slots(&self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn complex_factor(real: &Self, imaginary: &Self) -> Factor2<Self> {
        let sum = limbs::factor(&limbs::add(&real.0, &imaginary.0));
        Factor2 { real: limbs::factor(&real.0), imaginary: limbs::factor(&imaginary.0), sum }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn multiply(Self(a): &Self, Self(b): &Self) -> Self {
        Self(reduce(|| plus_product(no_columns(), |i| a[i], |i| b[i])))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn square(Self(a): &Self) -> Self {
        Self(reduce(|| limbs::square(a)))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn dot(Self(a): &Self, Self(b): &Self, Self(c): &Self, Self(d): &Self) -> Self {
        let first = plus_product(no_columns(), |i| a[i], |i| b[i]);
        Self(reduce(|| plus_product(first, |i| c[i], |i| d[i])))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn complex_multiply(left: &Fp2<Self>, right: &Fp2<Self>) -> Fp2<Self> {
        let ([Self(a), Self(b)], [Self(c), Self(d)]) = (left.parts(), right.parts());
        let reals = plus_product(no_columns(), |i| a[i], |i| c[i]);
        let imaginaries = plus_product(no_columns(), |i| b[i], |i| d[i]);
        let both = add_wide(&reals, &imaginaries);
        let real = reduce(|| sub_wide(&reals, &imaginaries));
        let sums = plus_product(no_columns(), |i| plus(a[i], b[i]), |i| plus(c[i], d[i]));
        Fp2::new(Self(real), Self(reduce(|| sub_wide(&sums, &both))))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn complex_square(value: &Fp2<Self>) -> Fp2<Self> {
        let [Self(a), Self(b)] = value.parts();
        let real =
            reduce(|| plus_product(no_columns(), |i| plus(a[i], b[i]), |i| minus(a[i], b[i])));
        let imaginary = reduce(|| plus_product(no_columns(), |i| plus(a[i], a[i]), |i| b[i]));
        Fp2::new(Self(real), Self(imaginary))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn complex_product(a: &Factor2<Self>, b: &Factor2<Self>) -> [Wide; 2] {
        let pair = &[(a, b)];
        let (reals, imaginaries) = (products(pair, |f| &f.real), products(pair, |f| &f.imaginary));
        let (real, both) = (sub_wide(&reals, &imaginaries), add_wide(&reals, &imaginaries));
        [real, sub_wide(&products(pair, |f| &f.sum), &both)]
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    unsafe fn complex_dot(
        sum: &mut Fp2<Self>,
        start: Option<&[Wide; 2]>,
        pairs: &[(&Factor2<Self>, &Factor2<Self>)],
    ) {
        debug_assert!(pairs.len() + usize::from(start.is_some()) <= 6);
        let (reals, imaginaries) =
            (products(pairs, |f| &f.real), products(pairs, |f| &f.imaginary));
        let (mut real, mut both) = (sub_wide(&reals, &imaginaries), add_wide(&reals, &imaginaries));
        if let Some(start) = start {
            (real, both) = (add_wide(&real, &start[0]), sub_wide(&both, &start[1]));
        }
        sum.real.0.0 = reduce(|| real);
        sum.imaginary.0.0 = reduce(|| sub_wide(&products(pairs, |f| &f.sum), &both));
    }
}

#[cfg(test)]
mod tests {
    use super::constants::P;
    use super::*;
    use crate::Engine;
    use crate::field::Field;
    use crate::simd::fp2::Scratch;

    /// A thousand products, each with every limb at its bound. No value that can be loaded comes near.
    #[test]
    fn the_largest_operands_do_not_overflow() {
        if Engine::ifma().is_none() {
            return crate::engine::report_skipped();
        }
        let extreme = |negative: bool| {
            let mut limbs = [(1 << 52) + (1 << 11); 8];
            limbs[7] = 10 * P[7];
            let value = Fp(Ifma(slots!(limbs::constant(&limbs.map(|limb| 1000 * limb)))));
            if negative { -value } else { value }
        };
        for signs in 0..16 {
            let [a, b] = [signs, signs >> 2].map(|signs| Fp2 {
                real: extreme(signs & 1 == 1),
                imaginary: extreme(signs & 2 == 2),
            });
            let (product, mut sum) = (a.tidy() * b.tidy(), Fp2::zero());
            Scratch::with(|mut scratch| {
                sum.set_dot(&[(scratch.factor(|| a), scratch.factor(|| b)); 6])
            });
            let square = a.tidy() * a.tidy();
            for error in [sum - product.triple().double(), a * b - product, a.square() - square] {
                assert_eq!(error.zero_slots(), Mask::MAX);
            }
        }
    }
}
