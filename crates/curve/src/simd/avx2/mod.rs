//! The engine with four slots, on AVX2.

mod constants;
mod limbs;

use blst::{blst_fp, blst_fp12};

use super::fp::Fp;
use super::fp2::{Factor2, Fp2};
use super::fp12::Fp12;
use crate::field::{Mask, Plain, Tower, mask_of};
use limbs::{Factor, Wide, factor, karatsuba, plus_product, product, reduce};

const SLOTS: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct Avx2(limbs::Limbs);

impl Tower for Avx2 {
    type Fp = Fp<Self>;
    type Fp2 = Fp2<Self>;
    type Fp12 = Fp12<Self>;

    fn final_exponentiation(value: &blst_fp12) -> blst_fp12 {
        value.final_exp()
    }
}

impl super::Limbs for Avx2 {
    type Factor = Factor;
    /// Karatsuba's three products.
    type Unreduced = [Wide; 3];
    const SLOTS: usize = SLOTS;

    #[target_feature(enable = "avx2")]
    unsafe fn kernel<R>(formula: impl FnOnce() -> R) -> R {
        formula()
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn zero() -> Self {
        Self(limbs::constant(&[0; 14]))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn one() -> Self {
        Self(limbs::constant(&constants::ONE))
    }

    #[inline(always)]
    unsafe fn load<'a>(slot: impl Fn(usize) -> &'a blst_fp) -> Self {
        let all = [slot(0), slot(1), slot(2), slot(3)];
        Self(slots!(limbs::load(all)))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn splat(value: &blst_fp) -> Self {
        Self(limbs::load([value; SLOTS]))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn store(&self) -> impl AsRef<[blst_fp]> {
        limbs::store(&self.0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn add(&self, other: &Self) -> Self {
        Self(limbs::add(&self.0, &other.0))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn sub(&self, other: &Self) -> Self {
        Self(limbs::sub(&self.0, &other.0))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self {
        Self(limbs::select(mask, &if_set.0, &if_clear.0))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn tidy(&self) -> Self {
        Self(limbs::tidy(&self.0))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn zero_slots(&self) -> Mask {
        let values = limbs::store(&self.0);
        mask_of(SLOTS, |slot| values[slot].is_zero())
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn complex_factor(real: &Self, imaginary: &Self) -> Factor2<Self> {
        let (real, imaginary) = (factor(&real.0), factor(&imaginary.0));
        Factor2 { real, imaginary, sum: limbs::factor_sum(&real, &imaginary) }
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn multiply(a: &Self, b: &Self) -> Self {
        Self(reduce(&product(&factor(&a.0), &factor(&b.0))))
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn square(a: &Self) -> Self {
        Self(reduce(&limbs::square(&factor(&a.0))))
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn dot(a: &Self, b: &Self, c: &Self, d: &Self) -> Self {
        let first = product(&factor(&a.0), &factor(&b.0));
        Self(reduce(&plus_product(&first, &factor(&c.0), &factor(&d.0))))
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn complex_multiply(left: &Fp2<Self>, right: &Fp2<Self>) -> Fp2<Self> {
        let [reals, imaginaries, sums] =
            &slots!(Self::complex_product(&left.factor(), &right.factor()));
        let [real, imaginary] = &karatsuba(reals, imaginaries, sums);
        Fp2 { real: Fp(Self(reduce(real))), imaginary: Fp(Self(reduce(imaginary))) }
    }

    /// A sum and a difference of factors have limbs twice as large, for which one product has room.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn complex_square(value: &Fp2<Self>) -> Fp2<Self> {
        let Factor2 { real, imaginary, sum } = &value.factor();
        Fp2 {
            real: Fp(Self(reduce(&product(sum, &limbs::factor_difference(real, imaginary))))),
            imaginary: Fp(Self(reduce(&product(&limbs::factor_sum(real, real), imaginary)))),
        }
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn complex_product(a: &Factor2<Self>, b: &Factor2<Self>) -> [Wide; 3] {
        [product(&a.real, &b.real), product(&a.imaginary, &b.imaginary), product(&a.sum, &b.sum)]
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    unsafe fn complex_dot(
        sum: &mut Fp2<Self>,
        start: Option<&[Wide; 3]>,
        pairs: &[(&Factor2<Self>, &Factor2<Self>)],
    ) {
        debug_assert!(pairs.len() + usize::from(start.is_some()) <= 3);
        let ((a, b), rest) = pairs.split_first().expect("there is a pair");
        let so_far = &match start {
            None => slots!(Self::complex_product(a, b)),
            Some([reals, imaginaries, sums]) => [
                plus_product(reals, &a.real, &b.real),
                plus_product(imaginaries, &a.imaginary, &b.imaginary),
                plus_product(sums, &a.sum, &b.sum),
            ],
        };
        if !rest.is_empty() {
            return slots!(Self::complex_dot(sum, Some(so_far), rest));
        }
        let [real, imaginary] = &karatsuba(&so_far[0], &so_far[1], &so_far[2]);
        limbs::set_reduced(&mut sum.real.0.0, real);
        limbs::set_reduced(&mut sum.imaginary.0.0, imaginary);
    }
}

#[cfg(test)]
mod tests {
    use super::constants::{HALF, P};
    use super::*;
    use crate::Engine;
    use crate::field::Field;
    use crate::simd::fp2::Scratch;

    /// No value that can be loaded comes near the limit of a column, so these are made limb by limb.
    #[test]
    fn the_fullest_columns_do_not_overflow() {
        if Engine::avx2().is_none() {
            return crate::engine::report_skipped();
        }
        let extreme = |negative: bool| {
            let mut limbs = [HALF - 1; 14];
            limbs[13] = P[13] << 9;
            Fp(Avx2(slots!(limbs::constant(&limbs.map(|limb| if negative {
                -limb
            } else {
                limb
            })))))
        };
        for signs in 0..16 {
            let [a, b] = [signs, signs >> 2].map(|signs| Fp2 {
                real: extreme(signs & 1 == 1),
                imaginary: extreme(signs & 2 == 2),
            });
            let mut sum = Fp2::zero();
            Scratch::with(|mut scratch| {
                sum.set_dot(&[(scratch.factor(|| a), scratch.factor(|| b)); 3])
            });
            assert_eq!((sum - (a.tidy() * b.tidy()).triple()).zero_slots(), 0b1111);
            assert_eq!((a.square() - a.tidy() * a.tidy()).zero_slots(), 0b1111);
        }
    }
}
