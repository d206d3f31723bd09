//! A single element of Fp12 with its six coefficients in six slots.
//!
//! A batch ends in one final exponentiation, which has no neighbours to share the slots with.

use std::array::from_fn;

use blst::blst_fp12;

use super::{Ifma, SLOTS, limbs};
use crate::field::{Field, Mask, Quadratic};
use crate::portable::{FROBENIUS, coefficient, invert_fp12};
use crate::simd::final_exp::Exponentiable;
use crate::simd::fp::Fp;
use crate::simd::fp2::{self, Scratch};

type Fp2 = fp2::Fp2<Ifma>;

const ODD_POWERS: Mask = 0b10_1010;
const HIGH_POWERS: Mask = 0b11_1000;

/// Slot `k` holds the coefficient of `w^k`. The last two slots are never read into the others.
#[derive(Clone, Copy)]
pub(super) struct Sliced(Fp2);

impl Fp2 {
    /// Slot `k` of the result is slot `from[k]`.
    #[inline(always)]
    fn permute(&self, from: [i64; SLOTS]) -> Self {
        let real = Fp(Ifma(slots!(limbs::permute(&self.real.0.0, from))));
        Self { real, imaginary: Fp(Ifma(slots!(limbs::permute(&self.imaginary.0.0, from)))) }
    }
}

impl Sliced {
    pub(super) fn load(value: &blst_fp12) -> Self {
        Self(Fp2::load(|slot| coefficient(value, slot % 6)))
    }

    pub(super) fn store(&self) -> blst_fp12 {
        let mut value = blst_fp12::default();
        self.0.store(|power, coefficient| {
            if power < 6 {
                value.fp6[power % 2].fp2[power / 2] = coefficient;
            }
        });
        value
    }

    /// Multiplies by `w^power`.
    #[inline(always)]
    fn rotate(&self, power: usize) -> Fp2 {
        let moved = self.0.permute(from_fn(|slot| ((slot + 6 - power) % 6) as i64));
        Fp2::select((1 << power) - 1, &moved.times_xi(), &moved)
    }
}

impl Exponentiable for Sliced {
    fn times(&self, other: &Self) -> Self {
        let mut product = *self;
        Scratch::with(|mut scratch| {
            product.0.set_dot(&from_fn::<_, 6, _>(|power| {
                let coefficient = factor_in!(scratch, self.0.permute([power as i64; SLOTS]));
                (coefficient, factor_in!(scratch, other.rotate(power)))
            }));
        });
        product
    }

    fn inverse(&self) -> Self {
        Self::load(&invert_fp12(&self.store()))
    }

    fn conjugated(&self) -> Self {
        Self(self.0.negate_where(ODD_POWERS))
    }

    fn frobenius(&self) -> Self {
        Self(self.0.conjugate() * Fp2::load(|slot| &FROBENIUS[slot % 6]))
    }

    /// The squaring in `fp12`, whose six products are one here.
    fn cyclotomic_square(&mut self) {
        Fp2::kernel(
            #[inline(always)]
            || {
                let f = self.0;
                let (a, b) =
                    (f.permute([0, 1, 2, 0, 1, 2, 0, 0]), f.permute([3, 4, 5, 3, 4, 5, 0, 0]));
                let both = Fp2::select(HIGH_POWERS, &(a + b), &a)
                    * Fp2::select(HIGH_POWERS, &(a + b.times_xi()), &b);
                let product = both.permute([0, 2, 1, 0, 2, 1, 0, 0]);
                let cross = both.permute([3, 5, 4, 3, 5, 4, 0, 0]);
                let even = cross - product - product.times_xi();
                let odd = Fp2::select(0b10, &product.times_xi(), &product).double();
                let square = Fp2::select(ODD_POWERS, &odd, &even);
                self.0 = (square.triple() - f.negate_where(ODD_POWERS).double()).tidy();
            },
        );
    }
}
