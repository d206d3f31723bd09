//! Which certificates a directory has issued, and which of them have been revoked.
//!
//! Deleting a bundle does nothing to its copies, so the newest certificate of each holder is written
//! down, and outlasts its bundle.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use quietmeter_transport::{Authority, Certificate, Identity, Revocation, Revoked, Role};
use serde::{Deserialize, Serialize};

use super::{Cluster, NODES};
use crate::keys::SECRETS;
use crate::{CredentialFiles, files, record};

const ISSUED: &str = "issued.toml";

/// The newest certificate of each name and role.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Issued {
    certificates: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    name: String,
    role: Role,
    issued: u64,
    expires: u64,
}

impl Issued {
    /// Adds what either copy of the record says, and the certificates that are in `directory` now.
    /// A directory of 0.2.0 has only those.
    pub fn with_those_in(mut self, directory: &Path) -> Result<Self> {
        let read =
            |home| record::parse::<Self>(&files::read(&directory.join(home).join(ISSUED)).ok()?);
        let recorded = ["", SECRETS].into_iter().filter_map(read).flat_map(|it| it.certificates);
        let present = holders(directory)?.into_iter().filter_map(|holder| {
            let Certificate { identity, issued, expires } =
                CredentialFiles::at(&holder).stated()?;
            Some(Entry { name: identity.name, role: identity.role, issued, expires })
        });
        let all = &mut self.certificates;
        all.extend(recorded.chain(present));
        all.sort_by_key(|it| (it.name.clone(), it.role.as_str(), u64::MAX - it.issued));
        all.dedup_by(|older, newest| older.name == newest.name && older.role == newest.role);
        Ok(self)
    }

    /// Whether the node `name` is revoked, and `directory` has given it no certificate since.
    pub fn is_shut_out(&self, directory: &Path, name: &str, revoked: &[Revocation]) -> bool {
        // Its bundle comes first, since a node named `billing` shares its record with `billing/`.
        let own = CredentialFiles::at(&directory.join(NODES).join(name)).stated();
        let recorded = self.certificates.iter().filter(|it| it.name == name).map(|it| it.issued);
        let newest = own.map(|it| it.issued).or(recorded.max());
        revoked.iter().any(|it| it.name == name && newest <= Some(it.through))
    }

    /// Writes both copies. Returns why `secrets/` could not be written, since it may be read-only.
    pub fn write(&self, directory: &Path, revoked: &[Revocation]) -> Result<Option<anyhow::Error>> {
        let (text, secrets) = (record::to_text(self), directory.join(SECRETS));
        files::write(&directory.join(ISSUED), &text)?;
        let copied = files::write(&secrets.join(ISSUED), text);
        Ok(copied.and_then(|()| CredentialFiles::at(&secrets).list(revoked)).err())
    }
}

fn holders(directory: &Path) -> Result<Vec<PathBuf>> {
    let people = Role::OF_PEOPLE.map(|role| directory.join(role.as_str()));
    Ok(people.into_iter().chain(files::subdirectories(&directory.join(NODES))?).collect())
}

/// Every genuine revocation of which `directory` has a copy.
pub(crate) fn revocations(directory: &Path, authority: &Authority) -> Result<Vec<Revocation>> {
    let reader = authority.credentials(Role::Operator.as_str(), Role::Operator)?;
    for home in holders(directory)?.into_iter().chain([directory.join(SECRETS)]) {
        let path = home.join(Revoked::FILE);
        reader.revoked().read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    Ok(reader.revoked().list())
}

impl Cluster {
    /// How long before its end a certificate needs the operator.
    pub const EXPIRY_WARNING: Duration = Duration::from_hours(30 * 24);

    /// The newest certificate of every holder that this directory has ever provisioned.
    pub fn certificates(&self) -> Result<Vec<Certificate>> {
        let stated = |Entry { name, role, issued, expires }| Certificate {
            identity: Identity { name, role },
            issued,
            expires,
        };
        let issued = Issued::default().with_those_in(&self.directory)?;
        Ok(issued.certificates.into_iter().map(stated).collect())
    }

    /// The nodes of the topology that are revoked, and whose bundles have not been renewed.
    pub fn shut_out(&self) -> Result<Vec<&str>> {
        let issued = Issued::default().with_those_in(&self.directory)?;
        let revoked = self.credentials(Role::Operator)?.revoked().list();
        let names = self.topology.nodes.iter().map(|node| &*node.name);
        Ok(names.filter(|name| issued.is_shut_out(&self.directory, name, &revoked)).collect())
    }

    /// Whether the topology has a place for this holder.
    pub fn employs(&self, Identity { name, role }: &Identity) -> bool {
        Role::OF_PEOPLE.contains(role) && name == role.as_str()
            || self.topology.node(name).is_ok_and(|node| node.role.to_string() == role.as_str())
    }

    /// Whether one that is in use is revoked, or near enough to its end for `status` to say so.
    pub(super) fn needs_a_certificate(&self) -> Result<bool> {
        let Ok(operator) = self.credentials(Role::Operator) else { return Ok(true) };
        let soon = (SystemTime::now() + Self::EXPIRY_WARNING).duration_since(UNIX_EPOCH)?.as_secs();
        let is_due = |it: &Certificate| it.expires < soon || operator.revoked().refuses(it);
        Ok(self.certificates()?.iter().any(|it| self.employs(&it.identity) && is_due(it)))
    }

    /// The certificates that nodes still accept, though their holders have left the topology.
    pub fn strays(&self, revoked: &Revoked) -> Result<Vec<Certificate>> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let mut all = self.certificates()?;
        all.retain(|it| it.expires > now && !self.employs(&it.identity) && !revoked.refuses(it));
        Ok(all)
    }
}
