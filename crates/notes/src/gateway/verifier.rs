//! One verdict for each spend of a batch.

use quietmeter_circuit::tree::Inputs;
use quietmeter_curve::Engine;
use quietmeter_protocol::notes::{Source, Stream};
use quietmeter_protocol::{Claim, Element, Epoch, NoteProof, Root};
use quietmeter_verifier::{Shown, Suspicion, VerifyingKey};

use super::arithmetic::{self, Arithmetic, Sum, Term};
use crate::group::{Draw, Scalar, decode_scalar, fresh, lift};
use crate::keys::verifying_key;
use crate::statement::{Of, challenge, equations, is_in_both_groups};
use crate::{Design, KeyError, KeyName, SecretKeys};

/// A try at the tree proofs is wasted if one is false. So it is made only while so many batches would all hold.
const WARINESS: usize = 8;

/// Runs two pieces of work at the same time, the second on the calling thread. It may leave the first undone.
pub type Beside<'a> = &'a dyn Fn(&mut (dyn FnMut() + Send), &mut dyn FnMut());

/// A spend, and what a gateway holds it to.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    /// Its floor must be one that the generation has on offer in its epoch.
    pub proof: &'a NoteProof,
    /// What will be filed, but with no epoch after the generation's last (K3).
    pub claim: Claim,
    /// The one at the spend's height, if it names any.
    pub root: Root,
    /// Of the request (C7).
    pub digest: Element,
}

/// Why a spend pays nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// A response is zero, or out of its range (N1).
    Malformed,
    /// It is of a source, design or floor that this verifier does not take, or is not its claim's.
    Unwelcome,
    /// An equation does not hold.
    False,
    /// They all do, but its tree proof does not.
    FalseAgainstTree,
}

/// Judges the spends of some sources. It holds megabytes of tables, so threads should share one.
pub struct Verifier {
    keys: SecretKeys,
    arithmetic: &'static dyn Arithmetic,
    /// With `None` for the spends of notes in a generation that excuses them from tree proofs.
    sources: Vec<(Source, Option<quietmeter_verifier::Verifier>)>,
    suspicion: Suspicion,
}

struct Candidate<'a> {
    source: Source,
    sum: Sum,
    shown: Option<Shown<'a>>,
}

impl Verifier {
    /// For notes, rooms and deposits. `tree` makes the verifier of a tree statement's key.
    pub fn of_spends(
        keys: &SecretKeys,
        engine: Engine,
        tree: impl Fn(&VerifyingKey) -> quietmeter_verifier::Verifier,
    ) -> Result<Self, KeyError> {
        let [member, deposit] = &keys.public().pinned().verifying;
        let member = match keys.public().design() {
            Design::EverySpend => Some(tree(&verifying_key(member)?)),
            Design::EntriesOnly => None,
        };
        let sources =
            vec![(Source::Note, member), (Source::Deposit, Some(tree(&verifying_key(deposit)?)))];
        Ok(Self {
            keys: keys.clone(),
            arithmetic: arithmetic::on(engine),
            sources,
            suspicion: <_>::default(),
        })
    }

    /// For gates, if `keys` have the generation before's, and otherwise for the bridge. The floor of
    /// each offer must be the generation's first epoch.
    pub fn of_crossings(
        keys: &SecretKeys,
        verifying: &[u8],
        engine: Engine,
        tree: impl Fn(&VerifyingKey) -> quietmeter_verifier::Verifier,
    ) -> Result<Self, KeyError> {
        let source = keys.expose(KeyName::PreviousNotes).map_or(Source::Bridge, |_| Source::Gate);
        let sources = vec![(source, Some(tree(&verifying_key(verifying)?)))];
        Ok(Self {
            keys: keys.clone(),
            arithmetic: arithmetic::on(engine),
            sources,
            suspicion: <_>::default(),
        })
    }

    /// Runs on the calling thread. A false spend changes no other's verdict, and passes with a chance
    /// of about `2^-127`.
    pub fn verify_batch(&self, batch: &[Offer]) -> Vec<Result<(), Rejection>> {
        self.verify_sharing(batch, None)
    }

    /// The same, a third sooner if `beside` has another thread for the equations.
    pub fn verify_sharing<'a>(
        &self,
        batch: &[Offer<'a>],
        beside: Option<Beside>,
    ) -> Vec<Result<(), Rejection>> {
        let mut weights = fresh();
        let mut all: Vec<_> = batch.iter().map(|offer| self.read(offer, &mut weights)).collect();

        // The cheaper check comes first, so only the holder of a note or a deposit can cause a search
        // among pairings. While hardly any spend is false, one try at all of them goes on beside it.
        let sums = Vec::from_iter(all.iter().flatten().map(|it| &it.sum));
        let (mut verdicts, mut trees_hold) = (None, false);
        if let Some(beside) =
            beside.filter(|_| !self.suspicion.expects_failure(WARINESS * sums.len()))
        {
            beside(&mut || verdicts = Some(self.judge(&sums)), &mut || {
                trees_hold = self.trees_hold(&all)
            });
        }
        let verdicts = verdicts.unwrap_or_else(|| self.judge(&sums));
        if trees_hold {
            all.iter_mut().flatten().for_each(|candidate| candidate.shown = None);
        }
        for (candidate, verdict) in all.iter_mut().filter(|it| it.is_ok()).zip(verdicts) {
            verdict.unwrap_or_else(|rejection| *candidate = Err(rejection));
        }
        for (source, tree) in &self.sources {
            let Some(tree) = tree else { continue };
            let take = |(at, candidate): (usize, &mut Result<Candidate<'a>, _>)| {
                Some((at, candidate.as_mut().ok().filter(|it| it.source == *source)?.shown.take()?))
            };
            let (places, shown): (Vec<_>, Vec<_>) =
                all.iter_mut().enumerate().filter_map(take).unzip();
            for (at, verdict) in places.into_iter().zip(tree.verify_showings(&shown)) {
                verdict.unwrap_or_else(|_| all[at] = Err(Rejection::FalseAgainstTree));
            }
        }
        let verdict = |it: Candidate| assert!(it.shown.is_none(), "every tree proof was judged");
        all.into_iter().map(|it| it.map(verdict)).collect()
    }

    /// Whether all the tree proofs are known to hold after one try for each source.
    fn trees_hold(&self, all: &[Result<Candidate, Rejection>]) -> bool {
        let shown = || all.iter().flatten().filter_map(|it| Some((it.source, it.shown.as_ref()?)));
        let holding = |(source, tree): &(Source, Option<quietmeter_verifier::Verifier>)| {
            let own = Vec::from_iter(shown().filter(|it| it.0 == *source).map(|it| it.1.clone()));
            own.len() * usize::from(tree.as_ref().is_some_and(|it| it.all_showings_hold(&own)))
        };
        self.sources.iter().map(holding).sum::<usize>() == shown().count()
    }

    /// Judging each alone costs half as much again as judging all together. So however many are
    /// false, an honest one costs no more than that, once a few batches have failed.
    fn judge(&self, sums: &[&Sum]) -> Vec<Result<(), Rejection>> {
        let is_hopeful = sums.len() == 1 || !self.suspicion.expects_failure(sums.len());
        let vanish = match sums.is_empty()
            || is_hopeful && self.arithmetic.vanish_together(&self.keys, sums)
        {
            true => vec![true; sums.len()],
            false if sums.len() == 1 => vec![false],
            false => self.arithmetic.vanish_each(&self.keys, sums),
        };
        let verdicts =
            Vec::from_iter(vanish.iter().map(|it| it.then_some(()).ok_or(Rejection::False)));
        self.suspicion.record(&verdicts);
        verdicts
    }

    fn read<'a>(
        &self,
        offer: &Offer<'a>,
        weights: &mut Stream,
    ) -> Result<Candidate<'a>, Rejection> {
        let (Offer { proof, claim, root, digest }, keys) = (*offer, self.keys.public());
        let terms = proof.terms();
        let is_taken = |(source, tree): &(_, Option<_>)| {
            (*source, tree.is_some()) == (terms.source, terms.height.is_some())
        };
        let is_welcome = self.sources.iter().any(is_taken)
            && (!terms.takes_old_credit() || self.keys.expose(KeyName::PreviousNotes).is_some())
            && proof.claim() == Claim { epoch: terms.epoch, ..claim }
            && (terms.floor..=terms.epoch).contains(&claim.epoch);
        // A gate shows no note of this generation, and so no age.
        let window =
            if terms.source.is_entry() { Some(0) } else { keys.window(terms.epoch, terms.floor) };
        let window = window.filter(|_| is_welcome).ok_or(Rejection::Unwelcome)?;

        let response = |word| decode_scalar(word).filter(|_| *word != [0; 32]);
        let responses = proof.responses().iter().map(response).collect::<Option<Vec<_>>>();
        let are_integers =
            |it: &Vec<Scalar>| it[..terms.shared_responses()].iter().all(is_in_both_groups);
        let responses = responses.filter(are_integers).ok_or(Rejection::Malformed)?;
        let (proved, named_root) = ((terms.version, claim.epoch), terms.height.map(|_| root));
        let challenge = challenge(keys, proved, named_root, digest, proof.challenged());
        let shown = match terms.height {
            Some(_) => Some(
                shown(proof, root, claim.epoch, &responses, &challenge)
                    .ok_or(Rejection::Malformed)?,
            ),
            None => None,
        };
        let sum = weighed(proof, window, &responses, challenge, weights);
        Ok(Candidate { source: terms.source, sum, shown })
    }
}

/// All of a spend's equations as one sum.
fn weighed(
    proof: &NoteProof,
    window: usize,
    responses: &[Scalar],
    challenge: Scalar,
    weights: &mut Stream,
) -> Sum {
    let equations = equations(proof.terms(), window, responses, challenge);
    assert_eq!(equations.len(), proof.announcements().len(), "the terms fix both numbers");
    let subtracted = proof.announcements().iter().map(|it| (*it, weights.short())).collect();
    let mut sum = Sum { subtracted, ..Sum::default() };
    // Only the challenge covers a point that no equation has.
    let points = Vec::from_iter(proof.points().iter().chain([&proof.terms().name]));
    let mut added = Vec::from_iter(points.iter().map(|_| None));
    for ((_, terms), (_, weight)) in equations.iter().zip(&sum.subtracted) {
        for (of, value) in terms {
            let (at, key) = match *of {
                Of::Fixed(generator) => {
                    sum.fixed[generator as usize] += value * weight;
                    continue;
                }
                Of::Name => (points.len() - 1, None),
                Of::Sent(at) => (at, None),
                Of::Keyed(at, key) => (at, Some(key)),
            };
            let nothing = Term { point: *points[at], open: Scalar::ZERO, keyed: None };
            let term = added[at].get_or_insert(nothing);
            match key {
                Some(key) => {
                    let other = term.keyed.replace((key, value * weight));
                    assert!(other.is_none(), "a point meets one key, in one equation");
                }
                None => term.open += value * weight,
            }
        }
    }
    sum.added = added.into_iter().flatten().collect();
    sum
}

/// What the spend's tree proof must be about. Its responses for the owner and the credit are the
/// sigma proof's own.
fn shown<'a>(
    proof: &'a NoteProof,
    root: Root,
    epoch: Epoch,
    responses: &[Scalar],
    challenge: &Scalar,
) -> Option<Shown<'a>> {
    let (terms, (bytes, blind)) = (proof.terms(), proof.showing()?);
    let mut about = Inputs::of_member(root, 0);
    if terms.source.is_entry() {
        about =
            Inputs { epoch, floor: terms.floor, name: Element::from_bytes(terms.name)?, ..about };
    }
    let mut inputs = Vec::from(about.to_scalars());
    for (input, response) in inputs[4..].iter_mut().zip(&responses[..terms.shared_responses()]) {
        *input = lift(response);
    }
    inputs.push(blstrs::Scalar::from_bytes_le(blind).into_option()?);
    Some(Shown { bytes, inputs, challenge: lift(challenge) })
}
