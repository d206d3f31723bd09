//! The Miller loop of the optimal ate pairing, with the subgroup check in G2 that falls out of it.

use blst::blst_fp2;
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

use crate::engine::dispatch;
use crate::field::{Dodecic, Field, Mask, Quadratic, Tower, has_slot, invert_all};
use crate::point::{Affine, Projective, times_3b};
use crate::portable::{FROBENIUS, Portable};
use crate::{Engine, z_bit};

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Double,
    Add,
}

/// The steps that take a point `Q` to `|z| Q`.
fn steps() -> impl Iterator<Item = Step> {
    (0..63).rev().flat_map(|bit| [Some(Step::Double), z_bit(bit).then_some(Step::Add)]).flatten()
}

/// A point of G2 on its way to `|z|` times itself.
struct Walk<F> {
    start: Affine<F>,
    at: Projective<F>,
}

impl<F: Field<Plain = blst_fp2>> Walk<F> {
    fn new(start: Affine<F>) -> Self {
        Self { start, at: start.to_projective() }
    }

    /// After the last step: the slots that started in G2, and not at the identity.
    ///
    /// A point of the twist is in G2 exactly when `ψ(Q) = z Q` (Scott's test, which blst also uses),
    /// and the walk has just computed `-z Q`. `ψ` conjugates both coordinates and divides them by
    /// the Frobenius constants of `w²` and `w³`.
    fn in_g2<Fp>(&self) -> Mask
    where
        F: Quadratic<Fp>,
    {
        let Self { start, at } = self;
        let x = start.x.conjugate() * at.z - at.x * F::splat(&FROBENIUS[2]);
        let y = start.y.conjugate() * at.z + at.y * F::splat(&FROBENIUS[3]);
        x.zero_slots() & y.zero_slots() & !at.z.zero_slots()
    }

    /// Returns the step's line: its constant, and its coefficients of `x w²` and of `y w³`.
    fn step(&mut self, step: Step) -> [F; 3] {
        F::kernel(
            #[inline(always)]
            || if step == Step::Double { self.double() } else { self.add() },
        )
    }

    /// Costello, Lange and Naehrig's doubling, times four so that nothing is halved.
    #[inline(always)]
    fn double(&mut self) -> [F; 3] {
        let Projective { x, y, z } = &mut self.at;
        let (xx, yy, zz) = (x.square(), y.square(), z.square());
        let twice_xy = (*x + *y).square() - xx - yy;
        let twice_yz = (*y + *z).square() - yy - zz;
        let e = times_3b(zz);
        let f = e.triple();
        *x = twice_xy * (yy - f);
        *y = (yy + f).square() - e.double().square().triple();
        *z = yy.shift(2) * twice_yz;
        [yy - e, -xx.triple(), twice_yz]
    }

    /// Meeting `±start` gives `z = 0`, which lasts. Only a point outside G2 can do that.
    #[inline(always)]
    fn add(&mut self) -> [F; 3] {
        let (Projective { x, y, z }, start) = (self.at, &self.start);
        let (rise, run) = (y - start.y * z, x - start.x * z);
        let run_squared = run.square();
        let (run_cubed, scaled_x) = (run_squared * run, run_squared * x);
        let h = run_cubed + z * rise.square() - scaled_x.double();
        let y = F::sum_of_products(&rise, &(scaled_x - h), &-run_cubed, &y);
        self.at = Projective { x: run * h, y, z: z * run_cubed };
        [F::sum_of_products(&rise, &start.x, &-run, &start.y), -rise, run]
    }
}

/// One pair of points in each slot.
pub(crate) struct Pairs<T: Tower> {
    p: Affine<T::Fp>,
    q: Walk<T::Fp2>,
}

impl<T: Tower> Pairs<T> {
    /// Slots past the last pair, and pairs whose first point is the identity, contribute a factor in
    /// Fp2, which the final exponentiation removes.
    pub fn load(pairs: &[(G1Affine, G2Affine)]) -> Self {
        let filler = (G1Affine::identity(), G2Affine::generator());
        let pair = |slot: usize| pairs.get(slot).unwrap_or(&filler);
        let q = Walk::new(Affine::load(T::SLOTS, |slot| &pair(slot).1));
        Self { p: Affine::load(T::SLOTS, |slot| &pair(slot).0), q }
    }

    fn step(&mut self, step: Step) -> [T::Fp2; 3] {
        T::Fp::kernel(
            #[inline(always)]
            || {
                let [constant, of_x, of_y] = self.q.step(step);
                [constant, of_x.scale(&self.p.x), of_y.scale(&self.p.y)]
            },
        )
    }

    /// After the loop: the slots whose second point is in G2 and is not the identity.
    pub fn in_g2(&self) -> Mask {
        self.q.in_g2::<T::Fp>()
    }
}

impl Engine {
    /// Whether each point, which must be on the twist, is in G2 and is not the identity.
    pub fn in_g2(self, points: &[G2Affine]) -> Vec<bool> {
        dispatch!(self, T => in_g2::<T>(points))
    }
}

fn in_g2<T: Tower>(points: &[G2Affine]) -> Vec<bool> {
    let check = |group: &[G2Affine]| {
        let mut walk = Walk::<T::Fp2>::new(Affine::load(group.len(), |slot| &group[slot]));
        steps().for_each(|step| _ = walk.step(step));
        let members = walk.in_g2();
        (0..group.len()).map(move |slot| has_slot(members, slot))
    };
    points.chunks(T::SLOTS).flat_map(check).collect()
}

/// A point of G2 that many pairings share, with the lines of its Miller loop worked out.
pub struct Prepared {
    pub(crate) point: G2Affine,
    /// Each line's constant and coefficient of `x w²`, divided by its coefficient of `y w³`.
    lines: Vec<[blst_fp2; 2]>,
}

pub type FixedPair<'a> = (G1Affine, &'a Prepared);

impl Prepared {
    /// `None` unless the point is in G2 and is not the identity.
    pub fn new(point: &G2Affine) -> Option<Self> {
        let mut pair = Pairs::<Portable>::load(&[(G1Affine::identity(), *point)]);
        let lines: Vec<_> = steps().map(|step| pair.q.step(step)).collect();
        let mut inverses: Vec<_> = lines.iter().map(|line| line[2]).collect();
        invert_all(&mut inverses);
        let monic =
            lines.iter().zip(inverses).map(|(line, by)| [(line[0] * by).0, (line[1] * by).0]);
        (pair.in_g2() != 0).then(|| Self { point: *point, lines: monic.collect() })
    }
}

/// A point of G1 and a prepared point in each slot.
pub(crate) struct FixedPairs<'a, T: Tower> {
    x_over_y: T::Fp,
    one_over_y: T::Fp,
    /// One for each slot.
    prepared: Vec<&'a Prepared>,
}

impl<'a, T: Tower> FixedPairs<'a, T> {
    /// Takes the pairs a row of slots at a time. The identity, which also fills a short row, gives
    /// zeros and so the line `w³`, which the final exponentiation removes.
    pub fn load_all<'r>(rows: impl Iterator<Item = &'r [FixedPair<'a>]>) -> Vec<Self>
    where
        'a: 'r,
    {
        let identity = G1Affine::identity();
        let (mut all, mut inverses): (Vec<Self>, Vec<T::Fp>) = rows
            .map(|row| {
                let p =
                    Affine::load(T::SLOTS, |slot| row.get(slot).map_or(&identity, |pair| &pair.0));
                let prepared = (0..T::SLOTS).map(|slot| row[slot % row.len()].1).collect();
                (Self { x_over_y: p.x, one_over_y: p.y, prepared }, p.y)
            })
            .unzip();
        invert_all(&mut inverses);
        for (row, inverse) in all.iter_mut().zip(inverses) {
            (row.x_over_y, row.one_over_y) = (row.x_over_y * inverse, inverse);
        }
        all
    }

    fn line(&self, index: usize) -> [T::Fp2; 2] {
        T::Fp::kernel(
            #[inline(always)]
            || {
                let constant = T::Fp2::load(|slot| &self.prepared[slot].lines[index][0]);
                let of_x = T::Fp2::load(|slot| &self.prepared[slot].lines[index][1]);
                [constant.scale(&self.one_over_y), of_x.scale(&self.x_over_y)]
            },
        )
    }
}

/// In each slot, the product of the Miller values of that slot's pairs. They share the squarings.
pub(crate) fn miller_loop<T: Tower>(pairs: &mut [Pairs<T>], fixed: &[FixedPairs<T>]) -> T::Fp12 {
    let mut value = T::Fp12::one();
    for (index, step) in steps().enumerate() {
        if step == Step::Double && index > 0 {
            value.square();
        }
        for pair in &mut *pairs {
            value.mul_by_line(&pair.step(step));
        }
        for pair in fixed {
            value.mul_by_monic_line(&pair.line(index));
        }
    }
    // The loop ran over |z|, and z is negative.
    value.conjugate()
}
