//! The engine with one slot: thin wrappers around blst's field arithmetic.

use std::mem::MaybeUninit;
use std::ops::{Add, Mul, Neg, Sub};
use std::sync::LazyLock;

use blst::*;

#[cfg(target_family = "wasm")]
use self::in_wasm::{blst_fp_mul, blst_fp_sqr, blst_fp2_mul, blst_fp2_sqr};
use crate::field::{
    Dodecic, Field, Mask, Plain, Quadratic, Tower, has_slot, invert_by_norms, invert_by_product,
};

/// Calls a blst function whose first parameter is its result.
macro_rules! call {
    ($function:ident($($argument:expr),*)) => {{
        let mut result = MaybeUninit::uninit();
        // SAFETY: the arguments are references or plain values, and each function named in this
        // file writes the whole of its result and keeps no pointer.
        unsafe {
            $function(result.as_mut_ptr(), $($argument),*);
            result.assume_init()
        }
    }};
}

/// Calls a blst function that replaces its first operand.
macro_rules! update {
    ($function:ident($target:expr, $argument:expr)) => {{
        let target = &raw mut $target;
        // SAFETY: the pointer comes from a reference, and blst lets a result overwrite an operand.
        unsafe { $function(target, target, $argument) }
    }};
}

/// These take the place of blst's own, and like those let a result overwrite an operand.
#[cfg(target_family = "wasm")]
mod in_wasm {
    use super::{Field, Fp, blst_fp, blst_fp2};
    use crate::narrow::product;

    pub unsafe fn blst_fp_mul(result: *mut blst_fp, a: *const blst_fp, b: *const blst_fp) {
        unsafe { *result = product(&*a, &*b) }
    }

    pub unsafe fn blst_fp_sqr(result: *mut blst_fp, a: *const blst_fp) {
        unsafe { blst_fp_mul(result, a, a) }
    }

    pub unsafe fn blst_fp2_mul(result: *mut blst_fp2, a: *const blst_fp2, b: *const blst_fp2) {
        let [[a, b], [c, d]] = unsafe { [(*a).fp.map(Fp), (*b).fp.map(Fp)] };
        let (reals, imaginaries) = (a * c, b * d);
        let fp = [(reals - imaginaries).0, ((a + b) * (c + d) - reals - imaginaries).0];
        unsafe { *result = blst_fp2 { fp } }
    }

    pub unsafe fn blst_fp2_sqr(result: *mut blst_fp2, a: *const blst_fp2) {
        let [a, b] = unsafe { (*a).fp.map(Fp) };
        unsafe { *result = blst_fp2 { fp: [((a + b) * (a - b)).0, (a.double() * b).0] } }
    }
}

pub(crate) struct Portable;

impl Tower for Portable {
    type Fp = Fp;
    type Fp2 = Fp2;
    type Fp12 = blst_fp12;

    fn final_exponentiation(value: &blst_fp12) -> blst_fp12 {
        value.final_exp()
    }
}

/// `2^384 mod p`, which is one in blst's Montgomery form.
const ONE: blst_fp = blst_fp {
    l: [
        0x7609_0000_0002_fffd,
        0xebf4_000b_c40c_0002,
        0x5f48_9857_53c7_58ba,
        0x77ce_5853_7052_5745,
        0x5c07_1a97_a256_ec6d,
        0x15f6_5ec3_fa80_e493,
    ],
};

macro_rules! wrap {
    ($name:ident($plain:ty), one: $one:expr, times_quarter_b: $quarter_b:expr, invert_nonzero: $invert:expr,
     $add:ident, $sub:ident, $cneg:ident, $mul:ident, $sqr:ident,
     $triple:ident, $shift:ident) => {
        #[derive(Clone, Copy)]
        pub(crate) struct $name(pub $plain);

        wrap!($name: Add, add, $add);
        wrap!($name: Sub, sub, $sub);
        wrap!($name: Mul, mul, $mul);

        impl Neg for $name {
            type Output = Self;
            #[inline(always)]
            fn neg(self) -> Self {
                self.negate_where(1)
            }
        }

        impl Field for $name {
            type Plain = $plain;
            const SLOTS: usize = 1;

            #[inline(always)]
            fn kernel<R>(formula: impl FnOnce() -> R) -> R {
                formula()
            }
            #[inline(always)]
            fn zero() -> Self {
                Self(Default::default())
            }
            #[inline(always)]
            fn one() -> Self {
                Self($one)
            }
            #[inline(always)]
            fn load<'a>(slot: impl Fn(usize) -> &'a $plain) -> Self {
                Self(*slot(0))
            }
            #[inline(always)]
            fn splat(value: &$plain) -> Self {
                Self(*value)
            }
            #[inline(always)]
            fn store(&self, mut slot: impl FnMut(usize, $plain)) {
                slot(0, self.0);
            }
            #[inline(always)]
            fn square(&self) -> Self {
                Self(call!($sqr(&self.0)))
            }
            #[inline(always)]
            fn sum_of_products(a: &Self, b: &Self, c: &Self, d: &Self) -> Self {
                *a * *b + *c * *d
            }
            fn invert_nonzero(values: &mut [Self]) -> bool {
                $invert(values)
            }
            #[inline(always)]
            fn tidy(self) -> Self {
                self
            }
            #[inline(always)]
            fn zero_slots(&self) -> Mask {
                Mask::from(self.0.is_zero())
            }
            #[inline(always)]
            fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self {
                *std::hint::select_unpredictable(has_slot(mask, 0), if_set, if_clear)
            }
            #[inline(always)]
            fn triple(self) -> Self {
                Self(call!($triple(&self.0)))
            }
            #[inline(always)]
            fn shift(self, bits: usize) -> Self {
                // blst's loop runs at least once, and would count down from zero.
                if bits == 0 { self } else { Self(call!($shift(&self.0, bits))) }
            }
            #[inline(always)]
            fn negate_where(self, mask: Mask) -> Self {
                Self(call!($cneg(&self.0, has_slot(mask, 0))))
            }
            #[inline(always)]
            fn multiply_by(&mut self, other: &Self) {
                update!($mul(self.0, &other.0));
            }
            #[inline(always)]
            fn subtract(&mut self, other: &Self) {
                update!($sub(self.0, &other.0));
            }
            #[inline(always)]
            fn set_to_square(&mut self, of: &Self) {
                // SAFETY: both pointers come from references.
                unsafe { $sqr(&mut self.0, &of.0) }
            }
            #[inline(always)]
            fn negate_slots(&mut self, mask: Mask) {
                update!($cneg(self.0, has_slot(mask, 0)));
            }
            #[inline(always)]
            fn times_quarter_b(self) -> Self {
                $quarter_b(self)
            }
        }
    };
    ($name:ident: $operator:ident, $method:ident, $function:ident) => {
        impl $operator for $name {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(call!($function(&self.0, &other.0)))
            }
        }
    };
}

wrap!(Fp(blst_fp), one: ONE, times_quarter_b: std::convert::identity,
    invert_nonzero: |values| invert_by_product(values, Fp::invert),
    blst_fp_add, blst_fp_sub, blst_fp_cneg, blst_fp_mul, blst_fp_sqr,
    blst_fp_mul_by_3, blst_fp_lshift);
wrap!(Fp2(blst_fp2), one: blst_fp2 { fp: [ONE, Fp::zero().0] }, times_quarter_b: Fp2::times_xi,
    invert_nonzero: invert_by_norms,
    blst_fp2_add, blst_fp2_sub, blst_fp2_cneg, blst_fp2_mul, blst_fp2_sqr,
    blst_fp2_mul_by_3, blst_fp2_lshift);

impl Fp {
    pub fn invert(&self) -> Option<Self> {
        (!self.0.is_zero()).then(|| Self(call!(blst_fp_eucl_inverse(&self.0))))
    }
}

impl Fp2 {
    #[inline(always)]
    fn with_parts(&self, change: impl FnOnce(Fp, Fp) -> [Fp; 2]) -> Self {
        let [real, imaginary] = change(Fp(self.0.fp[0]), Fp(self.0.fp[1]));
        Self(blst_fp2 { fp: [real.0, imaginary.0] })
    }

    #[inline(always)]
    fn times_xi(self) -> Self {
        self.with_parts(|real, imaginary| [real - imaginary, real + imaginary])
    }
}

impl Quadratic<Fp> for Fp2 {
    #[inline(always)]
    fn scale(&self, by: &Fp) -> Self {
        self.with_parts(|real, imaginary| [real * *by, imaginary * *by])
    }

    fn conjugate(self) -> Self {
        self.with_parts(|real, imaginary| [real, -imaginary])
    }

    #[inline(always)]
    fn norm(&self) -> Fp {
        Fp(self.0.fp[0]).square() + Fp(self.0.fp[1]).square()
    }
}

impl Dodecic<Fp2> for blst_fp12 {
    fn one() -> Self {
        Self::default()
    }

    fn load<'a>(slot: impl Fn(usize) -> &'a Self) -> Self {
        *slot(0)
    }

    fn store(&self, mut slot: impl FnMut(usize, blst_fp12)) {
        slot(0, *self);
    }

    fn square(&mut self) {
        *self = call!(blst_fp12_sqr(self));
    }

    fn times(&self, other: &Self) -> Self {
        *self * *other
    }

    fn conjugate(&self) -> Self {
        let odd = self.fp6[1].fp2.map(|coefficient| (-Fp2(coefficient)).0);
        Self { fp6: [self.fp6[0], blst_fp6 { fp2: odd }] }
    }

    #[inline]
    fn mul_by_line(&mut self, line: &[Fp2; 3]) {
        let line = blst_fp6 { fp2: [line[0].0, line[1].0, line[2].0] };
        let value = &raw mut *self;
        // SAFETY: both pointers come from references, and blst lets a result overwrite an operand.
        unsafe { blst_fp12_mul_by_xy00z0(value, value, &line) }
    }

    #[inline]
    fn mul_by_monic_line(&mut self, line: &[Fp2; 2]) {
        self.mul_by_line(&[line[0], line[1], Fp2::one()]);
    }

    fn final_exponentiation(&self) -> Self {
        self.final_exp()
    }
}

/// Zero gives zero.
#[cfg(target_arch = "x86_64")]
pub(crate) fn invert_fp12(value: &blst_fp12) -> blst_fp12 {
    call!(blst_fp12_inverse(value))
}

/// The coefficient of `w^power`.
pub(crate) fn coefficient(value: &blst_fp12, power: usize) -> &blst_fp2 {
    &value.fp6[power % 2].fp2[power / 2]
}

/// `ξ^(k (p - 1) / 6)` for `k` below six: what raising to the power `p` multiplies `w^k` by.
pub(crate) static FROBENIUS: LazyLock<[blst_fp2; 6]> = LazyLock::new(|| {
    let ones = blst_fp12 { fp6: [blst_fp6 { fp2: [Fp2::one().0; 3] }; 2] };
    let raised = call!(blst_fp12_frobenius_map(&ones, 1));
    std::array::from_fn(|power| *coefficient(&raised, power))
});

/// Starts to bring a value into the cache, where the processor has a way to ask.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(64).chain([size_of::<T>() - 1]) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE, and a prefetch reads nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(value).cast::<i8>().add(offset)) }
    }
    let _ = value;
}
