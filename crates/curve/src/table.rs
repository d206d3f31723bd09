//! Many combinations of the same few points, by looking up every digit's multiple.

use blstrs::Scalar;

use crate::Engine;
use crate::digits::{Radix, Signed, WHOLE_BITS};
use crate::engine::dispatch;
use crate::point::{Base, multiples, shifted};
use crate::runs::{PIECES, Runs, Term, sum_runs};

pub struct Table<G> {
    engine: Engine,
    radix: Radix,
    bases: usize,
    /// By base, then place, then rank.
    multiples: Vec<G>,
}

impl<G: Base> Table<G> {
    /// Stores `2^(bits - 1) ⌈255 / bits⌉` points for each base. `bits` is from 2 to 16.
    pub fn new(engine: Engine, bases: &[G], bits: usize) -> Self {
        assert!(Radix::BITS.contains(&bits));
        let radix = Radix { bits, span: WHOLE_BITS };
        let multiples = dispatch!(engine, T => {
            multiples::<G, T>(&shifted::<G, T>(bases, bits, radix.places()), radix.ranks())
        });
        Self { engine, radix, bases: bases.len(), multiples }
    }

    /// For each list, which has one scalar for each base, the sum of the bases times their scalars.
    /// Runs on the calling thread alone.
    pub fn vartime_sums(&self, lists: impl IntoIterator<Item = impl AsRef<[Scalar]>>) -> Vec<G> {
        let (radix, recode) = (self.radix, self.radix.recoder());
        let mut runs = Runs::default();
        for list in lists {
            assert_eq!(list.as_ref().len(), self.bases, "one scalar for each base");
            runs.push(list.as_ref().iter().enumerate().flat_map(|(base, scalar)| {
                let digits = recode(Signed::new(scalar));
                (0..radix.places()).filter_map(move |place| {
                    let (row, digit) = (base * radix.places() + place, digits.at(place)?);
                    Some(Term::new(row * radix.ranks() + digit.rank, digit.negative))
                })
            }));
        }
        let runs = runs.slices();
        let sums = |runs| dispatch!(self.engine, T => sum_runs::<G, T>(&self.multiples, runs));
        runs.chunks(PIECES).flat_map(sums).collect()
    }
}
