//! Signing the list of relays that the topology names, with the provider's name and checkout link.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use quietmeter_protocol::{Deployment, HeadKey, Provider, RelayList};

use crate::{Topology, files};

pub(crate) const RELAYS: &str = "relays.signed";

/// Keeps the last list, and its number, for as long as what it says stays the same.
pub(crate) fn sign(
    directory: &Path,
    topology: &Topology,
    deployment: &Deployment,
    key: &HeadKey,
) -> Result<Vec<u8>> {
    let (path, id, relays) = (directory.join(RELAYS), deployment.id(), topology.listed_relays());
    let provider =
        Provider { name: topology.provider.clone(), checkout: topology.checkout.clone() };
    let last = std::fs::read(&path).unwrap_or_default();
    let last = RelayList::verify(&last, &id, &deployment.head_key).ok();
    // A count alone would begin again in a directory from a backup, and give two lists one number.
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let number = match last {
        Some(last) if last.relays == relays && last.provider == provider => last.number,
        Some(last) => now.max(last.number + 1),
        None => now,
    };
    let signed = RelayList { number, relays, provider }.sign(key, &id);
    files::write(&path, &signed).map(|()| signed)
}
