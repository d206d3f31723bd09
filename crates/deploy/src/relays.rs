//! Signing the list of relays that the topology names, with the provider's name and ways to pay.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use quietmeter_protocol::billing::Listing;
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
    // A count alone would begin again in a directory from a backup, and give two lists one number.
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let number = match last(directory, deployment) {
        Some(last) if says(&last, topology) => last.list.number,
        Some(last) => now.max(last.list.number + 1),
        None => now,
    };
    let signed = listing(topology, number).sign(key, &deployment.id());
    files::write(&directory.join(RELAYS), &signed).map(|()| signed)
}

/// Whether the list that was last signed is the topology's.
pub(crate) fn is_current(directory: &Path, topology: &Topology, deployment: &Deployment) -> bool {
    last(directory, deployment).is_some_and(|last| says(&last, topology))
}

fn last(directory: &Path, deployment: &Deployment) -> Option<Listing> {
    let signed = std::fs::read(directory.join(RELAYS)).ok()?;
    Listing::verify(&signed, &deployment.id(), &deployment.head_key).ok()
}

fn says(last: &Listing, topology: &Topology) -> bool {
    *last == listing(topology, last.list.number)
}

fn listing(topology: &Topology, number: u64) -> Listing {
    let provider =
        Provider { name: topology.provider.clone(), checkout: topology.checkout.clone() };
    let list = RelayList { number, relays: topology.listed_relays(), provider };
    Listing { list, billing: topology.listed_billing() }
}
