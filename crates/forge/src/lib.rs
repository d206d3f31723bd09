//! Makes valid spends of either scheme, and Groth16 proofs for any public inputs, from the secrets of a throwaway setup.
//!
//! Only the lab and tests may depend on this crate. Nothing here runs in constant time.

mod customer;
mod notes;
pub mod outsiders;

use blstrs::{G1Affine, G2Affine, Scalar};
use ff::Field;
use group::{Curve, CurveAffine};
use quietmeter_circuit::Trapdoor;
use quietmeter_credit::{RefundPublicKey, public_inputs};
use quietmeter_curve::{Engine, Table};
use quietmeter_protocol::{self as protocol, Claim, DecodeError, DeploymentId, Scheme, Spend};
use quietmeter_scheme::{Forge, Forgery, KeyError, PublicKeys, Recipe, SecretKeys, refund_key};
use quietmeter_verifier::{Proof, ProofBytes, VerifyingKey};
use rand::RngExt;

pub use crate::customer::Customer;
pub use crate::notes::NoteForger;

/// The width of the tables' digits: 22 look-ups for a whole scalar, from 4 MB in G1.
const DIGIT_BITS: usize = 12;

/// The discrete logarithm of each point of a [`VerifyingKey`], to the standard generators.
pub struct Secrets {
    pub alpha: Scalar,
    pub beta: Scalar,
    pub gamma: Scalar,
    pub delta: Scalar,
    pub rows: Vec<Scalar>,
}

pub struct Forger {
    key: VerifyingKey,
    g1: Table<G1Affine>,
    g2: Table<G2Affine>,
    over_delta: Scalar,
    /// `(alpha beta + gamma rows[0]) / delta`, then `gamma rows[i] / delta` for each input.
    terms: Vec<Scalar>,
}

impl Forger {
    pub fn new(secrets: &Secrets) -> Self {
        let in_g1 = |secret: &Scalar| (G1Affine::generator() * secret).to_affine();
        let in_g2 = |secret: &Scalar| (G2Affine::generator() * secret).to_affine();
        let key = VerifyingKey {
            alpha: in_g1(&secrets.alpha),
            beta: in_g2(&secrets.beta),
            gamma: in_g2(&secrets.gamma),
            delta: in_g2(&secrets.delta),
            rows: secrets.rows.iter().map(in_g1).collect(),
        };
        let over_delta = secrets.delta.invert().expect("a setup's delta is not zero");
        let mut terms: Vec<_> =
            secrets.rows.iter().map(|row| row * secrets.gamma * over_delta).collect();
        terms[0] += secrets.alpha * secrets.beta * over_delta;
        let g1 = Table::new(Engine::detect(), &[G1Affine::generator()], DIGIT_BITS);
        let g2 = Table::new(Engine::detect(), &[G2Affine::generator()], DIGIT_BITS);
        Self { key, g1, g2, over_delta, terms }
    }

    /// For the spends of the generation with these keys, whose setup had this `trapdoor`.
    pub fn of_spends(trapdoor: &Trapdoor, keys: &PublicKeys) -> Result<Self, DecodeError> {
        let Trapdoor { alpha, beta, gamma, delta, .. } = *trapdoor;
        let rows = trapdoor.rows(&RefundPublicKey::from_bytes(&keys.refund_key)?);
        Ok(Self::new(&Secrets { alpha, beta, gamma, delta, rows }))
    }

    /// A setup with no circuit behind it.
    pub fn random(inputs: usize) -> Self {
        let secret = || Scalar::random(&mut rand::rng());
        let rows = (0..=inputs).map(|_| secret()).collect();
        Self::new(&Secrets {
            alpha: secret(),
            beta: secret(),
            gamma: secret(),
            delta: secret(),
            rows,
        })
    }

    pub fn verifying_key(&self) -> &VerifyingKey {
        &self.key
    }

    /// A valid proof, different at every call.
    pub fn forge(&self, inputs: &[Scalar]) -> ProofBytes {
        self.forge_batch(&[inputs])[0]
    }

    /// One valid proof for each list of inputs. From a few dozen on, each costs several times less.
    ///
    /// A and B are short random multiples of the generators, which saves most of their look-ups.
    /// A verifier never learns those logarithms, so its work is the same as for an honest proof.
    pub fn forge_batch(&self, batch: &[impl AsRef<[Scalar]>]) -> Vec<ProofBytes> {
        let mut rng = rand::rng();
        let mut short =
            |digits| Scalar::from(rng.random_range(1..1u64 << (digits * DIGIT_BITS - 1)));
        let (mut in_g1, mut in_g2) = (Vec::new(), Vec::new());
        for inputs in batch.iter().map(AsRef::as_ref) {
            assert_eq!(inputs.len() + 1, self.terms.len(), "wrong number of public inputs");
            let (a, b) = (short(4), short(2));
            let public: Scalar =
                inputs.iter().zip(&self.terms[1..]).map(|(x, term)| x * term).sum();
            in_g1.extend([[a], [a * b * self.over_delta - self.terms[0] - public]]);
            in_g2.push([b]);
        }
        let (g1, g2) = (self.g1.vartime_sums(in_g1), self.g2.vartime_sums(in_g2));
        g1.as_chunks().0.iter().zip(g2).map(|(&[a, c], b)| Proof { a, b, c }.to_bytes()).collect()
    }

    /// A proof that passes every check but the pairing, since it is about other, random inputs.
    pub fn forge_false(&self) -> ProofBytes {
        let other: Vec<_> =
            self.terms[1..].iter().map(|_| Scalar::random(&mut rand::rng())).collect();
        self.forge(&other)
    }
}

impl Forge for Forger {
    fn claim(&self, seeds: &Claim) -> Claim {
        *seeds
    }

    fn spend_all(&self, forgeries: &[Forgery]) -> Vec<Spend> {
        let inputs = |it: &Forgery| {
            public_inputs(&Claim { epoch: it.named, ..it.claim }, it.root, it.digest)
        };
        let proofs = self.forge_batch(&Vec::from_iter(forgeries.iter().map(inputs)));
        let spend = |(&Forgery { claim, height, .. }, proof)| Spend {
            height,
            claim,
            proof: protocol::Proof::Groth16(proof),
        };
        forgeries.iter().zip(proofs).map(spend).collect()
    }
}

/// For the spends of a generation of either scheme, whose setup had this `trapdoor`.
pub fn forger(keys: &SecretKeys, trapdoor: &Trapdoor) -> Result<Box<dyn Forge>, KeyError> {
    Ok(match keys.public().scheme {
        Scheme::Groth16 => {
            let forger = Forger::of_spends(trapdoor, keys.public());
            Box::new(forger.map_err(|cause| KeyError::Malformed(cause.to_string()))?)
        }
        _ => Box::new(NoteForger::new(keys.notes()?, trapdoor)),
    })
}

/// A generation 0 that no deployment has.
pub struct Throwaway {
    /// Its keys, and its seed.
    pub keys: SecretKeys,
    /// That of its spends.
    pub proving_key: Vec<u8>,
    /// For its spends.
    pub forger: Box<dyn Forge>,
}

impl Throwaway {
    /// # Panics
    ///
    /// If the recipe's scheme is unknown.
    pub fn new(recipe: &Recipe) -> Self {
        let (Recipe { scheme, lookbacks, .. }, seed, trapdoor) =
            (recipe.clone(), rand::random(), Trapdoor::random());
        let make = || {
            let (refund_key, (proving_key, spend)) =
                (refund_key(scheme, &seed)?, recipe.set_up(&seed, &trapdoor)?);
            let deployment = DeploymentId(rand::random());
            let public =
                PublicKeys { scheme, deployment, lookbacks, refund_key, spend, bridge: None };
            let keys = SecretKeys::new(public, &seed)?;
            forger(&keys, &trapdoor).map(|forger| Self { keys, proving_key, forger })
        };
        make().expect("the recipe's scheme is known")
    }
}
