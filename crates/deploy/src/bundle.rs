//! A bundle: all that one node needs to start, and no secret that its role can do without.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quietmeter_credit::RefundKey;
use quietmeter_ledger_client::Peer;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{Deployment, HeadKey};
use quietmeter_transport::{Authority, Role};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::keys::{self, DEPLOYMENT, PROVING_KEY, SECRETS};
use crate::{CredentialFiles, Node, NodeRole, Secret, Seed, Tls, Topology, field, files};

const SETTINGS: &str = "node.toml";
const PRICES: &str = "prices.toml";
const BACKEND_KEY: &str = "backend.key";
const BACKEND_CA: &str = "backend.pem";
const TLS_CHAIN: &str = "tls.pem";
const TLS_KEY: &str = "tls.key";

/// Every file that some bundle holds, but for its settings.
fn contents() -> impl Iterator<Item = &'static str> {
    let keys = [Secret::Refund.file(), Secret::Head.file(), BACKEND_KEY, TLS_KEY];
    let public = [DEPLOYMENT, PROVING_KEY, PRICES, BACKEND_CA, TLS_CHAIN];
    keys.into_iter().chain(CredentialFiles::NAMES).chain(public)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    #[serde(deserialize_with = "field::version")]
    version: u8,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub root_interval: Duration,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub replace_after: Duration,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub scrub_interval: Duration,
    pub simulate: Option<String>,
    pub backend_key_header: Option<String>,
    pub backend_ca: Option<PathBuf>,
    backend_key: Option<PathBuf>,
    pub node: Node,
    pub ledger: Vec<Peer>,
}

pub struct Bundle {
    directory: PathBuf,
    pub settings: NodeSettings,
}

impl Bundle {
    pub(crate) fn write(
        cluster: &Path,
        directory: &Path,
        topology: &Topology,
        authority: &Authority,
        node: &Node,
    ) -> Result<()> {
        let mut written = Vec::new();
        if node.role != NodeRole::Backend {
            written.extend(CredentialFiles::NAMES);
        }
        let mut copy = |from: &Path, name: &'static str| {
            written.push(name);
            files::write(&directory.join(name), files::read(from)?).map(|()| PathBuf::from(name))
        };
        // A store node only ever sees keyed hashes, so it gets no key that could test a nullifier.
        let (role, secrets): (_, &[Secret]) = match node.role {
            NodeRole::Gateway => (Some(Role::Gateway), &[Secret::Refund]),
            NodeRole::Ledger => (Some(Role::Ledger), &[Secret::Head]),
            NodeRole::Store => (Some(Role::Store), &[]),
            NodeRole::Backend => (None, &[]),
        };
        for secret in secrets {
            copy(&cluster.join(SECRETS).join(secret.file()), secret.file())?;
        }
        if let Some(role) = role {
            CredentialFiles::at(directory).issue(authority, &node.name, role)?;
            copy(&cluster.join(DEPLOYMENT), DEPLOYMENT)?;
        }

        let (mut node, backend) = (node.clone(), &topology.backend);
        if node.role == NodeRole::Gateway {
            copy(&cluster.join(PROVING_KEY), PROVING_KEY)?;
            copy(&topology.prices, PRICES)?;
            node.backend_url.get_or_insert_with(|| backend.url.clone());
        }
        if let Some(tls) = &mut node.tls {
            *tls = Tls { chain: copy(&tls.chain, TLS_CHAIN)?, key: copy(&tls.key, TLS_KEY)? };
        }
        let meets_backend = matches!(node.role, NodeRole::Gateway | NodeRole::Backend);
        let key_file = backend.key_file.as_ref().filter(|_| meets_backend);
        let ca_file = backend.ca_file.as_ref().filter(|_| meets_backend);
        let settings = NodeSettings {
            version: 1,
            root_interval: topology.credit.root_interval,
            replace_after: topology.store.replace_after,
            scrub_interval: topology.store.scrub_interval,
            backend_key_header: backend.key_header.clone().filter(|_| meets_backend),
            backend_ca: ca_file.map(|file| copy(file, BACKEND_CA)).transpose()?,
            simulate: backend.simulate.clone().filter(|_| node.role == NodeRole::Backend),
            backend_key: key_file.map(|file| copy(file, BACKEND_KEY)).transpose()?,
            node,
            ledger: topology.ledger_peers(),
        };
        files::write(&directory.join(SETTINGS), toml::to_string(&settings)?)?;
        // The name may have had another role before, or other settings.
        files::remove(directory, contents().filter(|name| !written.contains(name)))
    }

    /// Deletes the bundles under `nodes` whose nodes have left the topology, secrets and all.
    pub(crate) fn remove_retired(nodes: &Path, topology: &Topology) -> Result<()> {
        for directory in files::subdirectories(nodes)? {
            let Ok(bundle) = Self::open(&directory) else { continue };
            let name = &*bundle.settings.node.name;
            if directory.ends_with(name) && topology.node(name).is_err() {
                // The settings go last, so that an interrupted run leaves what the next one finds.
                files::remove(&directory, contents().chain([SETTINGS]))?;
            }
        }
        Ok(())
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(SETTINGS);
        let text = files::read_text(&path).with_context(|| {
            format!("{} is not a bundle: `quietmeter provision` makes them", directory.display())
        })?;
        let settings: NodeSettings = files::parse_toml(&text, &path)?;
        ensure!(!settings.ledger.is_empty(), "{} names no ledger node", path.display());
        Ok(Self { directory: directory.to_owned(), settings })
    }

    pub fn credential_files(&self) -> CredentialFiles {
        CredentialFiles::at(&self.directory)
    }

    pub fn deployment(&self) -> Result<Deployment> {
        keys::read_deployment(&self.directory)
    }

    /// A gateway with another key would sign tickets that no wallet can spend.
    pub fn refund_key(&self) -> Result<RefundKey> {
        let key = RefundKey::from_seed(&*Secret::Refund.read(&self.directory)?);
        self.belongs(Secret::Refund.file(), key.public() == self.deployment()?.refund_key)?;
        Ok(key)
    }

    pub fn head_key(&self) -> Result<HeadKey> {
        let key = HeadKey::from_seed(&*Secret::Head.read(&self.directory)?);
        self.belongs(Secret::Head.file(), key.public() == self.deployment()?.head_key)?;
        Ok(key)
    }

    /// A gateway with another key would look for every nullifier in the wrong place, and find each
    /// one unspent. So this key is derived from the refund key, which the deployment vouches for.
    pub fn store_key(&self) -> Result<Seed> {
        self.refund_key()?;
        let seed = Secret::Refund.read(&self.directory)?;
        let hash = Sha256::new_with_prefix(b"quietmeter store key").chain_update(&seed);
        Ok(Seed::new(hash.finalize().into()))
    }

    pub fn proving_key(&self) -> Result<Vec<u8>> {
        let key = files::read(&self.directory.join(PROVING_KEY))?;
        let hash: [u8; 32] = Sha256::digest(&key).into();
        self.belongs(PROVING_KEY, hash == self.deployment()?.proving_key_sha256)?;
        Ok(key)
    }

    pub fn prices_path(&self) -> PathBuf {
        self.directory.join(PRICES)
    }

    pub fn prices(&self) -> Result<PriceTable> {
        read_prices(&self.prices_path())
    }

    pub fn backend_key(&self) -> Result<Option<String>> {
        let file = self.settings.backend_key.as_deref();
        file.map(|file| read_backend_key(&self.path(file))).transpose()
    }

    /// Where a file is that the settings name.
    pub fn path(&self, file: &Path) -> PathBuf {
        self.directory.join(file)
    }

    fn belongs(&self, file: &str, matches: bool) -> Result<()> {
        let path = self.directory.join(file);
        ensure!(matches, "{} is not this deployment's: copy the bundle again", path.display());
        Ok(())
    }
}

/// With an empty key, users would pay the base fee for calls that the backend refuses.
pub(crate) fn read_backend_key(path: &Path) -> Result<String> {
    Ok(files::read_filled(path)?.trim().to_owned())
}

pub(crate) fn read_prices(path: &Path) -> Result<PriceTable> {
    PriceTable::from_toml(&files::read_text(path)?)
        .with_context(|| format!("{} has a wrong setting", path.display()))
}
