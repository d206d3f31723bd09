//! Multiplication of one fixed point by secret scalars, in constant time.

use std::array::from_fn;

use blstrs::Scalar;
use ff::Field;
use jubjub::ExtendedPoint;
use quietmeter_curve::scalar::{CHOICES, SimdScalars};

use super::{RESPONSE_BITS, coordinate};

/// For each hexadecimal place of a scalar, the base times every digit in that place. A point is
/// held as `(v + u) / 2`, `(v - u) / 2` and `d u v`, the form that is cheapest to add.
pub struct Table<L>(Vec<[Vec<L>; 3]>);

/// The point `(u / z, v / z)`, with `t = u v / z`.
pub struct Point<L> {
    pub u: L,
    v: L,
    pub z: L,
    t: L,
}

impl<L: SimdScalars> Table<L> {
    pub fn new(mut place: ExtendedPoint) -> Self {
        let mut multiples = Vec::new();
        for _ in 0..RESPONSE_BITS.div_ceil(4) {
            let mut multiple = ExtendedPoint::identity();
            for _ in 0..CHOICES {
                multiples.push(multiple);
                multiple += place;
            }
            place = multiple;
        }
        let over = |number: u64| Scalar::from(number).invert().expect("it is not zero");
        let (half, d) = (over(2), -Scalar::from(10240) * over(10241));
        let addends: Vec<_> = jubjub::batch_normalize(&mut multiples)
            .map(|point| [point.get_u(), point.get_v()].map(coordinate))
            .map(|[u, v]| [(v + u) * half, (v - u) * half, d * u * v])
            .collect();
        let column = |place: &[[Scalar; 3]], part: usize| {
            place.chunks(L::SLOTS).map(|addends| L::from_fn(|slot| addends[slot][part])).collect()
        };
        Self(addends.chunks(CHOICES).map(|place| from_fn(|part| column(place, part))).collect())
    }

    /// In each slot, the base times that slot's little-endian scalar.
    #[inline(always)]
    pub fn multiply<'a>(&self, scalar: impl Fn(usize) -> &'a [u8; 32]) -> Point<L> {
        let (zero, one) = (L::from(Scalar::ZERO), L::from(Scalar::ONE));
        let mut point = Point { u: zero, v: one, z: one, t: zero };
        for (place, [sums, differences, products]) in self.0.iter().enumerate() {
            let digit = |slot: usize| scalar(slot)[place / 2] >> (place % 2 * 4) & 15;
            // The complete addition of Hisil, Wong, Carter and Dawson, for a curve with `a = -1`.
            let a = (point.v - point.u).times(L::select(differences, digit));
            let b = (point.v + point.u).times(L::select(sums, digit));
            let c = point.t.times(L::select(products, digit));
            let (e, f, g, h) = (b - a, point.z - c, point.z + c, b + a);
            point = Point { u: e.times(f), v: g.times(h), z: f.times(g), t: e.times(h) };
        }
        point
    }
}
