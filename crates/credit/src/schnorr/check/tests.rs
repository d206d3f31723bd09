use std::cell::Cell;
use std::ops::{Add, Mul, Sub};

use quietmeter_curve::scalar::SimdScalars;
use quietmeter_protocol::{Element, Money, Nullifier, Refund};

use super::super::table::Table;
use super::super::{RefundKey, STEPS, generator};
use super::*;

const DEPLOYMENT: DeploymentId = DeploymentId([2; 32]);

fn key() -> RefundKey {
    RefundKey::from_seed(&[1; 32])
}

fn refund(salt: u64) -> Refund {
    let (nullifier, state) = (Nullifier(Element::from(7)), Element::from(8));
    Refund { nullifier, salt, state, amount: Money::MAX, epoch: 1 }
}

thread_local! {
    /// How many products are right before one is wrong.
    static RIGHT: Cell<usize> = const { Cell::new(usize::MAX) };
    /// The factors of the wrong one, which are multiplied wrongly every time from then on.
    static JINXED: Cell<Option<(Scalar, Scalar)>> = const { Cell::new(None) };
}

/// A field element on a machine with a lasting defect in its multiplier.
#[derive(Clone, Copy)]
struct Defective(Scalar);

impl From<Scalar> for Defective {
    fn from(value: Scalar) -> Self {
        Self(value)
    }
}

impl Add for Defective {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Defective {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Mul<Scalar> for Defective {
    type Output = Self;

    fn mul(self, other: Scalar) -> Self {
        if RIGHT.replace(RIGHT.get().wrapping_sub(1)) == 0 {
            JINXED.set(Some((self.0, other)));
        }
        Self(self.0 * other + Scalar::from(u64::from(JINXED.get() == Some((self.0, other)))))
    }
}

impl SimdScalars for Defective {
    const SLOTS: usize = 1;

    fn from_fn(mut slot: impl FnMut(usize) -> Scalar) -> Self {
        Self(slot(0))
    }

    fn slots(self) -> impl Iterator<Item = Scalar> {
        [self.0].into_iter()
    }

    fn times(self, other: Self) -> Self {
        self * other.0
    }

    fn plus_products<const N: usize>(self, values: &[Self; N], weights: &[Scalar; N]) -> Self {
        values.iter().zip(weights).fold(self, |sum, (value, weight)| sum + *value * *weight)
    }

    fn select(table: &[Self], mut index: impl FnMut(usize) -> u8) -> Self {
        table[usize::from(index(0))]
    }

    fn compiled<R>(formula: impl FnOnce() -> R) -> R {
        formula()
    }
}

#[test]
fn no_wrong_product_lets_a_wrong_signature_out() {
    let (key, steps) = (key(), Table::<Defective>::new(generator()));
    let right = key.sign_batch(&DEPLOYMENT, &[refund(0)]);
    let mut withheld = 0;
    for products in 0.. {
        RIGHT.set(products);
        JINXED.set(None);
        match key.sign_checked(&steps, &DEPLOYMENT, &[refund(0)]) {
            Some(tickets) => assert_eq!(tickets, right, "after {products} right products"),
            None => withheld += 1,
        }
        if JINXED.get().is_none() {
            break;
        }
    }
    // Some 1,480 products make a signature, and as many check it. A few are never used.
    assert!(withheld > 2800, "{withheld}");
}

#[test]
fn a_valid_signature_with_another_nonce_is_withheld() {
    let mut key = key();
    key.nonces = RefundKey::from_seed(&[9; 32]).nonces;
    let unchecked = key.sign_unchecked(&**STEPS, &DEPLOYMENT, &[refund(0)]);
    assert!(key.public_key().verify(&unchecked[0]).is_ok());
    assert_eq!(key.sign_checked(&**STEPS, &DEPLOYMENT, &[refund(0)]), None);
}

#[test]
fn any_flipped_bit_of_any_signature_in_a_batch_fails_the_check() {
    let key = key();
    let tickets = key.sign_batch(&DEPLOYMENT, &(0..11).map(refund).collect::<Vec<_>>());
    for bit in 0..512 {
        let mut flipped = tickets.clone();
        flipped[bit % tickets.len()].signature[bit / 8] ^= 1 << (bit % 8);
        assert!(!key.check.passes(&**STEPS, &DEPLOYMENT, &flipped), "bit {bit}");
    }
}

#[test]
#[should_panic(expected = "withheld")]
fn a_key_that_has_gone_bad_in_memory_signs_nothing() {
    let mut key = key();
    *key.secret += Fr::one();
    key.sign(&DEPLOYMENT, &refund(0));
}
