//! The two small records that say whose a directory is, and how its history began.
//!
//! Each ends in a checksum, so a damaged one is never taken for another deployment's.

use std::num::NonZeroU32;

use quietmeter_protocol::{Deployment, DeploymentId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const VERSION: u8 = 1;

/// `owner.toml`: the deployment that a directory belongs to, and its certificate authority.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub id: DeploymentId,
    pub authority: String,
    pub deployment: Deployment,
}

/// `founded`: the ledger's history has begun, with these settings.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Founding {
    pub id: DeploymentId,
    /// Unknown in a record that was made later, and in one from 0.2.0, which is the id alone.
    pub replicas: Option<u8>,
    pub shards: Option<NonZeroU32>,
}

impl Founding {
    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let id_alone = || std::str::from_utf8(bytes).ok()?.parse().ok();
        parse(bytes).or_else(|| Some(Self { id: id_alone()?, replicas: None, shards: None }))
    }
}

#[derive(Serialize, Deserialize)]
struct Checked<T> {
    version: u8,
    checksum: String,
    #[serde(flatten)]
    record: T,
}

/// It covers the values and not their spelling, so a text tool may change the line ends.
fn checksum(record: &impl Serialize) -> String {
    hex::encode(Sha256::digest(serde_json::to_vec(record).expect("a record is plain data")))
}

pub(crate) fn to_text(record: &impl Serialize) -> String {
    let checked = Checked { version: VERSION, checksum: checksum(record), record };
    toml::to_string(&checked).expect("a record is plain data")
}

pub(crate) fn parse<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let text = std::str::from_utf8(bytes).ok()?.replace("\r\n", "\n");
    let Checked { version, checksum: stated, record } = toml::from_str(&text).ok()?;
    (version == VERSION && stated == checksum(&record)).then_some(record)
}
