//! Finds the invalid members of a batch with few tests.
//!
//! Each member has an error `e`, which is one if it is valid. A test of a sum of members gives the
//! product of their errors. That is a whole element of a group, and it can say more than yes or no.
//! In a small set numbered by `i`, take the moments `Π e`, `Π e^i` and `Π e^(i (i - 1) / 2)`:
//!
//! - The first two give `Π e^(i - a)` for any `a`, which tests every member but `a`.
//! - All three give `Π e^((i - a) (i - b))`, which tests every member but `a` and `b`.
//!
//! So a set with up to two invalid members takes one test more than it has of them, and a few
//! multiplications. No member is in more than 30 tests, counting those derived in this way.

use std::iter::repeat_with;
use std::mem::take;
use std::ops::{AddAssign, Div, Mul, Range};

use quietmeter_curve::{Gt, WORTH_A_ROW};

/// With one proof in ten invalid, one set of this size in 26 has more than two.
pub(crate) const SET_SIZE: usize = 8;
const MOMENTS: usize = 3;

pub(crate) trait Error: Copy + Mul<Output = Self> + Div<Output = Self> {
    fn is_none(&self) -> bool;
}

impl Error for Gt {
    fn is_none(&self) -> bool {
        self.is_one()
    }
}

/// Starts from sets of at most `set_size` members. `test` gives each sum's error, and takes as long
/// for [`WORTH_A_ROW`] sums as for `slots` of them.
pub(crate) fn valid_members<M: Clone + for<'a> AddAssign<&'a M>, E: Error>(
    members: &[M],
    set_size: usize,
    slots: usize,
    mut test: impl FnMut(&[M]) -> Vec<E>,
) -> Vec<bool> {
    let count = members.len();
    let sets = if count <= slots.max(MOMENTS) { count } else { count.div_ceil(set_size) };
    let set = |range: Range<usize>| Set::new(range.start, &members[range]);
    let mut open: Vec<_> =
        (0..sets).map(|i| set(count * i / sets..count * (i + 1) / sets)).collect();
    let (mut valid, mut is_first_round) = (vec![true; count], true);
    while !open.is_empty() {
        // Spare slots go to moments that may turn out to be needed, which saves rounds.
        let fills_row = take(&mut is_first_round) || open.len() % slots >= WORTH_A_ROW;
        let room = if fills_row { open.len().next_multiple_of(slots) } else { open.len() };
        let turns = (0..open.len()).cycle().take(MOMENTS * open.len());
        let (owners, sums): (Vec<_>, Vec<_>) =
            turns.filter_map(|i| Some((i, open[i].next_sum()?))).take(room).unzip();
        for (owner, error) in owners.into_iter().zip(test(&sums)) {
            open[owner].moments.push(error);
        }
        for tested in take(&mut open) {
            match tested.invalid() {
                Some(found) => found.iter().for_each(|i| valid[tested.first + i] = false),
                None if tested.has_more_moments() => open.push(tested),
                None => open.extend(tested.range().map(|i| set(i..i + 1))),
            }
        }
    }
    valid
}

struct Set<M, E> {
    first: usize,
    /// The members, after `passes` of adding to each all those behind it.
    sums: Vec<M>,
    passes: usize,
    moments: Vec<E>,
}

impl<M: Clone + for<'a> AddAssign<&'a M>, E: Error> Set<M, E> {
    fn new(first: usize, members: &[M]) -> Self {
        Self { first, sums: members.to_vec(), passes: 0, moments: Vec::new() }
    }

    fn range(&self) -> Range<usize> {
        self.first..self.first + self.sums.len()
    }

    fn has_more_moments(&self) -> bool {
        self.passes < MOMENTS.min(self.sums.len())
    }

    /// The sum whose error is the next moment. As in Pascal's triangle, pass `k` leaves in place `k`
    /// the sum of each member times `i` choose `k`.
    fn next_sum(&mut self) -> Option<M> {
        if !self.has_more_moments() {
            return None;
        }
        let sums = self.sums[self.passes..].iter_mut().rev();
        self.passes += 1;
        let sum = sums.reduce(|behind, sum| {
            *sum += behind;
            sum
        });
        sum.cloned()
    }

    /// The invalid members, if the moments so far show them. The fewest are tried first, or a valid
    /// member could be named beside an invalid one.
    fn invalid(&self) -> Option<Vec<usize>> {
        let (size, total) = (self.sums.len(), *self.moments.first()?);
        if total.is_none() || size == 1 {
            return Some(if total.is_none() { vec![] } else { vec![0] });
        }
        let by_index = *self.moments.get(1)?;
        if let Some(only) = quotients(by_index, total).take(size).position(|e| e.is_none()) {
            return Some(vec![only]);
        }
        let by_pairs = *self.moments.get(2)?;
        let by_square = by_pairs * by_pairs * by_index;
        // For each `a`, the first two moments of the errors `e^(i - a)`.
        let without = quotients(by_index, total).zip(quotients(by_square, by_index));
        without.take(size).enumerate().find_map(|(a, (total, by_index))| {
            Some(vec![a, quotients(by_index, total).take(a).position(|e| e.is_none())?])
        })
    }
}

/// `start / step^k`, for `k` from zero.
fn quotients<E: Error>(start: E, step: E) -> impl Iterator<Item = E> {
    let mut last = None;
    repeat_with(move || *last.insert(last.map_or(start, |last| last / step)))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The logarithm of an error. It stands for a member too.
    #[derive(Clone, Copy)]
    struct Log(i128);

    impl AddAssign<&Self> for Log {
        fn add_assign(&mut self, other: &Self) {
            self.0 += other.0;
        }
    }

    #[expect(clippy::suspicious_arithmetic_impl)]
    impl Mul for Log {
        type Output = Self;

        fn mul(self, other: Self) -> Self {
            Self(self.0 + other.0)
        }
    }

    #[expect(clippy::suspicious_arithmetic_impl)]
    impl Div for Log {
        type Output = Self;

        fn div(self, other: Self) -> Self {
            Self(self.0 - other.0)
        }
    }

    impl Error for Log {
        fn is_none(&self) -> bool {
            self.0 == 0
        }
    }

    /// Checks the answer, and returns the cost in rows of tests.
    fn rows(valid: &[bool], set_size: usize, slots: usize, rng: &mut ChaCha8Rng) -> f64 {
        let error = |&ok| Log(if ok { 0 } else { rng.random::<i64>().into() });
        let members: Vec<_> = valid.iter().map(error).collect();
        let (mut rows, mut tests) = (0.0, 0);
        let found = valid_members(&members, set_size, slots, |sums| {
            let cost =
                |row: &[Log]| row.len().min(WORTH_A_ROW) as f64 / slots.min(WORTH_A_ROW) as f64;
            rows += sums.chunks(slots).map(cost).sum::<f64>();
            tests += sums.len();
            sums.to_vec()
        });
        assert_eq!(found, valid);
        assert!(tests <= valid.len() + MOMENTS * valid.len().div_ceil(SET_SIZE));
        rows
    }

    #[test]
    fn every_pattern_of_a_small_batch_is_found() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for (set_size, slots) in [(SET_SIZE, 1), (SET_SIZE, 4), (SET_SIZE, 8), (1, 8)] {
            for count in 0..=16 {
                for pattern in 0..1 << count {
                    let valid: Vec<_> = (0..count).map(|i| pattern >> i & 1 == 1).collect();
                    rows(&valid, set_size, slots, &mut rng);
                }
            }
        }
    }

    #[test]
    fn one_invalid_in_ten_takes_few_rows() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (count, slots, at_most) in
            [(32, 1, 8.6), (32, 4, 2.9), (16, 8, 1.15), (32, 8, 1.5), (64, 8, 2.7), (128, 8, 5.2)]
        {
            let batch = |_| {
                let valid: Vec<_> = (0..count).map(|_| rng.random_bool(0.9)).collect();
                rows(&valid, SET_SIZE, slots, &mut rng)
            };
            let mean = (0..1000).map(batch).sum::<f64>() / 1000.0;
            println!("{count} proofs, {slots} slots: {mean} rows");
            assert!(mean < at_most);
        }
    }
}
