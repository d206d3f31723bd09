//! Many sums of points at once, by affine additions that share their inversions.
//!
//! An affine addition costs six multiplications once its inversion is shared, against eleven for a
//! projective one. Each run is cut into pieces, and round `j` adds the `j`th point of every piece.

use std::cmp::Reverse;

use group::{Curve, Group};

use crate::field::{Field, Mask, Tower, has_slot, invert_all, mask_of};
use crate::point::{Affine, Base, Projective};
use crate::portable::prefetch;

/// Enough pieces to make a round's inversion cheap, and few enough to stay in the second-level cache.
pub(crate) const PIECES: usize = 1024;

/// Up to this many additions, a round's inversion costs more than it saves.
const FEW_ADDITIONS: usize = 32;

/// Up to this many additions in a few runs, slots do better with one long piece each and no inversions.
/// Affine additions would need many short pieces, each loaded and stored, and an inversion for each halving.
const FEW_IN_SLOTS: usize = 3000;

/// An addition makes a coordinate larger by two products at most, and operands have a limit.
const ROUNDS_BETWEEN_TIDYING: usize = 64;

/// How far ahead affine rounds ask for their points.
const ROWS_AHEAD: usize = 6;

/// A round of one row is over sooner than a point comes from memory.
const ROUNDS_AHEAD: usize = 2;

/// A point's index and a sign.
#[derive(Clone, Copy, Default)]
pub(crate) struct Term(u32);

impl Term {
    pub fn new(index: usize, negative: bool) -> Self {
        Self(
            u32::try_from(index << 1).expect("a table has under 2^31 points") | u32::from(negative),
        )
    }

    fn index(self) -> usize {
        (self.0 >> 1) as usize
    }

    fn is_negative(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Lists of terms, stored end to end.
#[derive(Default)]
pub(crate) struct Runs {
    pub terms: Vec<Term>,
    pub ends: Vec<usize>,
}

impl Runs {
    pub fn push(&mut self, terms: impl Iterator<Item = Term>) {
        self.terms.extend(terms);
        self.ends.push(self.terms.len());
    }

    /// Adds a run of the given points, less the identities, which would send it down the slow path.
    pub fn push_points<G: Base>(&mut self, points: &[G], indices: impl Iterator<Item = usize>) {
        self.push(
            indices.filter(|&i| !points[i].vartime_is_identity()).map(|i| Term::new(i, false)),
        );
    }

    pub fn slices(&self) -> Vec<&[Term]> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(|(start, &end)| &self.terms[start..end]).collect()
    }
}

/// The sum of each run's terms. Right for any points of the curve.
pub(crate) fn sum_runs<G: Base, T: Tower>(points: &[G], runs: &[&[Term]]) -> Vec<G> {
    let additions: usize = runs.iter().map(|run| run.len().saturating_sub(1)).sum();
    if additions <= FEW_ADDITIONS {
        return runs.iter().map(|run| sum_one(points, run)).collect();
    }
    let is_projective = T::SLOTS > 1 && runs.len() <= 2 * T::SLOTS && additions <= FEW_IN_SLOTS;
    let longest = match is_projective {
        true => additions / (T::SLOTS - 1) + 1,
        // A piece costs about one more addition, to store and load, and a round's inversion about 25.
        false => (additions / PIECES).max((additions / 25).isqrt()) + 1,
    };
    let pieces: Vec<_> = runs.iter().flat_map(|run| run.chunks(longest)).collect();
    let sum = if is_projective { sum_projective::<G, G::In<T>> } else { sum_pieces::<G, G::In<T>> };
    let sums = sum(points, &pieces);

    let (mut next, mut start) = (Runs::default(), 0);
    for run in runs {
        let end = start + run.len().div_ceil(longest);
        next.push_points(&sums, start..end);
        start = end;
    }
    sum_runs::<G, T>(&sums, &next.slices())
}

/// By blst's additions, which have no exceptions.
fn sum_one<G: Base>(points: &[G], run: &[Term]) -> G {
    let point =
        |term: &Term| if term.is_negative() { -points[term.index()] } else { points[term.index()] };
    match run {
        [] => G::identity(),
        [term] => point(term),
        _ => run.iter().fold(G::Curve::identity(), |sum, term| sum + point(term)).to_affine(),
    }
}

/// The pieces of at least `shortest` terms, longest first, so that those still growing fill whole rows of slots.
fn by_length<'a>(pieces: &[&'a [Term]], shortest: usize) -> (Vec<usize>, Vec<&'a [Term]>) {
    let mut order: Vec<usize> =
        (0..pieces.len()).filter(|&i| pieces[i].len() >= shortest).collect();
    order.sort_unstable_by_key(|&i| Reverse(pieces[i].len()));
    order.into_iter().map(|i| (i, pieces[i])).unzip()
}

/// No piece may be empty.
fn sum_projective<G: Base, F: Field<Plain = G::Plain>>(points: &[G], pieces: &[&[Term]]) -> Vec<G> {
    let (order, sorted) = by_length(pieces, 1);
    let sum_row = |row: &[&[Term]]| {
        let (mut sum, mut addend) = (Projective::identity(), Affine { x: F::zero(), y: F::zero() });
        (0..ROUNDS_AHEAD).for_each(|round| look_ahead(points, row.iter(), round));
        for round in 0..row[0].len() {
            let growing = &row[..row.partition_point(|piece| piece.len() > round)];
            look_ahead(points, growing.iter(), round + ROUNDS_AHEAD);
            F::kernel(
                #[inline(always)]
                || {
                    let identities = gather(points, growing, round, &mut addend);
                    let adding = mask_of(growing.len(), |slot| !has_slot(identities, slot));
                    let added = sum.add(&Projective { x: addend.x, y: addend.y, z: F::one() });
                    sum = Projective::select(adding, &added, &sum);
                },
            );
        }
        sum
    };
    let rows: Vec<_> = sorted.chunks(F::SLOTS).map(sum_row).collect();
    let mut sums = vec![G::identity(); pieces.len()];
    order.into_iter().zip(Projective::normalize(&rows)).for_each(|(piece, sum)| sums[piece] = sum);
    sums
}

/// No piece may be empty.
fn sum_pieces<G: Base, F: Field<Plain = G::Plain>>(points: &[G], pieces: &[&[Term]]) -> Vec<G> {
    let (order, sorted) = by_length(pieces, 2);

    // A row fetches its next points straight after its addition, while it is still in the cache.
    let ahead = |pieces: &[&[Term]], row: usize, round| {
        let later = pieces.iter().skip((row + ROWS_AHEAD) * F::SLOTS);
        look_ahead(points, later.take(F::SLOTS), round);
    };
    let mut rows = Vec::with_capacity(sorted.len().div_ceil(F::SLOTS));
    let mut differences = vec![F::one(); sorted.len().div_ceil(F::SLOTS)];
    for (i, pieces) in sorted.chunks(F::SLOTS).enumerate() {
        (0..2).for_each(|round| ahead(&sorted, i, round));
        rows.push(Row::<F>::start(points, pieces));
        rows[i].fetch(points, pieces, 1, &mut differences[i]);
    }
    for round in 1..sorted[0].len() {
        let growing = &sorted[..sorted.partition_point(|piece| piece.len() > round)];
        differences.truncate(growing.len().div_ceil(F::SLOTS));
        look_ahead(points, growing.iter().take(ROWS_AHEAD * F::SLOTS), round + 1);
        let zeros = invert_all(&mut differences);
        for (i, pieces) in growing.chunks(F::SLOTS).enumerate() {
            ahead(growing, i, round + 1);
            let row = &mut rows[i];
            row.spoiled |= zeros[i];
            row.add(&differences[i], pieces.len());
            if round % ROUNDS_BETWEEN_TIDYING == 0 {
                row.sum = Affine { x: row.sum.x.tidy(), y: row.sum.y.tidy() };
            }
            let unfinished = pieces.partition_point(|piece| piece.len() > round + 1);
            if unfinished > 0 {
                row.fetch(points, &pieces[..unfinished], round + 1, &mut differences[i]);
            }
        }
    }

    let mut stored = Vec::with_capacity(rows.len() * F::SLOTS);
    rows.iter().for_each(|row| row.sum.store(&mut stored));
    let mut ranks = vec![None; pieces.len()];
    for (rank, &piece) in order.iter().enumerate() {
        ranks[piece] = (!has_slot(rows[rank / F::SLOTS].spoiled, rank % F::SLOTS)).then_some(rank);
    }
    let sum = |(rank, piece): (Option<usize>, &&[Term])| {
        rank.map_or_else(|| sum_one(points, piece), |rank| stored[rank])
    };
    ranks.into_iter().zip(pieces).map(sum).collect()
}

/// The points do not fit in the cache. They are asked for early, so that arithmetic hides the wait.
#[inline(always)]
fn look_ahead<'a, G>(points: &[G], pieces: impl Iterator<Item = &'a &'a [Term]>, round: usize) {
    for term in pieces.filter_map(|piece| piece.get(round)) {
        prefetch(&points[term.index()]);
    }
}

/// One piece's running sum in each slot.
struct Row<F> {
    sum: Affine<F>,
    addend: Affine<F>,
    /// Slots that met the identity, or two points with one `x`. The affine formula fails for both.
    spoiled: Mask,
}

impl<F: Field> Row<F> {
    fn start<G: Base<Plain = F::Plain>>(points: &[G], pieces: &[&[Term]]) -> Self {
        F::kernel(
            #[inline(always)]
            || {
                let mut sum = Affine { x: F::zero(), y: F::zero() };
                let spoiled = gather(points, pieces, 0, &mut sum);
                Self { sum, addend: sum, spoiled }
            },
        )
    }

    /// Loads the round's points. `difference` becomes what has to be inverted to add them.
    fn fetch<G: Base<Plain = F::Plain>>(
        &mut self,
        points: &[G],
        pieces: &[&[Term]],
        round: usize,
        difference: &mut F,
    ) {
        F::kernel(
            #[inline(always)]
            || {
                self.spoiled |= gather(points, pieces, round, &mut self.addend);
                *difference = self.addend.x;
                difference.subtract(&self.sum.x);
                let idle = self.spoiled | mask_of(F::SLOTS, |slot| slot >= pieces.len());
                if idle != 0 {
                    *difference = F::select(idle, &F::one(), difference);
                }
            },
        );
    }

    fn add(&mut self, inverse: &F, slots: usize) {
        F::kernel(
            #[inline(always)]
            || {
                let (sum, Affine { x: added_x, y: slope }) = (&mut self.sum, &mut self.addend);
                let (mut x, mut y) = (F::zero(), sum.x);
                slope.subtract(&sum.y);
                slope.multiply_by(inverse);
                x.set_to_square(slope);
                x.subtract(&sum.x);
                x.subtract(added_x);
                y.subtract(&x);
                y.multiply_by(slope);
                y.subtract(&sum.y);
                if slots == F::SLOTS {
                    *sum = Affine { x, y };
                } else {
                    let growing = mask_of(slots, |_| true);
                    *sum = Affine {
                        x: F::select(growing, &x, &sum.x),
                        y: F::select(growing, &y, &sum.y),
                    };
                }
            },
        );
    }
}

/// Loads each piece's term for this round, and returns the slots in which it is the identity.
#[inline(always)]
fn gather<G: Base, F: Field<Plain = G::Plain>>(
    points: &[G],
    pieces: &[&[Term]],
    round: usize,
    target: &mut Affine<F>,
) -> Mask {
    let mut slots = [&points[0]; Mask::BITS as usize];
    let (mut negative, mut identities) = (0, 0);
    for (slot, piece) in pieces.iter().enumerate().take(F::SLOTS) {
        slots[slot] = &points[piece[round].index()];
        negative |= Mask::from(piece[round].is_negative()) << slot;
        identities |= Mask::from(slots[slot].vartime_is_identity()) << slot;
    }
    *target = Affine::load(F::SLOTS, |slot| slots[slot]);
    target.y.negate_slots(negative);
    identities
}

#[cfg(test)]
mod tests {
    use blstrs::{G1Affine, G1Projective};
    use group::CurveAffine;

    use super::*;
    use crate::Engine;
    use crate::engine::dispatch;

    /// No sum in the other tests is large enough to be cut into pieces this long.
    #[test]
    fn a_piece_comes_through_its_tidying_unchanged() {
        let doublings =
            std::iter::successors(Some(G1Projective::generator()), |p| Some(p.double()));
        let points: Vec<G1Affine> = doublings.step_by(40).take(3).map(Into::into).collect();
        let piece: Vec<_> =
            (0..3 * ROUNDS_BETWEEN_TIDYING).map(|i| Term::new(i % 3, false)).collect();
        let expected = sum_one(&points, &piece);
        assert_ne!(expected, G1Affine::identity());
        for engine in Engine::available() {
            let found =
                dispatch!(engine, T => sum_pieces::<_, <T as Tower>::Fp>(&points, &[&piece]));
            assert_eq!(found, [expected], "{engine:?}");
        }
    }
}
