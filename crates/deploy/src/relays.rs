//! Signing the list of relays that the topology names.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use quietmeter_protocol::{Deployment, HeadKey, RelayList};

use crate::{Topology, files};

pub(crate) const RELAYS: &str = "relays.signed";

/// Keeps the last list, and its number, for as long as the relays stay the same.
pub(crate) fn sign(
    directory: &Path,
    topology: &Topology,
    deployment: &Deployment,
    key: &HeadKey,
) -> Result<Vec<u8>> {
    let (path, id, relays) = (directory.join(RELAYS), deployment.id(), topology.listed_relays());
    let last = std::fs::read(&path).unwrap_or_default();
    let last = RelayList::verify(&last, &id, &deployment.head_key).ok();
    // A count alone would begin again in a directory from a backup, and give two lists one number.
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let number = match last {
        Some(last) if last.relays == relays => last.number,
        Some(last) => now.max(last.number + 1),
        None => now,
    };
    let signed = RelayList { number, relays }.sign(key, &id);
    files::write(&path, &signed).map(|()| signed)
}
