//! An element of Fp12 in each slot, as a polynomial in `w` modulo `w⁶ - ξ`.

use std::array::from_fn;

use blst::blst_fp12;

use super::Limbs;
use super::final_exp::{self, Exponentiable};
use super::fp2::{Fp2, Scratch};
use crate::field::{Dodecic, Field, Quadratic};
use crate::portable::{FROBENIUS, coefficient, invert_fp12};

#[derive(Clone, Copy)]
pub(crate) struct Fp12<L>([Fp2<L>; 6]);

/// The coefficients of `1`, `v` and `v²`, where `v = w²`.
type Fp6<L> = [Fp2<L>; 3];

/// Multiplies modulo `X^N - ξ` by the polynomial that has the given coefficients at the given powers.
///
/// Each coefficient of the result is one sum of products, so it is reduced once.
#[inline(always)]
fn convolve<L: Limbs, const N: usize, const M: usize>(
    value: &mut [Fp2<L>; N],
    powers: [usize; M],
    by: &[Fp2<L>; M],
) {
    Scratch::with(|mut scratch| {
        let factors: [_; N] = from_fn(|i| factor_in!(scratch, value[i]));
        let plain: [_; M] = from_fn(|j| factor_in!(scratch, by[j]));
        let wrapped: [_; M] = from_fn(|j| match powers[j] {
            0 => plain[j],
            _ => factor_in!(scratch, by[j].times_xi()),
        });
        for (power, result) in value.iter_mut().enumerate() {
            result.set_dot(&from_fn::<_, M, _>(|j| match power.checked_sub(powers[j]) {
                Some(lower) => (factors[lower], plain[j]),
                None => (factors[power + N - powers[j]], wrapped[j]),
            }));
        }
    });
}

fn fp6_mul_assign<L: Limbs>(a: &mut Fp6<L>, b: &Fp6<L>) {
    convolve(a, [0, 1, 2], b);
}

#[inline(always)]
fn fp6_add<L: Limbs>(a: &Fp6<L>, b: &Fp6<L>) -> Fp6<L> {
    [a[0] + b[0], a[1] + b[1], a[2] + b[2]]
}

#[inline(always)]
fn fp6_sub<L: Limbs>(a: &Fp6<L>, b: &Fp6<L>) -> Fp6<L> {
    [a[0] - b[0], a[1] - b[1], a[2] - b[2]]
}

#[inline(always)]
fn times_v<L: Limbs>(a: &Fp6<L>) -> Fp6<L> {
    [a[2].times_xi(), a[0], a[1]]
}

/// Squares `a + b w³` in Fp4.
#[inline(always)]
fn fp4_square<L: Limbs>(a: &Fp2<L>, b: &Fp2<L>) -> (Fp2<L>, Fp2<L>) {
    let product = *a * *b;
    let cross = (*a + *b) * (*a + b.times_xi());
    (cross - product - product.times_xi(), product.double())
}

impl<L: Limbs> Fp12<L> {
    fn slots(&self) -> Vec<blst_fp12> {
        let mut slots = vec![blst_fp12::default(); L::SLOTS];
        for (power, value) in self.0.iter().enumerate() {
            value.store(|slot, value| slots[slot].fp6[power % 2].fp2[power / 2] = value);
        }
        slots
    }

    /// The `a` and `b` of `a + b w`.
    #[inline(always)]
    fn halves(&self) -> (Fp6<L>, Fp6<L>) {
        let f = &self.0;
        ([f[0], f[2], f[4]], [f[1], f[3], f[5]])
    }

    #[inline(always)]
    fn from_halves(a: &Fp6<L>, b: &Fp6<L>) -> Self {
        Self([a[0], b[0], a[1], b[1], a[2], b[2]])
    }
}

impl<L: Limbs> Dodecic<Fp2<L>> for Fp12<L> {
    fn one() -> Self {
        Self(from_fn(|power| if power == 0 { Fp2::one() } else { Fp2::zero() }))
    }

    fn load<'a>(slot: impl Fn(usize) -> &'a blst_fp12) -> Self {
        Self(from_fn(|power| Fp2::load(|index| coefficient(slot(index), power))))
    }

    fn store(&self, mut slot: impl FnMut(usize, blst_fp12)) {
        self.slots().into_iter().enumerate().for_each(|(index, value)| slot(index, value));
    }

    fn square(&mut self) {
        Fp2::<L>::kernel(
            #[inline(always)]
            || {
                let (a, b) = self.halves();
                let (mut product, mut cross) = (a, fp6_add(&a, &b));
                fp6_mul_assign(&mut cross, &fp6_add(&a, &times_v(&b)));
                fp6_mul_assign(&mut product, &b);
                let even = fp6_sub(&fp6_sub(&cross, &product), &times_v(&product));
                *self = Self::from_halves(&even, &fp6_add(&product, &product));
            },
        );
    }

    fn times(&self, other: &Self) -> Self {
        Exponentiable::times(self, other)
    }

    fn conjugate(&self) -> Self {
        Self(from_fn(|power| if power % 2 == 0 { self.0[power] } else { -self.0[power] }))
    }

    /// Coefficients three places apart meet `line[0]` and `line[2]` crosswise, so they can share a product.
    fn mul_by_line(&mut self, [constant, second, third]: &[Fp2<L>; 3]) {
        Scratch::with(|mut scratch| {
            let f = &mut self.0;
            let factors: [_; 6] = from_fn(|i| factor_in!(scratch, f[i]));
            let common = factor_in!(scratch, *constant);
            let to_low = factor_in!(scratch, third.times_xi() - *constant);
            let to_high = factor_in!(scratch, *third - *constant);
            let (plain, wrapped) =
                (factor_in!(scratch, *second), factor_in!(scratch, second.times_xi()));
            for low in 0..3 {
                let high = low + 3;
                let shared = Fp2::<L>::kernel(
                    #[inline(always)]
                    || slots!(L::complex_product(&(f[low] + f[high]).factor(), common)),
                );
                let below = if low < 2 { (factors[low + 4], wrapped) } else { (factors[0], plain) };
                slots!(L::complex_dot(
                    &mut f[low],
                    Some(&shared),
                    &[(factors[high], to_low), below]
                ));
                let below = (factors[low + 1], plain);
                slots!(L::complex_dot(
                    &mut f[high],
                    Some(&shared),
                    &[(factors[low], to_high), below]
                ));
            }
        });
    }

    /// The term in `w³` at most doubles the value, and a Miller loop squares it every few lines.
    fn mul_by_monic_line(&mut self, line: &[Fp2<L>; 2]) {
        Fp2::<L>::kernel(
            #[inline(always)]
            || {
                let before = self.0;
                convolve(&mut self.0, [0, 2], line);
                for power in 0..3 {
                    self.0[power] = self.0[power] + before[power + 3].times_xi();
                    self.0[power + 3] = self.0[power + 3] + before[power];
                }
            },
        );
    }

    fn final_exponentiation(&self) -> Self {
        final_exp::final_exponentiation(self)
    }
}

impl<L: Limbs> Exponentiable for Fp12<L> {
    fn times(&self, other: &Self) -> Self {
        Fp2::<L>::kernel(
            #[inline(always)]
            || {
                let ((mut evens, mut odds), (c, d)) = (self.halves(), other.halves());
                let mut cross = fp6_add(&evens, &odds);
                fp6_mul_assign(&mut cross, &fp6_add(&c, &d));
                fp6_mul_assign(&mut evens, &c);
                fp6_mul_assign(&mut odds, &d);
                let odd = fp6_sub(&fp6_sub(&cross, &evens), &odds);
                Self::from_halves(&fp6_add(&evens, &times_v(&odds)), &odd)
            },
        )
    }

    fn inverse(&self) -> Self {
        let inverses: Vec<_> = self.slots().iter().map(invert_fp12).collect();
        Self::load(|slot| &inverses[slot])
    }

    fn conjugated(&self) -> Self {
        self.conjugate()
    }

    fn frobenius(&self) -> Self {
        Self(from_fn(|power| self.0[power].conjugate() * Fp2::splat(&FROBENIUS[power])))
    }

    /// Granger and Scott's squaring, by three squarings in Fp4.
    fn cyclotomic_square(&mut self) {
        Fp2::<L>::kernel(
            #[inline(always)]
            || {
                let f = &mut self.0;
                let (a, b, c) =
                    (fp4_square(&f[0], &f[3]), fp4_square(&f[1], &f[4]), fp4_square(&f[2], &f[5]));
                for (even, odd, at) in
                    [(&a.0, &c.1.times_xi(), 0), (&b.0, &a.1, 2), (&c.0, &b.1, 4)]
                {
                    f[at] = (even.triple() - f[at].double()).tidy();
                    f[at + 1] = (odd.triple() + f[at + 1].double()).tidy();
                }
            },
        );
    }
}
