//! A gateway's arithmetic in the eight slots of AVX-512 IFMA.

use std::array::from_fn;
use std::sync::OnceLock;

use quietmeter_curve::Engine;
use quietmeter_curve::ristretto::{Comb, Multiples, SLOTS, Slots, Sums};
use quietmeter_protocol::notes::Word;
use zeroize::Zeroizing;

use super::library::Library;
use super::{Arithmetic, Job, Sum, Term, fixed_total};
use crate::SecretKeys;
use crate::group::{Generator, SCALAR_BITS, SHORT_BITS, Scalar, encode};
use crate::message::ADDED;

/// A shorter sum leaves so many slots idle that the library is faster.
const FEWEST_TERMS: usize = 4;

pub struct InSlots {
    slots: Slots,
    /// The generators side by side,
    packed: Vec<Multiples>,
    /// and each in all slots.
    each: Vec<Multiples>,
    base: Comb,
    unit: Comb,
    /// Those of [`ADDED`].
    added: [Comb; 4],
}

/// One for each slot, or none for a slot that has nothing to do.
type Terms<'a, T> = [Option<&'a T>; SLOTS];

impl InSlots {
    pub fn on(engine: Engine) -> Option<&'static Self> {
        static SHARED: OnceLock<InSlots> = OnceLock::new();
        Slots::new(engine).map(|slots| SHARED.get_or_init(|| Self::new(slots)))
    }

    fn new(slots: Slots) -> Self {
        let words = Generator::points().each_ref().map(encode);
        let multiples =
            |words: &[Word]| slots.decode(&from_fn(|i| words[i % words.len()])).1.multiples();
        let comb = |(it, bits): (Generator, _)| {
            slots.comb(&words[it as usize], bits).expect("it is a point")
        };
        Self {
            slots,
            packed: words.chunks(SLOTS).map(multiples).collect(),
            each: words.chunks(1).map(multiples).collect(),
            base: comb((Generator::Base, SCALAR_BITS)),
            unit: comb((Generator::Unit, 1)),
            added: ADDED.map(comb),
        }
    }

    /// Returns the slots whose point decodes.
    fn add(&self, sums: &mut Sums, keys: &SecretKeys, terms: Terms<Term>) -> u8 {
        let (valid, row) = self.slots.decode(&terms.map(|it| it.map_or([0; 32], |it| it.point)));
        let factors =
            Zeroizing::new(terms.map(|it| it.map_or([0; 32], |it| it.secret(keys).to_bytes())));
        sums.add(&row.multiples(), &factors, SCALAR_BITS);
        valid
    }

    fn subtract(&self, sums: &mut Sums, terms: Terms<(Word, Scalar)>) -> u8 {
        let (valid, row) = self.slots.decode(&terms.map(|it| it.map_or([0; 32], |it| it.0)));
        let weights = terms.map(|it| it.map_or([0; 32], |it| it.1.to_bytes()));
        sums.add(&row.negated().multiples(), &weights, SHORT_BITS);
        valid
    }

    /// One sum in each slot.
    fn vanish_side_by_side(&self, keys: &SecretKeys, own: &[&Sum]) -> u8 {
        let (mut sums, mut valid) = (self.slots.sums(), u8::MAX);
        let most = |length: fn(&&Sum) -> usize| own.iter().map(length).max().unwrap_or_default();
        for at in 0..most(|it| it.added.len()) {
            valid &= self.add(&mut sums, keys, from_fn(|slot| own.get(slot)?.added.get(at)));
        }
        for at in 0..most(|it| it.subtracted.len()) {
            valid &= self.subtract(&mut sums, from_fn(|slot| own.get(slot)?.subtracted.get(at)));
        }
        for (at, generator) in self.each.iter().enumerate() {
            let factors =
                from_fn(|slot| own.get(slot).map_or([0; 32], |it| it.fixed[at].to_bytes()));
            sums.add(generator, &factors, SCALAR_BITS);
        }
        valid & sums.finish().identity_slots()
    }

    fn sign_row(&self, jobs: &[Job]) -> impl Iterator<Item = Option<[Word; 3]>> + use<> {
        let job = |slot: usize| &jobs[slot % jobs.len()];
        let (valid, mut whole) = self.slots.decode(&from_fn(|slot| job(slot).message.state));
        whole.add(&self.unit, &[Scalar::ONE.to_bytes(); SLOTS]);
        let added: [_; SLOTS] = from_fn(|slot| job(slot).message.added());
        for (at, comb) in self.added.iter().enumerate() {
            whole.add(comb, &added.each_ref().map(|it| it[at].1.to_bytes()));
        }
        let factors: Zeroizing<[[Word; SLOTS]; 3]> =
            Zeroizing::new(from_fn(|at| from_fn(|slot| job(slot).factors[at].to_bytes())));
        let ([point, first], mut second) =
            (whole.times_each([&factors[0], &factors[1]]), self.slots.identity());
        second.add(&self.base, &factors[2]);
        let encoded = [point, first, second].each_ref().map(|row| row.encode());
        (0..jobs.len())
            .map(move |slot| (valid >> slot & 1 == 1).then(|| encoded.map(|row| row[slot])))
    }
}

impl Arithmetic for InSlots {
    fn vanish_together(&self, keys: &SecretKeys, own: &[&Sum]) -> bool {
        if own.iter().map(|sum| sum.added.len()).sum::<usize>() < FEWEST_TERMS {
            return Library.vanish_together(keys, own);
        }
        let mut sums = self.slots.sums();
        let added: Vec<_> = own.iter().flat_map(|sum| &sum.added).collect();
        let subtracted: Vec<_> = own.iter().flat_map(|sum| &sum.subtracted).collect();
        let are_points = added
            .chunks(SLOTS)
            .all(|it| self.add(&mut sums, keys, row_of(it)) == u8::MAX)
            && subtracted.chunks(SLOTS).all(|it| self.subtract(&mut sums, row_of(it)) == u8::MAX);
        for (generators, factors) in self.packed.iter().zip(fixed_total(own).chunks(SLOTS)) {
            sums.add(
                generators,
                &from_fn(|slot| factors.get(slot).map_or([0; 32], Scalar::to_bytes)),
                SCALAR_BITS,
            );
        }
        are_points && sums.finish().total().identity_slots() == u8::MAX
    }

    fn vanish_each(&self, keys: &SecretKeys, sums: &[&Sum]) -> Vec<bool> {
        let row = |own: &[&Sum]| {
            let vanish = self.vanish_side_by_side(keys, own);
            (0..own.len()).map(move |slot| vanish >> slot & 1 == 1)
        };
        sums.chunks(SLOTS).flat_map(row).collect()
    }

    fn sign(&self, jobs: &[Job]) -> Vec<Option<[Word; 3]>> {
        let (rows, rest) = jobs.split_at(jobs.len() - usize::from(jobs.len() % SLOTS == 1));
        let signed = rows.chunks(SLOTS).flat_map(|jobs| self.sign_row(jobs));
        // A row costs as much as two signatures by the library.
        signed.chain(rest.chunks(1).flat_map(|job| Library.sign(job))).collect()
    }
}

fn row_of<'a, T>(terms: &[&'a T]) -> Terms<'a, T> {
    from_fn(|slot| terms.get(slot).copied())
}
