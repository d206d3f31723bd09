//! Making tree proofs.

use blstrs::{G1Affine, G1Projective, G2Affine};
use group::CurveAffine;
use quietmeter_curve::{Engine, FixedBases};
use quietmeter_verifier::{Proof, VerifyingKey};
use zeroize::Zeroizing;

use super::statement::{ROWS, Values};
use super::{Crossing, Inputs, Standing, TreeKey, TreeStatement};
use crate::ProveError;
use crate::groth16::check::{in_g1, in_g2};
use crate::system::Evaluator;

/// Proves on the current rayon pool. Its running time depends on secrets, as that of every fast
/// Groth16 prover does.
pub struct TreeProver {
    statement: TreeStatement,
    verifying: VerifyingKey,
    unblinder: G1Affine,
    a: FixedBases<G1Affine>,
    b: FixedBases<G2Affine>,
    /// Over the private variables and then the quotient.
    c: FixedBases<G1Affine>,
}

/// A proof that is a function of its witness alone, with the points that blind it. It is as secret as
/// the witness, and only re-randomized copies of it may be shown.
#[derive(Clone, PartialEq, Eq)]
pub struct Unblinded {
    /// What it is about.
    pub inputs: Inputs,
    /// It holds with all inputs public.
    pub proof: Proof,
    /// The rows of the owner, the credit and the blind.
    pub rows: [G1Affine; 3],
    /// What `C` loses for each unit of the blind.
    pub unblinder: G1Affine,
    /// The key's.
    pub delta: G2Affine,
}

impl TreeProver {
    /// `key` must have passed [`TreeKey::check`], in this process or an earlier one.
    pub fn new(TreeKey { statement, verifying, points, unblinder }: TreeKey) -> Self {
        let engine = Engine::detect();
        let (a, b) = (FixedBases::new(engine, &points.a), FixedBases::new(engine, &points.b));
        let c = FixedBases::new(engine, &[points.c, points.quotient].concat());
        Self { statement, verifying, unblinder, a, b, c }
    }

    /// That of its key.
    pub fn statement(&self) -> &TreeStatement {
        &self.statement
    }

    /// For a key of [`TreeStatement::Deposit`] if that is the `standing`, and otherwise of a member.
    pub fn prove(&self, standing: &Standing) -> Result<Unblinded, ProveError> {
        let is_deposit = matches!(standing, Standing::Deposit { .. });
        let statement = if is_deposit { TreeStatement::Deposit } else { TreeStatement::Member };
        assert!(self.statement == statement, "the key is that of the standing");
        self.checked(standing.values()?)
    }

    /// For a key of [`TreeStatement::Gate`] or [`TreeStatement::Bridge`].
    pub fn prove_crossing(&self, crossing: &Crossing) -> Result<Unblinded, ProveError> {
        self.checked(match &self.statement {
            TreeStatement::Gate => crossing.values(None)?,
            TreeStatement::Bridge(previous) => crossing.values(Some(previous))?,
            TreeStatement::Member | TreeStatement::Deposit => return Err(ProveError::NotAGate),
        })
    }

    /// N12: all showings of a false proof miss by the same value, which would link them.
    fn checked(&self, (inputs, values): (Inputs, Values)) -> Result<Unblinded, ProveError> {
        let proof = self.proof(&values)?;
        // A setup that knew the witness could make `A` the identity, which no showing hides.
        if bool::from(proof.a.is_identity()) || !self.holds(&proof, &inputs) {
            return Err(ProveError::Unsatisfied("N12 the proof does not hold".into()));
        }
        let rows = *self.verifying.rows.last_chunk().expect("the key's rows were counted");
        Ok(Unblinded {
            inputs,
            proof,
            rows,
            unblinder: self.unblinder,
            delta: self.verifying.delta,
        })
    }

    fn proof(&self, values: &Values) -> Result<Proof, ProveError> {
        let mut evaluated = Evaluator::default();
        self.statement.run(&mut evaluated, values);
        if let Some(group) = evaluated.violated.first() {
            return Err(ProveError::Unsatisfied(group.to_string()));
        }
        let quotient = Zeroizing::new(self.statement.shape().domain.quotient(&evaluated.sides));
        let variables = &evaluated.variables;
        let private = Zeroizing::new([&variables[ROWS..], &quotient].concat());
        let a = || self.a.vartime_sum(variables) + self.verifying.alpha;
        let b = || self.b.vartime_sum(variables) + self.verifying.beta;
        let (c, (b, a)) = rayon::join(|| self.c.vartime_sum(&private), || rayon::join(b, a));
        // The key's lists may have had no subgroup check, and a part of small order would carry a
        // variable's low bits into every showing.
        Ok(Proof { a: in_g1(a).into(), b: in_g2(b).into(), c: in_g1(c).into() })
    }

    fn holds(&self, &Proof { a, b, c }: &Proof, inputs: &Inputs) -> bool {
        let VerifyingKey { alpha, beta, gamma, delta, ref rows } = self.verifying;
        let terms = rows[1..].iter().zip(inputs.to_scalars()).map(|(row, input)| row * input);
        let public = G1Affine::from(terms.sum::<G1Projective>() + rows[0]);
        let engine = Engine::detect().unless_avx2();
        let product =
            engine.miller_product(&[(-a, b), (alpha, beta), (public, gamma), (c, delta)], &[]);
        product.is_some_and(|product| engine.final_exponentiation(&product).is_one())
    }
}
