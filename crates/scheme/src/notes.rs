//! The second scheme: refund tickets are keyed signatures, which small proofs show.

use std::sync::Arc;

use quietmeter_circuit::Trapdoor;
use quietmeter_credit::RefundPublicKey;
use quietmeter_notes::{self as notes, CrossingProver, Issuer, Offer, Prover, TreeStatement};
use quietmeter_protocol::{DecodeError, Proof, Record, RefundTicket, Scheme, Statement};
use quietmeter_verifier::{Engine, VerifyingKey};

use crate::keys::{Basics, System, malformed};
use crate::{
    Check, Checker, Issue, KeyError, Prove, PublicKeys, Recipe, SecretKeys, Subject, Tables, Verify,
};

pub(crate) struct Notes;

/// What leads out of a generation with this scheme and refund key.
fn crossing((scheme, refund_key): (Scheme, [u8; 32])) -> Result<TreeStatement, KeyError> {
    match scheme {
        Scheme::Notes => Ok(TreeStatement::Gate),
        Scheme::Groth16 => {
            RefundPublicKey::from_bytes(&refund_key).map(TreeStatement::Bridge).map_err(malformed)
        }
        Scheme::Unknown => Err(KeyError::UnknownScheme),
    }
}

impl PublicKeys {
    /// The keys of a generation of notes, which are all that reading a refund ticket takes.
    pub fn notes(&self) -> Result<notes::PublicKeys, KeyError> {
        if self.scheme != Scheme::Notes {
            return Err(KeyError::OtherScheme);
        }
        let Self { deployment, lookbacks, refund_key, spend, .. } = self;
        notes::PublicKeys::new(deployment, lookbacks, refund_key, &spend.verifying_key)
            .map_err(malformed)
    }

    /// Which of its spends carry a proof against the tree. In the first scheme, all do.
    pub fn design(&self) -> notes::Design {
        self.notes().map(|keys| keys.design()).unwrap_or_default()
    }

    /// [`Self::check_proving_key`] of [`Statement::Bridge`], for a program that has no other scheme's provers.
    pub fn check_crossing_key(&self, key: &[u8]) -> Result<(), KeyError> {
        self.notes().and_then(|_| Notes.check_proving_key(self, Statement::Bridge, key))
    }

    /// `key` is that of [`Statement::Spend`], and must have passed [`Self::check_proving_key`].
    pub fn note_prover(&self, key: &[u8]) -> Result<Prover, KeyError> {
        Prover::new(self.notes()?, key.into()).map_err(malformed)
    }

    /// The same for that of [`Statement::Bridge`].
    pub fn crossing_prover(&self, key: &[u8]) -> Result<CrossingProver, KeyError> {
        let (statement, verifying) = self.notes().and_then(|_| self.crossing())?;
        CrossingProver::new(statement, verifying, key).map_err(malformed)
    }

    fn crossing(&self) -> Result<(TreeStatement, &[u8]), KeyError> {
        let (setup, scheme, refund_key) = self.bridge.as_ref().ok_or(KeyError::NoBridge)?;
        Ok((crossing((*scheme, *refund_key))?, &setup.verifying_key))
    }
}

impl SecretKeys {
    /// Those of a generation of notes.
    pub fn notes(&self) -> Result<notes::SecretKeys, KeyError> {
        notes::SecretKeys::new(self.public.notes()?, &self.seed, self.previous.as_deref())
            .map_err(malformed)
    }
}

impl Basics for Notes {
    fn checker(&self, keys: &PublicKeys) -> Result<Checker, KeyError> {
        Ok(Arc::new(keys.notes()?))
    }

    fn most_proving_key_bytes(&self, keys: &PublicKeys) -> Result<usize, KeyError> {
        Ok(keys.notes()?.file_bytes())
    }
}

impl System for Notes {
    fn refund_key(&self, seed: &[u8; 32]) -> [u8; 32] {
        notes::public_key(seed)
    }

    fn set_up(
        &self,
        recipe: &Recipe,
        seed: &[u8; 32],
        trapdoor: &Trapdoor,
    ) -> Result<(Vec<u8>, Vec<u8>), KeyError> {
        notes::check_lookbacks(&recipe.lookbacks).map_err(malformed)?;
        Ok(notes::set_up(seed, trapdoor, recipe.design, &recipe.lookbacks))
    }

    fn set_up_bridge(
        &self,
        trapdoor: &Trapdoor,
        previous: (Scheme, [u8; 32]),
    ) -> Result<(Vec<u8>, Vec<u8>), KeyError> {
        Ok(notes::set_up_crossing(trapdoor, crossing(previous)?))
    }

    fn check_seed(&self, keys: &SecretKeys) -> Result<(), KeyError> {
        keys.notes().map(drop)
    }

    fn issuer(&self, keys: &SecretKeys) -> Box<dyn Issue> {
        Box::new(Issuer::new(&keys.notes().expect("its seed was checked"), Engine::detect()))
    }

    fn check_setup(&self, keys: &PublicKeys, statement: Statement) -> Result<(), KeyError> {
        match statement {
            Statement::Spend => keys.notes()?.check_setup().map_err(malformed),
            Statement::Bridge => notes::check_crossing_setup(keys.crossing()?.1).map_err(malformed),
        }
    }

    fn verifier(
        &self,
        keys: &SecretKeys,
        statement: Statement,
        tables: Tables,
    ) -> Result<Arc<dyn Verify>, KeyError> {
        let (own, tree) = (keys.notes()?, |key: &VerifyingKey| tables.verifier(key));
        let verifier = match statement {
            Statement::Spend => notes::Verifier::of_spends(&own, Engine::detect(), tree),
            Statement::Bridge => match keys.public.crossing()? {
                (TreeStatement::Gate, _) if keys.previous.is_none() => {
                    return Err(KeyError::NoPreviousSeed);
                }
                (_, verifying) => {
                    notes::Verifier::of_crossings(&own, verifying, Engine::detect(), tree)
                }
            },
        };
        Ok(Arc::new(verifier.map_err(malformed)?))
    }

    fn check_proving_key(
        &self,
        keys: &PublicKeys,
        statement: Statement,
        key: &[u8],
    ) -> Result<(), KeyError> {
        let verdict = match statement {
            Statement::Spend => keys.notes()?.check_file(key),
            Statement::Bridge => {
                let (statement, verifying) = keys.crossing()?;
                notes::check_crossing_file(statement, verifying, key)
            }
        };
        verdict.map_err(malformed)
    }

    fn prover(&self, _: &PublicKeys, _: &[u8]) -> Result<Arc<dyn Prove>, KeyError> {
        Err(KeyError::OtherScheme)
    }
}

impl Issue for Issuer {
    fn issue_batch(&self, records: &[Record]) -> Vec<Option<RefundTicket>> {
        Self::issue_batch(self, records)
    }
}

impl Check for notes::PublicKeys {
    fn check(&self, ticket: &RefundTicket) -> Result<(), DecodeError> {
        Self::check(self, ticket)
    }
}

impl Verify for notes::Verifier {
    fn verify_sharing(
        &self,
        batch: &[(&Proof, Subject)],
        beside: Option<notes::Beside>,
    ) -> Vec<bool> {
        let own = batch.iter().filter_map(|&(proof, Subject { claim, root, digest })| {
            Some(Offer { proof: proof.of_notes()?, claim, root, digest })
        });
        let mut verdicts = Self::verify_sharing(self, &Vec::from_iter(own), beside).into_iter();
        let mut holds = || verdicts.next().is_some_and(|verdict| verdict.is_ok());
        batch.iter().map(|(proof, _)| proof.of_notes().is_some() && holds()).collect()
    }
}
