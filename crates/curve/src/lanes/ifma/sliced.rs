//! A single element of Fp12 with its six coefficients in six lanes.
//!
//! A batch ends in one final exponentiation, which has no neighbours to share the lanes with.

use std::array::from_fn;

use blst::blst_fp12;

use super::{Ifma, LANES, limbs};
use crate::field::{Field, Mask, Quadratic};
use crate::lanes::final_exp::Exponentiable;
use crate::lanes::fp::Fp;
use crate::lanes::fp2::{self, Shelf};
use crate::portable::{FROBENIUS, coefficient, invert_fp12};

type Fp2 = fp2::Fp2<Ifma>;

const ODD_POWERS: Mask = 0b10_1010;
const HIGH_POWERS: Mask = 0b11_1000;

/// Lane `k` holds the coefficient of `w^k`. The last two lanes are never read into the others.
#[derive(Clone, Copy)]
pub(super) struct Sliced(Fp2);

impl Fp2 {
    /// Lane `k` of the result is lane `from[k]`.
    #[inline(always)]
    fn permute(&self, from: [i64; LANES]) -> Self {
        let real = Fp(Ifma(lanes!(limbs::permute(&self.real.0.0, from))));
        Self { real, imaginary: Fp(Ifma(lanes!(limbs::permute(&self.imaginary.0.0, from)))) }
    }
}

impl Sliced {
    pub(super) fn load(value: &blst_fp12) -> Self {
        Self(Fp2::load(|lane| coefficient(value, lane % 6)))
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
        let moved = self.0.permute(from_fn(|lane| ((lane + 6 - power) % 6) as i64));
        Fp2::select((1 << power) - 1, &moved.times_xi(), &moved)
    }
}

impl Exponentiable for Sliced {
    fn times(&self, other: &Self) -> Self {
        let mut product = *self;
        Shelf::with(|mut shelf| {
            product.0.set_dot(&from_fn::<_, 6, _>(|power| {
                let coefficient = shelve!(shelf, self.0.permute([power as i64; LANES]));
                (coefficient, shelve!(shelf, other.rotate(power)))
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
        Self(self.0.conjugate() * Fp2::load(|lane| &FROBENIUS[lane % 6]))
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
