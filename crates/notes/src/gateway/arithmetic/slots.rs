//! A gateway's arithmetic in the eight slots of AVX-512 IFMA, or the four of AVX2.

use std::array::from_fn;

use quietmeter_curve::ristretto::{Comb, MOST_SLOTS, Multiples, Slots, Sums, Width, Word};
use zeroize::Zeroizing;

use super::library::Library;
use super::{Arithmetic, Job, Sum, Term, fixed_total};
use crate::SecretKeys;
use crate::group::{Generator, SCALAR_BITS, SHORT_BITS, Scalar};
use crate::message::ADDED;

/// A shorter sum leaves so many slots idle that the library is faster.
const FEWEST_TERMS: usize = 4;

pub struct InSlots<W: Width> {
    slots: Slots<W>,
    /// The generators side by side,
    packed: Vec<Multiples<W>>,
    /// and each in all slots.
    each: Vec<Multiples<W>>,
    base: Comb<W>,
    unit: Comb<W>,
    /// Those of [`ADDED`].
    added: [Comb<W>; 4],
}

impl<W: Width> InSlots<W> {
    const SLOTS: usize = Slots::<W>::COUNT;
    const ALL: u8 = Slots::<W>::ALL;

    pub fn new(slots: Slots<W>) -> Self {
        let words = Generator::words();
        let multiples = |words: &[Word]| slots.decode(words).1.multiples();
        let comb = |(it, bits): (Generator, _)| {
            slots.comb(&words[it as usize], bits).expect("it is a point")
        };
        Self {
            slots,
            packed: words.chunks(Self::SLOTS).map(multiples).collect(),
            each: words.iter().map(|word| multiples(&vec![*word; Self::SLOTS])).collect(),
            base: comb((Generator::Base, SCALAR_BITS)),
            unit: comb((Generator::Unit, 1)),
            added: ADDED.map(comb),
        }
    }

    /// Takes one term for each slot, or none for a slot that has nothing to do. Returns the slots whose
    /// point decodes.
    fn add<'a>(
        &self,
        sums: &mut Sums<W>,
        keys: &SecretKeys,
        term: impl Fn(usize) -> Option<&'a Term>,
    ) -> u8 {
        let (valid, row) = self.slots.decode(&words(|at| Some(term(at)?.point))[..Self::SLOTS]);
        let factors = words(|at| Some(term(at)?.secret(keys).to_bytes()));
        sums.add(&row.multiples(), &factors[..Self::SLOTS], SCALAR_BITS);
        valid
    }

    fn subtract<'a>(
        &self,
        sums: &mut Sums<W>,
        term: impl Fn(usize) -> Option<&'a (Word, Scalar)>,
    ) -> u8 {
        let (valid, row) = self.slots.decode(&words(|at| Some(term(at)?.0))[..Self::SLOTS]);
        let weights = words(|at| Some(term(at)?.1.to_bytes()));
        sums.add(&row.negated().multiples(), &weights[..Self::SLOTS], SHORT_BITS);
        valid
    }

    /// One sum in each slot.
    fn vanish_side_by_side(&self, keys: &SecretKeys, own: &[&Sum]) -> u8 {
        let (mut sums, mut valid) = (self.slots.sums(), Self::ALL);
        let most = |length: fn(&&Sum) -> usize| own.iter().map(length).max().unwrap_or_default();
        for at in 0..most(|it| it.added.len()) {
            valid &= self.add(&mut sums, keys, |slot| own.get(slot)?.added.get(at));
        }
        for at in 0..most(|it| it.subtracted.len()) {
            valid &= self.subtract(&mut sums, |slot| own.get(slot)?.subtracted.get(at));
        }
        for (at, generator) in self.each.iter().enumerate() {
            let factors = words(|slot| Some(own.get(slot)?.fixed[at].to_bytes()));
            sums.add(generator, &factors[..Self::SLOTS], SCALAR_BITS);
        }
        valid & sums.finish().identity_slots()
    }

    fn sign_row(&self, jobs: &[Job]) -> impl Iterator<Item = Option<[Word; 3]>> + use<W> {
        let (count, of) =
            (jobs.len(), |word: &dyn Fn(&Job) -> Word| words(|at| jobs.get(at).map(word)));
        let (valid, mut whole) = self.slots.decode(&of(&|job| job.message.state)[..count]);
        whole.add(&self.unit, &of(&|_| Scalar::ONE.to_bytes())[..count]);
        for (at, comb) in self.added.iter().enumerate() {
            whole.add(comb, &of(&|job| job.message.added()[at].1.to_bytes())[..count]);
        }
        let factors = [0, 1, 2].map(|at| of(&|job| job.factors[at].to_bytes()));
        let ([point, first], mut second) =
            (whole.times_each([&factors[0][..count], &factors[1][..count]]), self.slots.identity());
        second.add(&self.base, &factors[2][..count]);
        let encoded = [point, first, second].each_ref().map(|row| row.encode());
        (0..count).map(move |slot| (valid >> slot & 1 == 1).then(|| encoded.map(|row| row[slot])))
    }
}

impl<W: Width> Arithmetic for InSlots<W> {
    fn vanish_together(&self, keys: &SecretKeys, own: &[&Sum]) -> bool {
        if own.iter().map(|sum| sum.added.len()).sum::<usize>() < FEWEST_TERMS {
            return Library.vanish_together(keys, own);
        }
        let mut sums = self.slots.sums();
        let added: Vec<_> = own.iter().flat_map(|sum| &sum.added).collect();
        let subtracted: Vec<_> = own.iter().flat_map(|sum| &sum.subtracted).collect();
        let are_points = (added.chunks(Self::SLOTS))
            .all(|row| self.add(&mut sums, keys, |slot| row.get(slot).copied()) == Self::ALL)
            && (subtracted.chunks(Self::SLOTS))
                .all(|row| self.subtract(&mut sums, |slot| row.get(slot).copied()) == Self::ALL);
        let factors = fixed_total(own).map(|it| it.to_bytes());
        for (generators, factors) in self.packed.iter().zip(factors.chunks(Self::SLOTS)) {
            sums.add(generators, factors, SCALAR_BITS);
        }
        are_points && sums.finish().total().identity_slots() == Self::ALL
    }

    fn vanish_each(&self, keys: &SecretKeys, sums: &[&Sum]) -> Vec<bool> {
        let row = |own: &[&Sum]| {
            let vanish = self.vanish_side_by_side(keys, own);
            (0..own.len()).map(move |slot| vanish >> slot & 1 == 1)
        };
        sums.chunks(Self::SLOTS).flat_map(row).collect()
    }

    fn sign(&self, jobs: &[Job]) -> Vec<Option<[Word; 3]>> {
        let (rows, rest) = jobs.split_at(jobs.len() - usize::from(jobs.len() % Self::SLOTS == 1));
        let signed = rows.chunks(Self::SLOTS).flat_map(|jobs| self.sign_row(jobs));
        // A row costs as much as two signatures by the library.
        signed.chain(rest.chunks(1).flat_map(|job| Library.sign(job))).collect()
    }
}

/// Zeros, which are also the identity, for a slot that has no word.
fn words(word: impl Fn(usize) -> Option<Word>) -> Zeroizing<[Word; MOST_SLOTS]> {
    Zeroizing::new(from_fn(|slot| word(slot).unwrap_or_default()))
}
