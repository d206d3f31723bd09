//! Every kind of SIMD scalars against blst's own arithmetic.

use std::array::from_fn;
use std::iter::successors;

use blst::blst_fr;
use ff::Field;

use super::portable::MODULUS;
use super::*;

/// Elements whose limbs are extreme, which is where carries go wrong, and some ordinary ones.
fn samples() -> Vec<Scalar> {
    let choices = |i: usize| [0, 1, u64::MAX, MODULUS[i], MODULUS[i] - 1];
    let limbs = (0..625).map(|n| from_fn(|i| choices(i)[n / 5usize.pow(i as u32) % 5]));
    let reduced = limbs.filter(|limbs: &[u64; 4]| limbs.iter().rev().lt(MODULUS.iter().rev()));
    let sixteenth = Scalar::from(16).invert().unwrap();
    let edges = reduced.map(|l| Scalar::from(blst_fr { l })).flat_map(|x| [x, x * sixteenth]);
    let ordinary = successors(Some(Scalar::from(7)), |x| Some(x.square() + Scalar::ONE));
    edges.chain([Scalar::ONE, -Scalar::ONE]).chain(ordinary.take(200)).collect()
}

/// Slots, beside what blst says that they hold.
#[derive(Clone)]
struct Both<L>(L, Vec<Scalar>);

impl<L: SimdScalars> Both<L> {
    fn checked(slots: L, expected: impl Fn(usize) -> Scalar) -> Self {
        let expected: Vec<_> = (0..L::SLOTS).map(expected).collect();
        assert_eq!(slots.slots().collect::<Vec<_>>(), expected);
        Self(slots, expected)
    }

    fn plus_products<const N: usize>(&self, values: [&Self; N], weights: [Scalar; N]) -> Self {
        Self::checked(self.0.plus_products(&values.map(|value| value.0), &weights), |i| {
            self.1[i] + values.iter().zip(weights).map(|(v, w)| v.1[i] * w).sum::<Scalar>()
        })
    }
}

struct Arithmetic;

impl ScalarWork for Arithmetic {
    type Output = ();

    fn run<L: SimdScalars>(self) {
        let samples = samples();
        let sample = |at: usize| samples[at % samples.len()];
        let mut running = Both::checked(L::from(Scalar::ONE), |_| Scalar::ONE);
        for first in (0..samples.len()).step_by(L::SLOTS) {
            let a = Both::checked(L::from_fn(|i| sample(first + i)), |i| sample(first + i));
            for (at, &weight) in samples.iter().enumerate() {
                let b = Both::checked(L::from(weight), |_| weight);
                let sum = Both::checked(a.0 + b.0, |i| a.1[i] + weight);
                let difference = Both::checked(a.0 - b.0, |i| a.1[i] - weight);
                let product = Both::checked(a.0.times(b.0), |i| a.1[i] * weight);
                Both::checked(a.0 * weight, |i| product.1[i]);
                b.plus_products([&a; 3], [weight; 3]);
                b.plus_products([&a; 5], [weight; 5]);
                // Results are fed back in, so that one which is right but too large would show.
                let values = [&sum, &difference, &product, &running, &a];
                let next = running.plus_products(values, from_fn(|k| sample(at + 7 * k)));
                running = Both::checked(product.0 - next.0, |i| product.1[i] - next.1[i]);
            }
        }
    }
}

struct Selection;

impl ScalarWork for Selection {
    type Output = ();

    fn run<L: SimdScalars>(self) {
        let entry = |index: usize| -Scalar::from(index as u64 + 1);
        let starts = (0..CHOICES).step_by(L::SLOTS);
        let table: Vec<_> = starts.map(|start| L::from_fn(|slot| entry(start + slot))).collect();
        for first in 0..CHOICES {
            let index = |slot: usize| (first + 5 * slot) % CHOICES;
            Both::checked(L::select(&table, |slot| index(slot) as u8), |slot| entry(index(slot)));
        }
    }
}

#[test]
fn arithmetic_agrees_with_blst() {
    Engine::available().for_each(|engine| engine.on_simd_scalars(Arithmetic));
}

#[test]
fn each_slot_selects_its_own_entry() {
    Engine::available().for_each(|engine| engine.on_simd_scalars(Selection));
}
