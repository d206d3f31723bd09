//! The Groth16 equation, `e(A, B) e(X, -gamma) e(C, -delta) = e(alpha, beta)`.
//!
//! `X` is the key's rows combined by the public inputs.

use std::ops::AddAssign;

use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::Field;
use group::Group;
use quietmeter_curve::{Engine, FixedPair, Gt, Prepared, Table};

use crate::showing::{COMMITTED_ROWS, Opening};
use crate::{PointError, Proof, Rejection, Verdict, VerifyingKey};

/// The width of the table's digits: 32 look-ups for each full-size input.
pub const DIGIT_BITS: usize = 8;
/// The same for a sixteenth of the memory, and 128 look-ups.
pub const LEAN_DIGIT_BITS: usize = 2;

pub(crate) const OUTSIDE_SUBGROUP: Rejection = Rejection::Malformed(PointError::NotInSubgroup);

/// A proof whose points are on their curves, with the right number of inputs.
#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a> {
    pub proof: Proof,
    pub inputs: &'a [Scalar],
    /// With one, the last [`COMMITTED_ROWS`] inputs are its responses.
    pub opening: Option<&'a Opening>,
}

impl Candidate<'_> {
    /// How many of its inputs count in Groth16's equation.
    pub fn public(&self) -> usize {
        self.inputs.len() - self.opening.map_or(0, |_| COMMITTED_ROWS)
    }
}

/// The parts of several equations that add up, each equation times its weight. The inputs are summed
/// as scalars, so the key's rows are multiplied once for them all.
#[derive(Clone)]
pub(crate) struct WeightedSum {
    pub weight: Scalar,
    pub inputs: Vec<Scalar>,
    pub c: G1Projective,
    /// What openings add to the rows.
    pub committed: G1Projective,
}

impl AddAssign<&Self> for WeightedSum {
    fn add_assign(&mut self, other: &Self) {
        self.weight += other.weight;
        self.inputs.iter_mut().zip(&other.inputs).for_each(|(sum, input)| *sum += input);
        self.c += other.c;
        self.committed += other.committed;
    }
}

pub(crate) struct Equation {
    pub engine: Engine,
    pub inputs: usize,
    /// Alpha, and then the key's rows.
    table: Table<G1Affine>,
    minus_beta: Prepared,
    minus_gamma: Prepared,
    minus_delta: Prepared,
    alpha_beta: Gt,
}

impl Equation {
    pub fn new(key: &VerifyingKey, engine: Engine, digit_bits: usize) -> Self {
        let negated = |point: G2Affine| Prepared::new(&-point).expect("the key was checked");
        let alpha_beta = engine.miller_product(&[(key.alpha, key.beta)], &[]);
        Self {
            engine,
            inputs: key.rows.len() - 1,
            table: Table::new(engine, &[&[key.alpha], &key.rows[..]].concat(), digit_bits),
            minus_beta: negated(key.beta),
            minus_gamma: negated(key.gamma),
            minus_delta: negated(key.delta),
            alpha_beta: engine.final_exponentiation(&alpha_beta.expect("the key was checked")),
        }
    }

    /// A lone proof needs no weight.
    pub fn check_one(&self, candidate: &Candidate) -> Verdict {
        let engine = self.engine.unless_avx2();
        let Proof { a, b, c } = candidate.proof;
        let opened = candidate.opening.iter().flat_map(|it| [it.announcement, it.commitment]);
        if engine.in_g1(&Vec::from_iter([a, c].into_iter().chain(opened))).contains(&false) {
            return Err(OUTSIDE_SUBGROUP);
        }
        let x = self.public_rows(candidate).ok_or(Rejection::False)?;
        let fixed = [(x, &self.minus_gamma), (c, &self.minus_delta)];
        let value = engine.miller_product(&[(a, b)], &fixed).ok_or(OUTSIDE_SUBGROUP)?;
        let holds = engine.final_exponentiation(&value) == self.alpha_beta;
        if holds { Ok(()) } else { Err(Rejection::False) }
    }

    /// `X`, unless the candidate has an opening that is false.
    fn public_rows(&self, candidate: &Candidate) -> Option<G1Affine> {
        let mut public = row_scalars(Scalar::ONE, candidate.inputs);
        let Some(opening) = candidate.opening else {
            return self.table.vartime_sums([public]).pop();
        };
        let (mut responses, first) =
            (vec![Scalar::ZERO; public.len()], public.len() - COMMITTED_ROWS);
        responses[first..].swap_with_slice(&mut public[first..]);
        let sums = self.table.vartime_sums([public, responses]);
        let opens = opening.commitment * opening.challenge + opening.announcement == sums[1].into();
        opens.then(|| (G1Projective::from(sums[0]) + opening.commitment).into())
    }

    /// For each sum, its pairs other than `(A, B)`, all moved to the left-hand side.
    pub fn shared_pairs(&self, sums: &[&WeightedSum]) -> Vec<[FixedPair<'_>; 3]> {
        let lists = sums.iter().flat_map(|sum| {
            let mut only_alpha = vec![Scalar::ZERO; self.inputs + 2];
            only_alpha[0] = sum.weight;
            [only_alpha, row_scalars(sum.weight, &sum.inputs)]
        });
        let pairs = |(&[alpha, x], sum): (&[G1Affine; 2], &&WeightedSum)| {
            let x = if sum.committed.is_identity().into() { x } else { (sum.committed + x).into() };
            [(alpha, &self.minus_beta), (x, &self.minus_gamma), (sum.c.into(), &self.minus_delta)]
        };
        self.table.vartime_sums(lists).as_chunks().0.iter().zip(sums).map(pairs).collect()
    }
}

fn row_scalars(constant: Scalar, inputs: &[Scalar]) -> Vec<Scalar> {
    [&[Scalar::ZERO, constant], inputs].concat()
}
