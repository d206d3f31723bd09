//! The first scheme: a Groth16 proof for each spend, and Schnorr signatures that its circuit checks.

use std::sync::Arc;

use quietmeter_circuit::{Prover, ProvingKey, Trapdoor, setup, setup_bridge};
use quietmeter_credit::{PUBLIC_INPUTS, RefundKey, RefundPublicKey, public_inputs};
use quietmeter_protocol::{
    DecodeError, DeploymentId, Element, Proof, Record, RefundTicket, Salt, Scheme, Setup, Statement,
};
use quietmeter_verifier::{Verifier, VerifyingKey};

use crate::keys::{Basics, System, malformed};
use crate::{
    Check, Checker, Issue, KeyError, Prove, ProveError, Proved, PublicKeys, Recipe, SecretKeys,
    Subject, Tables, Verify, Witness,
};

pub(crate) struct Groth16;

fn verifying_key(setup: &Setup) -> Result<VerifyingKey, KeyError> {
    let key = VerifyingKey::from_bytes(&setup.verifying_key).map_err(malformed)?;
    let fits = key.rows.len() == PUBLIC_INPUTS + 1;
    fits.then_some(key).ok_or_else(|| malformed("a verifying key is for another circuit"))
}

impl Basics for Groth16 {
    fn checker(&self, keys: &PublicKeys) -> Result<Checker, KeyError> {
        Ok(Arc::new(RefundPublicKey::from_bytes(&keys.refund_key).map_err(malformed)?))
    }

    fn most_proving_key_bytes(&self, _: &PublicKeys) -> Result<usize, KeyError> {
        Ok(ProvingKey::BYTES)
    }
}

impl System for Groth16 {
    fn refund_key(&self, seed: &[u8; 32]) -> [u8; 32] {
        RefundKey::from_seed(seed).public()
    }

    fn set_up(
        &self,
        _: &Recipe,
        seed: &[u8; 32],
        trapdoor: &Trapdoor,
    ) -> Result<(Vec<u8>, Vec<u8>), KeyError> {
        let (proving, verifying) = setup(trapdoor, RefundKey::from_seed(seed).public_key());
        Ok((proving.to_bytes(), verifying.to_bytes()))
    }

    fn set_up_bridge(
        &self,
        trapdoor: &Trapdoor,
        previous: (Scheme, [u8; 32]),
    ) -> Result<(Vec<u8>, Vec<u8>), KeyError> {
        let (Scheme::Groth16, key) = previous else { return Err(KeyError::OtherScheme) };
        let previous = RefundPublicKey::from_bytes(&key).map_err(malformed)?;
        let (proving, verifying) = setup_bridge(trapdoor, &previous);
        Ok((proving.to_bytes(), verifying.to_bytes()))
    }

    fn check_seed(&self, _: &SecretKeys) -> Result<(), KeyError> {
        Ok(())
    }

    fn issuer(&self, keys: &SecretKeys) -> Box<dyn Issue> {
        Box::new(Issuer {
            key: RefundKey::from_seed(&keys.seed),
            deployment: keys.public.deployment,
        })
    }

    fn check_setup(&self, keys: &PublicKeys, statement: Statement) -> Result<(), KeyError> {
        verifying_key(keys.setup(statement)?).map(drop)
    }

    fn verifier(
        &self,
        keys: &SecretKeys,
        statement: Statement,
        tables: Tables,
    ) -> Result<Arc<dyn Verify>, KeyError> {
        Ok(Arc::new(tables.verifier(&verifying_key(keys.public.setup(statement)?)?)))
    }

    fn check_proving_key(
        &self,
        keys: &PublicKeys,
        statement: Statement,
        key: &[u8],
    ) -> Result<(), KeyError> {
        let verifying_key = verifying_key(keys.setup(statement)?)?;
        let key = ProvingKey::from_bytes(key).map_err(malformed)?;
        let signer = |key| RefundPublicKey::from_bytes(key).map_err(malformed);
        let verdict = match (statement, &keys.bridge) {
            (Statement::Spend, _) => key.check(&verifying_key, &signer(&keys.refund_key)?),
            (Statement::Bridge, Some((_, Scheme::Groth16, previous))) => {
                key.check_bridge(&verifying_key, &signer(previous)?)
            }
            // Its bridge opens only its own refund tickets.
            (Statement::Bridge, _) => return Err(KeyError::UnknownScheme),
        };
        verdict.map_err(malformed)
    }

    fn prover(&self, _: &PublicKeys, key: &[u8]) -> Result<Arc<dyn Prove>, KeyError> {
        Ok(Arc::new(Prover::new(ProvingKey::from_bytes(key).map_err(malformed)?)))
    }
}

struct Issuer {
    key: RefundKey,
    deployment: DeploymentId,
}

impl Issue for Issuer {
    fn issue_batch(&self, records: &[Record]) -> Vec<Option<RefundTicket>> {
        let refunds: Vec<_> = records.iter().map(|record| record.refund).collect();
        let signed = self.key.sign_batch(&self.deployment, &refunds).into_iter().zip(records);
        signed.map(|(ticket, it)| it.annex.sending().is_none().then(|| ticket.into())).collect()
    }
}

impl Check for RefundPublicKey {
    fn check(&self, ticket: &RefundTicket) -> Result<(), DecodeError> {
        self.verify(&ticket.schnorr().ok_or(DecodeError::Signature)?)
    }
}

impl Verify for Verifier {
    fn verify_sharing(&self, batch: &[(&Proof, Subject)], _: Option<crate::Beside>) -> Vec<bool> {
        let own = batch.iter().filter_map(|(proof, Subject { claim, root, digest })| match proof {
            Proof::Groth16(proof) => Some((proof, public_inputs(claim, *root, *digest))),
            Proof::Notes(_) => None,
        });
        let mut verdicts = Self::verify_batch(self, &Vec::from_iter(own)).into_iter();
        let mut holds = || verdicts.next().is_some_and(|verdict| verdict.is_ok());
        batch.iter().map(|(proof, _)| matches!(proof, Proof::Groth16(_)) && holds()).collect()
    }
}

impl Prove for Prover {
    fn prove(&self, witness: &Witness, salt: Salt, digest: Element) -> Result<Proved, ProveError> {
        let (claim, proof) = self.prove_with_salt(witness, digest, salt)?;
        Ok((claim, Proof::Groth16(proof)))
    }
}
