//! One combination of very many points, by Pippenger's buckets.
//!
//! Multiplying a point of the subgroup by `z²` costs one field multiplication. So each term is two of
//! half the length, and there are half as many buckets to add up.

use blstrs::Scalar;
use group::{Curve, Group};
use rayon::prelude::*;

use crate::Engine;
use crate::digits::{Digit, HALF_BITS, Radix, Signed};
use crate::engine::dispatch;
use crate::field::{Field, invert_all};
use crate::point::Base;
use crate::portable::Portable;
use crate::randomizer::LAMBDA;
use crate::runs::{PIECES, Runs, Term, sum_runs};

/// Points that are multiplied by new scalars again and again, such as those of a proving key.
pub struct FixedBases<G> {
    engine: Engine,
    count: usize,
    /// Where each pair of `points` stood among the bases. Identities are left out.
    positions: Vec<usize>,
    /// Each base, and then `z²` times it.
    points: Vec<G>,
}

impl<G: Base> FixedBases<G> {
    /// A base outside the subgroup makes sums that are wrong by a point outside it.
    pub fn new(engine: Engine, bases: &[G]) -> Self {
        let positions: Vec<_> =
            (0..bases.len()).filter(|&i| !bases[i].vartime_is_identity()).collect();
        let times_z_squared = times_z_squared();
        let pairs: Vec<_> =
            positions.par_iter().map(|&i| [bases[i], times_z_squared(bases[i])]).collect();
        Self { engine, count: bases.len(), positions, points: pairs.into_flattened() }
    }

    /// The sum of each base times its scalar, on the current rayon pool. Zeros cost next to nothing,
    /// and small scalars little.
    pub fn vartime_sum(&self, scalars: &[Scalar]) -> G::Curve {
        assert_eq!(scalars.len(), self.count, "one scalar for each base");
        let halves = self.positions.par_iter().enumerate().flat_map_iter(|(pair, &position)| {
            (2 * pair..).zip(Signed::new(&scalars[position]).halves())
        });
        let used: Vec<_> = halves.filter(|(_, half)| !half.is_zero()).collect();
        let radix = cheapest(HALF_BITS, |radix| radix.places() * (used.len() + 3 * radix.ranks()));

        let recode = radix.recoder();
        let terms: Vec<_> =
            used.into_par_iter().map(|(point, half)| (point, recode(half))).collect();
        // Each place is sorted in its own task, so nothing is sorted on one thread for all to wait on.
        let places: Vec<_> = (0..radix.places())
            .into_par_iter()
            .with_max_len(1)
            .map(|place| {
                let digits =
                    || terms.iter().filter_map(|(point, digits)| Some((*point, digits.at(place)?)));
                weighed(self.engine, &self.points, &sort_into_buckets(digits, radix), radix)
            })
            .collect();
        places.iter().rfold(G::Curve::identity(), |sum, place| doubled(sum, radix.bits) + place)
    }
}

fn cheapest(span: usize, additions: impl Fn(&Radix) -> usize) -> Radix {
    Radix::BITS.map(|bits| Radix { bits, span }).min_by_key(additions).expect("not empty")
}

/// Rank `row * width + column` has the weight `row * width + column + 1`. Summing the rows and
/// the columns first leaves few additions that must wait for one another.
fn weighed<G: Base>(engine: Engine, points: &[G], buckets: &Runs, radix: Radix) -> G::Curve {
    let (buckets, column_bits) = (sums(engine, points, buckets), radix.bits / 2);
    let (ranks, width) = (radix.ranks(), 1 << column_bits);
    let mut lines = Runs::default();
    (0..width).for_each(|column| lines.push_points(&buckets, (column..ranks).step_by(width)));
    (width..ranks).step_by(width).for_each(|row| lines.push_points(&buckets, row..row + width));
    let sums = sums(engine, &buckets, &lines);
    let (columns, rows) = sums.split_at(width);
    doubled(weighted(rows), column_bits) + weighted(columns)
}

fn sums<G: Base>(engine: Engine, points: &[G], runs: &Runs) -> Vec<G> {
    let sum = |runs| dispatch!(engine, T => sum_runs::<G, T>(points, runs));
    runs.slices().par_chunks(PIECES).flat_map_iter(sum).collect()
}

/// `z²` is a sixth root of one, so it negates `y` and multiplies `x` by a constant.
fn times_z_squared<G: Base>() -> impl Fn(G) -> G + Sync {
    let x = |point: &G| G::In::<Portable>::splat(point.xy()[0]);
    let image = (G::generator() * -*LAMBDA).to_affine();
    let mut inverse = [x(&G::generator())];
    invert_all(&mut inverse);
    let factor = x(&image) * inverse[0];
    move |point| {
        let mut image = -point;
        (x(&point) * factor).store(|_, x| *image.xy_mut()[0] = x);
        image
    }
}

/// A counting sort of the points by their digits.
fn sort_into_buckets<I: Iterator<Item = (usize, Digit)>>(
    digits: impl Fn() -> I,
    radix: Radix,
) -> Runs {
    let mut ends = vec![0; radix.ranks()];
    digits().for_each(|(_, digit)| ends[digit.rank] += 1);
    let mut total = 0;
    for end in &mut ends {
        (*end, total) = (total, total + *end);
    }
    let mut terms = vec![Term::default(); total];
    digits().for_each(|(point, digit)| {
        terms[ends[digit.rank]] = Term::new(point, digit.negative);
        ends[digit.rank] += 1;
    });
    Runs { terms, ends }
}

/// `1 points[0] + 2 points[1] + ...`
fn weighted<G: Base>(points: &[G]) -> G::Curve {
    let (mut tail, mut sum) = (G::Curve::identity(), G::Curve::identity());
    for point in points.iter().rev() {
        tail += point;
        sum += tail;
    }
    sum
}

fn doubled<C: Group>(point: C, times: usize) -> C {
    (0..times).fold(point, |point, _| point.double())
}
