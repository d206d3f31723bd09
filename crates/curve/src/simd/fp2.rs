//! The quadratic extension in slots.

use std::mem::MaybeUninit;
use std::ops::{Add, Mul, Neg, Sub};
use std::slice;

use blst::blst_fp2;

use super::Limbs;
use super::fp::Fp;
use crate::field::{Field, Mask, Quadratic, invert_by_norms};

#[derive(Clone, Copy)]
pub(crate) struct Fp2<L> {
    pub(super) real: Fp<L>,
    pub(super) imaginary: Fp<L>,
}

/// The three operands of Karatsuba's product.
pub(crate) struct Factor2<L: Limbs> {
    pub(super) real: L::Factor,
    pub(super) imaginary: L::Factor,
    pub(super) sum: L::Factor,
}

/// Room for the factors of one multiplication in Fp12. Each is over a kilobyte, so it is built in place and
/// never moved.
pub(super) struct Scratch<'a, L: Limbs>(slice::IterMut<'a, MaybeUninit<Factor2<L>>>);

impl<'a, L: Limbs> Scratch<'a, L> {
    #[inline(always)]
    pub fn with<R>(work: impl FnOnce(Scratch<L>) -> R) -> R {
        work(Scratch([const { MaybeUninit::uninit() }; 12].iter_mut()))
    }

    #[inline(always)]
    pub fn factor(&mut self, value: impl FnOnce() -> Fp2<L>) -> &'a Factor2<L> {
        let place = self.0.next().expect("no product has more than twelve factors");
        Fp::<L>::kernel(
            #[inline(always)]
            || &*place.write(value().factor()),
        )
    }
}

impl<L: Limbs> Fp2<L> {
    #[inline(always)]
    pub(super) fn new(real: L, imaginary: L) -> Self {
        Self { real: Fp(real), imaginary: Fp(imaginary) }
    }

    #[inline(always)]
    pub(super) fn parts(&self) -> [&L; 2] {
        [&self.real.0, &self.imaginary.0]
    }

    #[inline(always)]
    pub(super) fn factor(&self) -> Factor2<L> {
        slots!(L::complex_factor(&self.real.0, &self.imaginary.0))
    }

    /// Becomes the sum of the pairs' products.
    #[inline(always)]
    pub(super) fn set_dot(&mut self, pairs: &[(&Factor2<L>, &Factor2<L>)]) {
        slots!(L::complex_dot(self, None, pairs));
    }

    #[inline(always)]
    pub(super) fn times_xi(self) -> Self {
        Self { real: self.real - self.imaginary, imaginary: self.real + self.imaginary }
    }
}

impl<L: Limbs> Add for Fp2<L> {
    type Output = Self;
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self { real: self.real + other.real, imaginary: self.imaginary + other.imaginary }
    }
}

impl<L: Limbs> Sub for Fp2<L> {
    type Output = Self;
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self { real: self.real - other.real, imaginary: self.imaginary - other.imaginary }
    }
}

impl<L: Limbs> Neg for Fp2<L> {
    type Output = Self;
    #[inline(always)]
    fn neg(self) -> Self {
        Self::zero() - self
    }
}

impl<L: Limbs> Mul for Fp2<L> {
    type Output = Self;
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        slots!(L::complex_multiply(&self, &other))
    }
}

impl<L: Limbs> Field for Fp2<L> {
    type Plain = blst_fp2;
    const SLOTS: usize = L::SLOTS;

    #[inline(always)]
    fn kernel<R>(formula: impl FnOnce() -> R) -> R {
        Fp::<L>::kernel(formula)
    }

    #[inline(always)]
    fn zero() -> Self {
        Self { real: Fp::zero(), imaginary: Fp::zero() }
    }

    #[inline(always)]
    fn one() -> Self {
        Self { real: Fp::one(), imaginary: Fp::zero() }
    }

    #[inline(always)]
    fn load<'a>(slot: impl Fn(usize) -> &'a blst_fp2) -> Self {
        Self { real: Fp::load(|i| &slot(i).fp[0]), imaginary: Fp::load(|i| &slot(i).fp[1]) }
    }

    #[inline(always)]
    fn splat(value: &blst_fp2) -> Self {
        Self { real: Fp::splat(&value.fp[0]), imaginary: Fp::splat(&value.fp[1]) }
    }

    #[inline(always)]
    fn store(&self, mut slot: impl FnMut(usize, blst_fp2)) {
        let reals = slots!(self.real.0.store());
        self.imaginary
            .store(|i, imaginary| slot(i, blst_fp2 { fp: [reals.as_ref()[i], imaginary] }));
    }

    #[inline(always)]
    fn square(&self) -> Self {
        slots!(L::complex_square(self))
    }

    #[inline(always)]
    fn sum_of_products(a: &Self, b: &Self, c: &Self, d: &Self) -> Self {
        let mut sum = Self::zero();
        sum.set_dot(&[(&a.factor(), &b.factor()), (&c.factor(), &d.factor())]);
        sum
    }

    fn invert_nonzero(values: &mut [Self]) -> bool {
        invert_by_norms(values)
    }

    #[inline(always)]
    fn tidy(self) -> Self {
        Self { real: self.real.tidy(), imaginary: self.imaginary.tidy() }
    }

    fn zero_slots(&self) -> Mask {
        self.real.zero_slots() & self.imaginary.zero_slots()
    }

    #[inline(always)]
    fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self {
        Self {
            real: Fp::select(mask, &if_set.real, &if_clear.real),
            imaginary: Fp::select(mask, &if_set.imaginary, &if_clear.imaginary),
        }
    }

    #[inline(always)]
    fn times_quarter_b(self) -> Self {
        self.times_xi()
    }
}

impl<L: Limbs> Quadratic<Fp<L>> for Fp2<L> {
    #[inline(always)]
    fn scale(&self, by: &Fp<L>) -> Self {
        Self { real: self.real * *by, imaginary: self.imaginary * *by }
    }

    #[inline(always)]
    fn conjugate(self) -> Self {
        Self { real: self.real, imaginary: -self.imaginary }
    }

    #[inline(always)]
    fn norm(&self) -> Fp<L> {
        Fp::sum_of_products(&self.real, &self.real, &self.imaginary, &self.imaginary)
    }
}
