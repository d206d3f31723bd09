//! Making proofs.
//!
//! A proof is first built with no randomness, and then randomized as anyone could randomize it:
//! `(A, B, C)` becomes `(A / r, r (B + s delta), C + s A)`. That is uniform among the valid proofs
//! of the same inputs, just as Groth's own are, and it needs no copy of `B` in G1.

use std::mem::take;

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use quietmeter_credit::{RefundPublicKey, random_scalar};
use quietmeter_curve::{Engine, FixedBases};
use quietmeter_protocol::{Claim, Element, Salt};
use quietmeter_verifier::{Proof, ProofBytes};
use zeroize::Zeroizing;

use super::sums::{PathName, RunningSum};
use super::{ProvingKey, domain};
use crate::statement::{Kind, PUBLIC_VARIABLES, Statement};
use crate::system::Evaluator;
use crate::{ProveError, Witness};

/// Proves on the current rayon pool. Keep one for as long as possible: it remembers its last proof's
/// sums, and the next one under the same root pays only for the variables that differ.
///
/// Its running time depends on secrets, as that of every fast Groth16 prover does.
pub struct Prover {
    statement: Statement,
    kind: Kind,
    refund_key: RefundPublicKey,
    alpha: G1Affine,
    beta: G2Affine,
    delta: G2Affine,
    a: RunningSum<G1Affine>,
    b: RunningSum<G2Affine>,
    /// Over the private variables and then the quotient: one long sum costs less than two.
    c: RunningSum<G1Affine>,
}

struct Solution {
    path: PathName,
    variables: Zeroizing<Vec<Scalar>>,
    quotient: Zeroizing<Vec<Scalar>>,
}

impl Prover {
    /// `key` must have passed [`ProvingKey::check`], in this process or an earlier one.
    pub fn new(key: ProvingKey) -> Self {
        Self::with_engine(key, Engine::detect())
    }

    pub fn with_engine(key: ProvingKey, engine: Engine) -> Self {
        let in_g1 = |bases: &[G1Affine]| RunningSum::new(FixedBases::new(engine, bases));
        Self {
            statement: Statement::new(key.kind, &key.refund_key),
            kind: key.kind,
            refund_key: key.refund_key,
            alpha: key.points.alpha_g1,
            beta: key.points.beta_g2,
            delta: key.points.delta_g2,
            a: in_g1(&key.points.a),
            b: RunningSum::new(FixedBases::new(engine, &key.points.b)),
            c: in_g1(&[key.points.c, key.points.quotient].concat()),
        }
    }

    /// A proof for the request with this digest.
    pub fn prove(
        &self,
        witness: &Witness,
        digest: Element,
    ) -> Result<(Claim, ProofBytes), ProveError> {
        self.prove_with_salt(witness, digest, random_salt())
    }

    /// To anyone without the secret, `salt` must be as good as random.
    pub fn prove_with_salt(
        &self,
        witness: &Witness,
        digest: Element,
        salt: Salt,
    ) -> Result<(Claim, ProofBytes), ProveError> {
        let (claim, solution) = self.solve(witness, digest, salt)?;
        let (a, b, c) = self.sums(&solution);
        let (r, s) = (random_scalar(), random_scalar());
        let over_r = r.invert().expect("a random scalar is not zero");
        let (a, b, c) = (a * over_r, (b + self.delta * s) * r, c + a * s);
        Ok((claim, Proof { a: a.into(), b: b.into(), c: c.into() }.to_bytes()))
    }

    /// The quotient comes before any sum. Beside them, its threads would stop to help with their
    /// long tasks, and the largest sum would start last.
    fn solve(
        &self,
        witness: &Witness,
        digest: Element,
        salt: Salt,
    ) -> Result<(Claim, Solution), ProveError> {
        let (claim, values) = witness.values(self.kind, &self.refund_key, salt, digest)?;
        let mut evaluated = Evaluator::default();
        self.statement.run(&mut evaluated, &values);
        if let Some(group) = evaluated.violated.first() {
            return Err(ProveError::Unsatisfied(group.to_string()));
        }
        let quotient = domain::LARGE.quotient(&evaluated.sides).into();
        let path = (witness.path.leaf().commitment, witness.path.root());
        Ok((claim, Solution { path, variables: take(&mut evaluated.variables).into(), quotient }))
    }

    /// A valid proof that is a function of the witness alone. It must never be shown.
    fn sums(&self, solution: &Solution) -> (G1Projective, G2Projective, G1Projective) {
        let Solution { path, variables, quotient } = solution;
        let a = || self.a.vartime_sum(*path, &[variables]) + self.alpha;
        let b = || self.b.vartime_sum(*path, &[variables]) + self.beta;
        let c = || self.c.vartime_sum(*path, &[&variables[PUBLIC_VARIABLES..], quotient]);
        let (c, (b, a)) = rayon::join(c, || rayon::join(b, a));
        (a, b, c)
    }
}

fn random_salt() -> Salt {
    getrandom::u64().expect("the operating system has randomness")
}
