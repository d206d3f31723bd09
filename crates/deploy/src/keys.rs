//! A deployment's keys: made once, then only read.

use std::path::Path;

use anyhow::{Context, Result};
use quietmeter_circuit::Trapdoor;
use quietmeter_protocol::{Deployment, HeadKey};
use quietmeter_scheme::{Recipe, refund_key};
use quietmeter_transport::Authority;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::{Credit, files};

pub(crate) const DEPLOYMENT: &str = "deployment.json";
pub(crate) const PROVING_KEY: &str = "proving.key";
pub(crate) const SECRETS: &str = "secrets";
pub(crate) const AUTHORITY: &str = "authority.pem";
pub(crate) const AUTHORITY_KEY: &str = "authority.key";
/// In `secrets/` while keys are being made. Keys beside it have never been used.
const UNFINISHED: &str = "unfinished";

/// The 32 secret bytes from which a key is derived.
pub type Seed = Zeroizing<[u8; 32]>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Secret {
    /// Signs refund tickets, so it can mint credit.
    Refund,
    /// Signs heads, and the list of relays.
    Head,
}

impl Secret {
    pub(crate) fn file(self) -> &'static str {
        match self {
            Self::Refund => "refund.key",
            Self::Head => "head.key",
        }
    }

    pub(crate) fn is_of(self, seed: &Seed, deployment: &Deployment) -> bool {
        match self {
            Self::Refund => refund_key(deployment.scheme(), seed) == Ok(deployment.refund_key),
            Self::Head => HeadKey::from_seed(seed).public() == deployment.head_key,
        }
    }

    fn generate(self, directory: &Path) -> Result<Seed> {
        let seed = Seed::new(rand::random());
        files::write(&directory.join(self.file()), Zeroizing::new(hex::encode(&seed) + "\n"))?;
        Ok(seed)
    }
}

pub(crate) fn parse_seed(text: &str) -> Option<Seed> {
    let mut seed = Seed::default();
    let digits = text.trim_start_matches('\u{feff}').trim();
    hex::decode_to_slice(digits, &mut *seed).ok().map(|()| seed)
}

pub(crate) fn is_proving_key(bytes: &[u8], deployment: &Deployment) -> bool {
    Sha256::digest(bytes)[..] == deployment.proving_key_sha256
}

pub(crate) fn is_unfinished(secrets: &Path) -> bool {
    secrets.join(UNFINISHED).exists()
}

/// Writes nothing outside `secrets/`, so a run that is interrupted can simply begin again.
pub(crate) fn generate(
    cluster: &Path,
    credit: &Credit,
    recipe: &Recipe,
    trapdoor: &Trapdoor,
) -> Result<()> {
    let secrets = cluster.join(SECRETS);
    files::write(&secrets.join(UNFINISHED), "")?;
    let authority = Authority::generate()?;
    files::write(&secrets.join(AUTHORITY), authority.certificate_pem())?;
    files::write(&secrets.join(AUTHORITY_KEY), Zeroizing::new(authority.key_pem()))?;
    let head_key = HeadKey::from_seed(&*Secret::Head.generate(&secrets)?).public();
    let seed = Secret::Refund.generate(&secrets)?;

    let (proving_key, setup) = recipe.set_up(&seed, trapdoor)?;
    files::write(&secrets.join(PROVING_KEY), &proving_key)?;
    let deployment = Deployment {
        version: Deployment::version_for(recipe.scheme).expect("its keys have been made"),
        refund_key: refund_key(recipe.scheme, &seed)?,
        head_key,
        verifying_key: setup.verifying_key,
        proving_key_sha256: setup.proving_key_sha256,
        reserve_tiers: credit.reserve_tiers.clone(),
        lookbacks: credit.lookbacks(),
        epoch_ms: credit.epoch.as_millis().try_into().context("the epoch is too long")?,
    };
    files::write(&secrets.join(DEPLOYMENT), serde_json::to_string_pretty(&deployment)?)?;
    // Were the mark to come back after a power cut, a backup of these keys would pass for unused.
    files::remove(&secrets, [UNFINISHED])?;
    Ok(quietmeter_files::sync_parent(&secrets.join(UNFINISHED))?)
}

pub(crate) fn parse_deployment(text: &str) -> Result<Deployment> {
    let deployment: Deployment = serde_json::from_str(text)?;
    deployment.check()?;
    Ok(deployment)
}

pub(crate) fn read_deployment(directory: &Path) -> Result<Deployment> {
    let path = directory.join(DEPLOYMENT);
    parse_deployment(&files::read_text(&path)?)
        .with_context(|| format!("{} is damaged", path.display()))
}
