//! A generation's keys, and the one place that picks its scheme.

use std::sync::Arc;

use quietmeter_protocol::{
    Deployment, DeploymentId, Epoch, Generation, Notices, Scheme, Setup, Statement,
};
use quietmeter_verifier::{Verifier, VerifyingKey};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::groth16::Groth16;
use crate::notes::Notes;
use crate::{Checker, Design, Issue, Prove, Trapdoor, Verify};

/// Why a generation's keys cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error(
        "its generation has a proof scheme that this release does not know: upgrade quietmeter"
    )]
    UnknownScheme,
    #[error("the refund key is not the one that the deployment names")]
    OtherSeed,
    #[error("no bridge leads into generation 0")]
    NoBridge,
    #[error("its generation has another proof scheme")]
    OtherScheme,
    #[error("a gate needs the seed of the generation before")]
    NoPreviousSeed,
    #[error("{0}")]
    Malformed(String),
}

pub(crate) fn malformed(cause: impl ToString) -> KeyError {
    KeyError::Malformed(cause.to_string())
}

/// How much memory a verifier may spend on speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tables {
    /// Megabytes, for the current generation.
    Full,
    /// For one that is seldom used.
    Lean,
}

impl Tables {
    pub(crate) fn verifier(self, key: &VerifyingKey) -> Verifier {
        match self {
            Self::Full => Verifier::new(key),
            Self::Lean => Verifier::lean(key),
        }
    }
}

/// What a scheme makes of the keys that name it. Only it reads their bytes.
pub(crate) trait System: Sync {
    fn refund_key(&self, seed: &[u8; 32]) -> [u8; 32];
    /// The proving key and the verifying key.
    fn set_up(
        &self,
        recipe: &Recipe,
        seed: &[u8; 32],
        trapdoor: &Trapdoor,
    ) -> Result<(Vec<u8>, Vec<u8>), KeyError>;
    fn set_up_bridge(
        &self,
        trapdoor: &Trapdoor,
        previous: (Scheme, [u8; 32]),
    ) -> Result<(Vec<u8>, Vec<u8>), KeyError>;

    /// For any keys beside the refund key that come from the seed.
    fn check_seed(&self, keys: &SecretKeys) -> Result<(), KeyError>;
    fn issuer(&self, keys: &SecretKeys) -> Box<dyn Issue>;

    fn check_setup(&self, keys: &PublicKeys, statement: Statement) -> Result<(), KeyError>;
    /// It has the seed, since a scheme of keyed signatures verifies with the key that issues.
    fn verifier(
        &self,
        keys: &SecretKeys,
        statement: Statement,
        tables: Tables,
    ) -> Result<Arc<dyn Verify>, KeyError>;

    fn check_proving_key(
        &self,
        keys: &PublicKeys,
        statement: Statement,
        key: &[u8],
    ) -> Result<(), KeyError>;
    fn prover(&self, keys: &PublicKeys, key: &[u8]) -> Result<Arc<dyn Prove>, KeyError>;
}

/// The little that every wallet needs of every scheme. Were it part of [`System`], a web page would download the
/// setups and verifiers too.
pub(crate) trait Basics {
    fn checker(&self, keys: &PublicKeys) -> Result<Checker, KeyError>;
    fn most_proving_key_bytes(&self, keys: &PublicKeys) -> Result<usize, KeyError>;
}

fn basics(scheme: Scheme) -> Result<&'static dyn Basics, KeyError> {
    match scheme {
        Scheme::Groth16 => Ok(&Groth16),
        Scheme::Notes => Ok(&Notes),
        Scheme::Unknown => Err(KeyError::UnknownScheme),
    }
}

fn system(scheme: Scheme) -> Result<&'static dyn System, KeyError> {
    match scheme {
        Scheme::Groth16 => Ok(&Groth16),
        Scheme::Notes => Ok(&Notes),
        Scheme::Unknown => Err(KeyError::UnknownScheme),
    }
}

/// The refund key that a notice names for a generation with this scheme and seed.
pub fn refund_key(scheme: Scheme, seed: &[u8; 32]) -> Result<[u8; 32], KeyError> {
    Ok(system(scheme)?.refund_key(seed))
}

/// What a generation's keys are made from, apart from its secrets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipe {
    /// That of the generation.
    pub scheme: Scheme,
    /// Only notes have a choice.
    pub design: Design,
    /// The deployment's.
    pub lookbacks: Vec<Epoch>,
}

impl Recipe {
    /// The proving key of [`Statement::Spend`], and what pins it. The same secrets give the same bytes.
    pub fn set_up(
        &self,
        seed: &[u8; 32],
        trapdoor: &Trapdoor,
    ) -> Result<(Vec<u8>, Setup), KeyError> {
        system(self.scheme)?.set_up(self, seed, trapdoor).map(pinned)
    }

    /// The same for [`Statement::Bridge`], with a trapdoor of its own. `previous` has the scheme and
    /// the refund key of the generation before. No bridge leads from notes back to the first scheme.
    pub fn set_up_bridge(
        &self,
        trapdoor: &Trapdoor,
        previous: (Scheme, [u8; 32]),
    ) -> Result<(Vec<u8>, Setup), KeyError> {
        system(self.scheme)?.set_up_bridge(trapdoor, previous).map(pinned)
    }
}

fn pinned((proving_key, verifying_key): (Vec<u8>, Vec<u8>)) -> (Vec<u8>, Setup) {
    let proving_key_sha256 = Sha256::digest(&proving_key).into();
    (proving_key, Setup { verifying_key, proving_key_sha256 })
}

/// All that is published of one generation's scheme.
#[derive(Clone, Debug)]
pub struct PublicKeys {
    pub scheme: Scheme,
    pub deployment: DeploymentId,
    /// The deployment's.
    pub lookbacks: Vec<Epoch>,
    pub refund_key: [u8; 32],
    pub spend: Setup,
    /// With the scheme and the refund key of the generation that it leads from.
    pub bridge: Option<(Setup, Scheme, [u8; 32])>,
}

impl PublicKeys {
    /// Those of generation 0, which has no notice.
    pub fn first(deployment: &Deployment) -> Self {
        Self::of(deployment, &Notices::default(), 0).expect("the deployment names them all")
    }

    /// `None` for a generation that is not announced.
    pub fn of(deployment: &Deployment, notices: &Notices, generation: Generation) -> Option<Self> {
        let signer = |it| notices.scheme(deployment, it).zip(notices.refund_key(deployment, it));
        let setup = |statement| notices.setup(deployment, generation, statement);
        let (scheme, refund_key) = signer(generation)?;
        let bridge = setup(Statement::Bridge).zip(generation.checked_sub(1).and_then(signer));
        Some(Self {
            scheme,
            deployment: deployment.id(),
            lookbacks: deployment.lookbacks.clone(),
            refund_key,
            spend: setup(Statement::Spend)?,
            bridge: bridge.map(|(setup, (scheme, key))| (setup, scheme, key)),
        })
    }

    /// What the setup of `statement` made.
    pub fn setup(&self, statement: Statement) -> Result<&Setup, KeyError> {
        match statement {
            Statement::Spend => Ok(&self.spend),
            Statement::Bridge => self.bridge.as_ref().map(|it| &it.0).ok_or(KeyError::NoBridge),
        }
    }

    /// Fails where [`SecretKeys::verifier`] would, and builds no tables.
    pub fn check_setup(&self, statement: Statement) -> Result<(), KeyError> {
        system(self.scheme)?.check_setup(self, statement)
    }

    /// Making one takes longer than checking a ticket with it.
    pub fn checker(&self) -> Result<Checker, KeyError> {
        basics(self.scheme)?.checker(self)
    }

    /// No proving key of this generation is longer.
    pub fn most_proving_key_bytes(&self) -> Result<usize, KeyError> {
        basics(self.scheme)?.most_proving_key_bytes(self)
    }

    /// P3: fails if proofs under `key` could leak a wallet's secrets. It takes seconds, and once is
    /// enough for the same bytes.
    pub fn check_proving_key(&self, statement: Statement, key: &[u8]) -> Result<(), KeyError> {
        system(self.scheme)?.check_proving_key(self, statement, key)
    }

    /// For the first scheme. `key` must have passed that check, in this process or an earlier one.
    pub fn prover(&self, key: &[u8]) -> Result<Arc<dyn Prove>, KeyError> {
        system(self.scheme)?.prover(self, key)
    }
}

/// A generation's public keys, and the seed that they are known to come from.
pub struct SecretKeys {
    pub(crate) public: PublicKeys,
    pub(crate) seed: Zeroizing<[u8; 32]>,
    /// That of the generation before, if that had notes.
    pub(crate) previous: Option<Zeroizing<[u8; 32]>>,
    system: &'static dyn System,
}

impl SecretKeys {
    /// Tickets under any other seed could never be spent, and every caller would lose its lane.
    pub fn new(public: PublicKeys, seed: &[u8; 32]) -> Result<Self, KeyError> {
        let system = system(public.scheme)?;
        if system.refund_key(seed) != public.refund_key {
            return Err(KeyError::OtherSeed);
        }
        let keys = Self { public, seed: (*seed).into(), previous: None, system };
        system.check_seed(&keys).map(|()| keys)
    }

    /// With the seed of the generation before. If that had notes, only its key can judge what was sent
    /// to a gate. Any other is not kept.
    pub fn after(self, previous: &[u8; 32]) -> Result<Self, KeyError> {
        let Some((_, Scheme::Notes, named)) = self.public.bridge else { return Ok(self) };
        let is_named = Notes.refund_key(previous) == named;
        is_named
            .then(|| Self { previous: Some((*previous).into()), ..self })
            .ok_or(KeyError::OtherSeed)
    }

    pub fn public(&self) -> &PublicKeys {
        &self.public
    }

    pub fn issuer(&self) -> Box<dyn Issue> {
        self.system.issuer(self)
    }

    /// Threads should share one, for its tables.
    pub fn verifier(
        &self,
        statement: Statement,
        tables: Tables,
    ) -> Result<Arc<dyn Verify>, KeyError> {
        self.system.verifier(self, statement, tables)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_serve_only_under_their_own_scheme_and_seed() {
        let known = PublicKeys {
            scheme: Scheme::Groth16,
            deployment: DeploymentId([0; 32]),
            lookbacks: vec![1],
            refund_key: refund_key(Scheme::Groth16, &[1; 32]).unwrap(),
            spend: Setup { verifying_key: Vec::new(), proving_key_sha256: [0; 32] },
            bridge: None,
        };
        let refusal = |keys: &PublicKeys, seed| SecretKeys::new(keys.clone(), &[seed; 32]).err();
        assert_eq!([1, 2].map(|seed| refusal(&known, seed)), [None, Some(KeyError::OtherSeed)]);

        let later = PublicKeys { scheme: Scheme::Unknown, ..known };
        let refusals = [
            refusal(&later, 1),
            later.checker().err(),
            later.check_proving_key(Statement::Spend, &[]).err(),
            later.prover(&[]).err(),
        ];
        assert_eq!(refusals, [const { Some(KeyError::UnknownScheme) }; 4]);
    }
}
