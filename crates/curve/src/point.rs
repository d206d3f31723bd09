//! Points of `y² = x³ + b` over either field, one in each slot.

use blst::{blst_fp, blst_fp2};
use blstrs::{G1Affine, G2Affine, Scalar};
use group::CurveAffine;

use crate::field::{Field, Mask, Plain, Tower, invert_all};

/// [`G1Affine`] or [`G2Affine`].
#[expect(private_bounds, reason = "other crates must not reach an engine's fields")]
pub trait Base: CurveAffine<Scalar = Scalar> + Coordinates {}

impl Base for G1Affine {}
impl Base for G2Affine {}

/// blst writes the identity as `(0, 0)`.
pub(crate) trait Coordinates: Copy + Default {
    type Plain: Plain;
    type In<T: Tower>: Field<Plain = Self::Plain>;

    fn xy(&self) -> [&Self::Plain; 2];
    fn xy_mut(&mut self) -> [&mut Self::Plain; 2];

    /// Neither curve has a point of order two, so no other point has `y = 0`.
    #[inline(always)]
    fn vartime_is_identity(&self) -> bool {
        self.xy()[1].is_zero()
    }
}

macro_rules! coordinates {
    ($point:ty, $plain:ty, $field:ident) => {
        impl Coordinates for $point {
            type Plain = $plain;
            type In<T: Tower> = T::$field;

            #[inline(always)]
            fn xy(&self) -> [&$plain; 2] {
                [&self.as_ref().x, &self.as_ref().y]
            }

            #[inline(always)]
            fn xy_mut(&mut self) -> [&mut $plain; 2] {
                let raw = self.as_mut();
                [&mut raw.x, &mut raw.y]
            }
        }
    };
}

coordinates!(G1Affine, blst_fp, Fp);
coordinates!(G2Affine, blst_fp2, Fp2);

#[derive(Clone, Copy)]
pub(crate) struct Affine<F> {
    pub x: F,
    pub y: F,
}

/// The point `(x / z, y / z)`.
#[derive(Clone, Copy)]
pub(crate) struct Projective<F> {
    pub x: F,
    pub y: F,
    pub z: F,
}

/// The point `(x / z², y / z³)`, the cheapest form to double.
pub(crate) struct Jacobian<F> {
    x: F,
    y: F,
    z: F,
}

impl<F: Field> Affine<F> {
    /// Slots from `count` on repeat the last point.
    #[inline(always)]
    pub fn load<'a, G>(count: usize, point: impl Fn(usize) -> &'a G) -> Self
    where
        G: Coordinates<Plain = F::Plain> + 'a,
    {
        let coordinate = |axis: usize| F::load(|slot| point(slot.min(count - 1)).xy()[axis]);
        Self { x: coordinate(0), y: coordinate(1) }
    }

    /// Appends one point for each slot.
    pub fn store<G: Coordinates<Plain = F::Plain>>(&self, points: &mut Vec<G>) {
        let first = points.len();
        points.resize(first + F::SLOTS, G::default());
        self.x.store(|slot, x| *points[first + slot].xy_mut()[0] = x);
        self.y.store(|slot, y| *points[first + slot].xy_mut()[1] = y);
    }

    /// The identity gives `z = 0`, but not a point that [`Projective::add`] knows.
    #[inline(always)]
    pub fn to_projective(self) -> Projective<F> {
        Projective {
            x: self.x,
            y: self.y,
            z: F::select(self.y.zero_slots(), &F::zero(), &F::one()),
        }
    }
}

impl<F: Field> Projective<F> {
    #[inline(always)]
    pub fn identity() -> Self {
        Self { x: F::zero(), y: F::one(), z: F::zero() }
    }

    #[inline(always)]
    pub fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self {
        Self {
            x: F::select(mask, &if_set.x, &if_clear.x),
            y: F::select(mask, &if_set.y, &if_clear.y),
            z: F::select(mask, &if_set.z, &if_clear.z),
        }
    }

    /// The formulas of Renes, Costello and Batina, which hold for any two points of a curve of odd
    /// order. Slots cannot branch, and an attacker chooses the points.
    pub fn add(&self, other: &Self) -> Self {
        F::kernel(
            #[inline(always)]
            || {
                let (p, q) = (self, other);
                let (xx, yy, zz) = (p.x * q.x, p.y * q.y, p.z * q.z);
                let xy = (p.x + p.y) * (q.x + q.y) - xx - yy;
                let yz = (p.y + p.z) * (q.y + q.z) - yy - zz;
                let xz = times_3b((p.x + p.z) * (q.x + q.z) - xx - zz);
                let (xx, zz) = (xx.triple(), times_3b(zz));
                let (sum, difference) = (yy + zz, yy - zz);
                Self {
                    x: F::sum_of_products(&xy, &difference, &-yz, &xz),
                    y: F::sum_of_products(&sum, &difference, &xx, &xz),
                    z: F::sum_of_products(&yz, &sum, &xx, &xy),
                }
            },
        )
    }

    /// The identity gives all zeros, which every formula here maps to all zeros again.
    pub fn to_jacobian(self) -> Jacobian<F> {
        Jacobian { x: self.x * self.z, y: self.y * self.z.square(), z: self.z }
    }

    /// One point for each slot of each value, with one inversion in all. `z = 0` gives the identity.
    pub fn normalize<G: Coordinates<Plain = F::Plain>>(values: &[Self]) -> Vec<G> {
        let mut inverses: Vec<F> = values.iter().map(|value| value.z).collect();
        invert_all(&mut inverses);
        let mut points = Vec::with_capacity(values.len() * F::SLOTS);
        for (value, inverse) in values.iter().zip(&inverses) {
            Affine { x: value.x * *inverse, y: value.y * *inverse }.store(&mut points);
        }
        points
    }
}

impl<F: Field> Jacobian<F> {
    /// Holds for every point, since none has order two.
    pub fn double(&mut self) {
        F::kernel(
            #[inline(always)]
            || {
                // In this order no product waits for the one just before it.
                let slope = self.x.square().triple();
                let twice_yy = self.y.square().double();
                let slope_squared = slope.square();
                let scaled_x = self.x.double() * twice_yy;
                self.z = self.y.double() * self.z;
                self.x = slope_squared - scaled_x.double();
                let (run, minus_four_yy) = (scaled_x - self.x, -twice_yy.double());
                self.y = F::sum_of_products(&slope, &run, &minus_four_yy, &twice_yy);
            },
        );
    }

    /// Takes the other's point in the slots of `mask`.
    pub fn take_slots(&mut self, mask: Mask, other: &Self) {
        F::kernel(
            #[inline(always)]
            || {
                self.x = F::select(mask, &other.x, &self.x);
                self.y = F::select(mask, &other.y, &self.y);
                self.z = F::select(mask, &other.z, &self.z);
            },
        );
    }

    pub fn to_projective(&self) -> Projective<F> {
        F::kernel(
            #[inline(always)]
            || Projective { x: self.x * self.z, y: self.y, z: self.z.square() * self.z },
        )
    }
}

#[inline(always)]
pub(crate) fn times_3b<F: Field>(value: F) -> F {
    value.times_quarter_b().triple().shift(2)
}

/// `2^(bits j) point` for each point, and within that for each `j` below `count`.
pub(crate) fn shifted<G: Coordinates, T: Tower>(points: &[G], bits: usize, count: usize) -> Vec<G> {
    series::<G, T, _>(points, count, |start| {
        let mut power = start.to_jacobian();
        move || {
            (0..bits).for_each(|_| power.double());
            power.to_projective()
        }
    })
}

/// `(j + 1) point` for each point, and within that for each `j` below `count`.
pub(crate) fn multiples<G: Coordinates, T: Tower>(points: &[G], count: usize) -> Vec<G> {
    series::<G, T, _>(points, count, |start| {
        let mut multiple = start;
        move || {
            multiple = multiple.add(&start);
            multiple
        }
    })
}

/// Each point, followed by the `count - 1` terms that `successors` makes from it.
fn series<G: Coordinates, T: Tower, Next: FnMut() -> Projective<G::In<T>>>(
    points: &[G],
    count: usize,
    successors: impl Fn(Projective<G::In<T>>) -> Next,
) -> Vec<G> {
    let mut all = Vec::with_capacity(points.len() * count);
    for group in points.chunks(T::SLOTS) {
        let start = Affine::load(group.len(), |slot| &group[slot]).to_projective();
        let later = std::iter::repeat_with(successors(start));
        let terms: Vec<_> = [start].into_iter().chain(later).take(count).collect();
        let terms: Vec<G> = Projective::normalize(&terms);
        all.extend((0..group.len()).flat_map(|slot| terms[slot..].iter().step_by(T::SLOTS)));
    }
    all
}
