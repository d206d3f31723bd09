//! Many equations as one, each raised to a secret random weight.
//!
//! Every equation's error is an element of a group of prime order, because all its points passed
//! their subgroup checks. If one error is not the identity, at most one value of its weight makes the
//! product of a given set come out as the identity. The weights are drawn after the proofs arrived.

use std::ops::AddAssign;

use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use group::Group;
use quietmeter_curve::scalar::SimdScalars;
use quietmeter_curve::{Engine, MillerValue, Randomizer};

use crate::equation::{Candidate, Equation, OUTSIDE_SUBGROUP, WeightedSum};
use crate::{Rejection, Verdict, search};

/// A candidate whose A and C are in G1, with both multiplied by its weight.
struct Member {
    position: usize,
    pair: (G1Affine, G2Affine),
    sum: WeightedSum,
    /// A point and its factor, which the sum still lacks.
    committed: Option<(G1Affine, Scalar)>,
}

/// Some members' equations added up, with the Miller loops of their own pairs done.
#[derive(Clone)]
struct Paired {
    own: MillerValue,
    sum: WeightedSum,
}

impl AddAssign<&Self> for Paired {
    fn add_assign(&mut self, other: &Self) {
        self.own = self.own * other.own;
        self.sum += &other.sum;
    }
}

pub(crate) struct Weighted<'a> {
    equation: &'a Equation,
    members: Vec<Member>,
    candidates: usize,
}

impl<'a> Weighted<'a> {
    pub fn new(equation: &'a Equation, candidates: &[Candidate]) -> Self {
        // A generator that the operating system seeds, and that no client can observe.
        let mut rng = rand::rng();
        let weights: Vec<_> = candidates.iter().map(|_| Randomizer::random(&mut rng)).collect();
        let points: Vec<_> = (candidates.iter().zip(&weights))
            .flat_map(|(Candidate { proof, .. }, weight)| [(&proof.a, weight), (&proof.c, weight)])
            .collect();
        let scaled = equation.engine.check_and_scale(&points);
        let weights: Vec<_> = weights.iter().map(Randomizer::to_scalar).collect();
        let opened = weigh_openings(equation.engine, candidates, &weights);
        let member = |(position, &[a, c]): (usize, &[Option<G1Affine>; 2])| {
            let (candidate, weight) = (candidates[position], weights[position]);
            let Opened { weight: own_weight, announced, committed } = opened[position]?;
            let (public, responses) = candidate.inputs.split_at(candidate.public());
            let responses = responses.iter().map(|response| own_weight.times(*response));
            let inputs = public.iter().map(|input| weight.times(*input)).chain(responses).collect();
            let sum = WeightedSum { weight, inputs, c: c?.into(), committed: announced };
            Some(Member { position, pair: (a?, candidate.proof.b), sum, committed })
        };
        let members = scaled.as_chunks().0.iter().enumerate().filter_map(member).collect();
        Self { equation, members, candidates: candidates.len() }
    }

    /// One Miller loop and one final exponentiation for all. `None` unless there are members, all valid.
    pub fn accept_together(&self) -> Option<Vec<Verdict>> {
        let engine = self.equation.engine;
        let (first, others) = self.members.split_first()?;
        let mut sum = first.sum.clone();
        others.iter().for_each(|member| sum += &member.sum);
        let committed = self.committed();
        if !committed.is_empty() {
            sum.committed += engine.vartime_scaled_sum(&committed);
        }
        let shared = self.equation.shared_pairs(&[&sum]);
        let value = engine.miller_product(&self.pairs(), &shared[0])?;
        let holds = engine.final_exponentiation(&value).is_one();
        holds.then(|| self.verdicts(self.members.iter().map(|member| (member, true))))
    }

    /// Searches for the invalid members. Each member's own Miller loop runs once.
    pub fn sift(&self, set_size: usize) -> Vec<Verdict> {
        let engine = self.equation.engine;
        let mut scaled = engine.vartime_scale(&self.committed()).into_iter();
        let (members, paired): (Vec<_>, Vec<_>) = (self.members.iter())
            .zip(engine.miller_each(&self.pairs()))
            .filter_map(|(member, own)| {
                let mut sum = member.sum.clone();
                if member.committed.is_some() {
                    sum.committed += scaled.next().expect("one for each that has a commitment");
                }
                Some((member, Paired { own: own?, sum }))
            })
            .unzip();
        let errors = |tests: &[Paired]| {
            let sums: Vec<_> = tests.iter().map(|test| &test.sum).collect();
            let own = tests.iter().map(|test| test.own);
            engine.finish_each(&own.zip(self.equation.shared_pairs(&sums)).collect::<Vec<_>>())
        };
        let valid = search::valid_members(&paired, set_size, engine.slots(), errors);
        self.verdicts(members.iter().copied().zip(valid))
    }

    fn committed(&self) -> Vec<(G1Affine, Scalar)> {
        self.members.iter().filter_map(|member| member.committed).collect()
    }

    fn pairs(&self) -> Vec<(G1Affine, G2Affine)> {
        self.members.iter().map(|member| member.pair).collect()
    }

    /// A candidate that never reached a test of the equation failed a subgroup check.
    fn verdicts<'m>(&self, tested: impl Iterator<Item = (&'m Member, bool)>) -> Vec<Verdict> {
        let mut verdicts = vec![Err(OUTSIDE_SUBGROUP); self.candidates];
        for (member, holds) in tested {
            verdicts[member.position] = if holds { Ok(()) } else { Err(Rejection::False) };
        }
        verdicts
    }
}

/// An opening under a weight `v` of its own. With the responses' rows times `v`, `w S - v (T + c S)`
/// adds `S` to the equation of weight `w`, and the opening's error beside it.
#[derive(Clone, Copy)]
struct Opened {
    weight: Scalar,
    /// `-v T`.
    announced: G1Projective,
    /// `S` and `w - v c`, which a batch that holds never has to multiply one by one.
    committed: Option<(G1Affine, Scalar)>,
}

/// One for each candidate, or `None` if its `S` or `T` is outside G1.
fn weigh_openings(
    engine: Engine,
    candidates: &[Candidate],
    weights: &[Scalar],
) -> Vec<Option<Opened>> {
    let nothing =
        Opened { weight: Scalar::from(0), announced: G1Projective::identity(), committed: None };
    let (mut weighed, mut rng) = (vec![Some(nothing); candidates.len()], rand::rng());
    let openings: Vec<_> = (candidates.iter().enumerate())
        .filter_map(|(position, it)| Some((position, it.opening?, Randomizer::random(&mut rng))))
        .collect();
    if openings.is_empty() {
        return weighed;
    }
    let announcements = Vec::from_iter(openings.iter().map(|(_, it, own)| (&it.announcement, own)));
    let are_in_group =
        engine.in_g1(&Vec::from_iter(openings.iter().map(|(_, it, _)| it.commitment)));
    let announced = engine.check_and_scale(&announcements).into_iter().zip(are_in_group);
    for ((position, opening, own), (announced, is_in_group)) in openings.iter().zip(announced) {
        let weight = own.to_scalar();
        let committed = Some((opening.commitment, weights[*position] - weight * opening.challenge));
        let opened =
            |announced: G1Affine| Opened { weight, announced: (-announced).into(), committed };
        weighed[*position] = announced.filter(|_| is_in_group).map(opened);
    }
    weighed
}
