//! A wallet's sums of multiples, side by side where that is quicker than the library. Both run in
//! constant time, and which is used depends only on the sums' lengths.

use quietmeter_curve::Engine;
#[cfg(target_arch = "x86_64")]
use quietmeter_curve::ristretto::{Eight, Four, Slots, Width};
use quietmeter_protocol::notes::Word;
use zeroize::Zeroizing;

use crate::group::Scalar;

/// Points, which must decode, and their secret factors.
pub type Multiples = Zeroizing<Vec<(Word, Scalar)>>;

/// Each sum's encoding, or `None` for one that is left to the library.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn side_by_side(engine: Engine, sums: &[Multiples]) -> Vec<Option<Word>> {
    #[cfg(target_arch = "x86_64")]
    {
        if let Some(slots) = Slots::<Eight>::new(engine) {
            return in_slots(slots, sums, usize::MAX);
        } else if let Some(slots) = Slots::<Four>::new(engine) {
            // The library has AVX2 too, and wins where a long sum would leave other slots idle.
            return in_slots(slots, sums, 2);
        }
    }
    vec![None; sums.len()]
}

#[cfg(target_arch = "x86_64")]
fn in_slots<W: Width>(slots: Slots<W>, sums: &[Multiples], longest: usize) -> Vec<Option<Word>> {
    let mut order = Vec::from_iter((0..sums.len()).filter(|at| sums[*at].len() <= longest));
    order.sort_by_key(|at| std::cmp::Reverse(sums[*at].len()));
    let mut encoded = vec![None; sums.len()];
    // A row costs as much as the library takes for one or two with IFMA, and three without.
    let count = Slots::<W>::COUNT;
    for row in order.chunks(count).filter(|row| row.len() * count >= 12) {
        let mut totals = slots.sums();
        for place in 0..sums[row[0]].len() {
            let terms = || row.iter().map_while(|at| sums[*at].get(place));
            let (valid, points) = slots.decode(&Vec::from_iter(terms().map(|it| it.0)));
            assert_eq!(valid.count_ones() as usize, count, "the caller has decoded them");
            let mut factors = Zeroizing::new(Vec::with_capacity(count));
            factors.extend(terms().map(|it| it.1.to_bytes()));
            totals.add(&points.multiples(), &factors, crate::group::SCALAR_BITS);
        }
        row.iter().zip(totals.finish().encode()).for_each(|(at, word)| encoded[*at] = Some(word));
    }
    encoded
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::{Draw, Generator, Point, decode, encode, fresh};

    #[test]
    fn every_engine_gives_the_librarys_sums_in_their_order() {
        let mut random = fresh();
        let mut term = |_| (encode(&Generator::Base.times(&random.scalar())), random.scalar());
        let lengths = [1, 2, 0, 8, 2, 1, 2, 6, 2, 1, 1, 3, 2, 2, 1, 1, 2];
        let sums = lengths.map(|length| Zeroizing::new(Vec::from_iter((0..length).map(&mut term))));
        for engine in Engine::available() {
            let words = side_by_side(engine, &sums);
            for (word, sum) in words.iter().zip(&sums) {
                let total: Point = sum.iter().map(|(point, by)| decode(point).unwrap() * by).sum();
                assert!(word.is_none_or(|word| word == encode(&total)));
            }
            assert_eq!(words.iter().flatten().count() >= 12, engine != Engine::PORTABLE);
        }
    }
}
