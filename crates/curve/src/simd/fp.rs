//! The base field in slots.

use std::ops::{Add, Mul, Neg, Sub};

use blst::blst_fp;

use super::Limbs;
use crate::field::{Field, Mask, invert_by_product};
use crate::portable;

#[derive(Clone, Copy)]
pub(crate) struct Fp<L>(pub(super) L);

impl<L: Limbs> Add for Fp<L> {
    type Output = Self;
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(slots!(self.0.add(&other.0)))
    }
}

impl<L: Limbs> Sub for Fp<L> {
    type Output = Self;
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(slots!(self.0.sub(&other.0)))
    }
}

impl<L: Limbs> Neg for Fp<L> {
    type Output = Self;
    #[inline(always)]
    fn neg(self) -> Self {
        Self::zero() - self
    }
}

impl<L: Limbs> Mul for Fp<L> {
    type Output = Self;
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(slots!(L::multiply(&self.0, &other.0)))
    }
}

impl<L: Limbs> Field for Fp<L> {
    type Plain = blst_fp;
    const SLOTS: usize = L::SLOTS;

    #[inline(always)]
    fn kernel<R>(formula: impl FnOnce() -> R) -> R {
        slots!(L::kernel(formula))
    }

    #[inline(always)]
    fn zero() -> Self {
        Self(slots!(L::zero()))
    }

    #[inline(always)]
    fn one() -> Self {
        Self(slots!(L::one()))
    }

    #[inline(always)]
    fn load<'a>(slot: impl Fn(usize) -> &'a blst_fp) -> Self {
        Self(slots!(L::load(slot)))
    }

    #[inline(always)]
    fn splat(value: &blst_fp) -> Self {
        Self(slots!(L::splat(value)))
    }

    #[inline(always)]
    fn store(&self, mut slot: impl FnMut(usize, blst_fp)) {
        let values = slots!(self.0.store());
        values.as_ref().iter().enumerate().for_each(|(index, value)| slot(index, *value));
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self(slots!(L::square(&self.0)))
    }

    #[inline(always)]
    fn sum_of_products(a: &Self, b: &Self, c: &Self, d: &Self) -> Self {
        Self(slots!(L::dot(&a.0, &b.0, &c.0, &d.0)))
    }

    /// The slots share one inversion in blst, which is far cheaper than raising them to `p - 2`.
    fn invert_nonzero(values: &mut [Self]) -> bool {
        invert_by_product(values, |product| {
            let mut slots = Vec::with_capacity(L::SLOTS);
            product.store(|_, value| slots.push(portable::Fp(value)));
            Field::invert_nonzero(&mut slots).then(|| Self::load(|slot| &slots[slot].0))
        })
    }

    #[inline(always)]
    fn tidy(self) -> Self {
        Self(slots!(self.0.tidy()))
    }

    fn zero_slots(&self) -> Mask {
        slots!(self.0.zero_slots())
    }

    #[inline(always)]
    fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self {
        Self(slots!(L::select(mask, &if_set.0, &if_clear.0)))
    }

    #[inline(always)]
    fn times_quarter_b(self) -> Self {
        self
    }
}
