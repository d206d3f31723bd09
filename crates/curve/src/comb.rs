//! Multiples of one point, in constant time, by adding one stored multiple for each digit.

use std::ops::{AddAssign, Neg};

use blstrs::Scalar;
use group::Group;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::Engine;
use crate::engine::dispatch;
use crate::field::Plain;
use crate::point::{Base, multiples, shifted};

const BITS: usize = 5;
const RANKS: usize = 1 << (BITS - 1);
/// The last is for the carry.
const PLACES: usize = 255 / BITS + 1;

/// It takes a third of blst's time for a multiple in G1, and half in G2. Making it does not run in
/// constant time.
pub struct Comb<G>(Vec<G>);

impl<G> Comb<G>
where
    G: Base + Neg<Output = G>,
    G::Curve: AddAssign<G>,
{
    /// One for each of `bases`, which share the engine's slots.
    pub fn of_each<const N: usize>(engine: Engine, bases: [G; N]) -> [Self; N] {
        let all = dispatch!(engine, T => multiples::<G, T>(&shifted::<G, T>(&bases, BITS, PLACES), RANKS));
        std::array::from_fn(|at| Self(all[at * PLACES * RANKS..][..PLACES * RANKS].into()))
    }

    /// Its point times `scalar`.
    pub fn times(&self, scalar: &Scalar) -> G::Curve {
        let (bytes, mut carry, mut sum) = (scalar.to_bytes_le(), 0, G::Curve::identity());
        for (place, row) in self.0.chunks(RANKS).enumerate() {
            let (at, shift) = (place * BITS / 8, place * BITS % 8);
            let pair = u16::from_le_bytes([bytes[at], bytes.get(at + 1).copied().unwrap_or(0)]);
            let value = ((pair >> shift) as u8 % (1 << BITS)).wrapping_add(carry);
            // Above half of the radix, it counts as a negative digit and one more of the next place.
            carry = value.wrapping_add(RANKS as u8 - 1) >> BITS;
            let is_negative = Choice::from(carry);
            let size =
                u8::conditional_select(&value, &(1u8 << BITS).wrapping_sub(value), is_negative);
            let mut term = row[0];
            for (entry, rank) in row.iter().zip(1u8..).skip(1) {
                assign(&mut term, entry, size.ct_eq(&rank));
            }
            let opposite = -term;
            assign(&mut term, &opposite, is_negative);
            assign(&mut term, &G::default(), size.ct_eq(&0));
            sum += term;
        }
        sum
    }
}

#[inline(always)]
fn assign<G: Base>(point: &mut G, other: &G, choice: Choice) {
    for (own, other) in point.xy_mut().into_iter().zip(other.xy()) {
        own.conditional_assign(other, choice);
    }
}
