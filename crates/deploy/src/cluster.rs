//! The operator's directory: the topology, the keys, and the bundles made from them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quietmeter_circuit::Trapdoor;
use quietmeter_protocol::Deployment;
use quietmeter_shardmap::ShardMap;
use quietmeter_transport::{Credentials, Role};

use crate::keys::{self, DEPLOYMENT};
use crate::{Bundle, CredentialFiles, Topology, bundle, files, routing};

const FOUNDED: &str = "founded";
const NODES: &str = "nodes";

#[derive(Clone)]
pub struct Cluster {
    pub directory: PathBuf,
    pub topology: Topology,
    pub deployment: Deployment,
}

impl Cluster {
    pub fn topology_path(directory: &Path) -> PathBuf {
        directory.join("topology.toml")
    }

    /// Makes the keys if the directory has none, and then every bundle, with fresh certificates,
    /// and each region's routing. It deletes what an earlier topology needed and this one does not.
    ///
    /// Whoever keeps `trapdoor` can prove anything to this deployment. Only the lab passes one.
    pub fn provision(directory: &Path, trapdoor: Option<&Trapdoor>) -> Result<Self> {
        let topology = Topology::read(&Self::topology_path(directory))?;
        bundle::read_prices(&topology.prices)?;
        topology.backend.key_file.as_deref().map(bundle::read_backend_key).transpose()?;
        ShardMap::found(&topology.placement())?;
        if !directory.join(DEPLOYMENT).exists() {
            // New keys over old ones would void every deposit.
            ensure!(
                !directory.join(NODES).exists() && !directory.join(FOUNDED).exists(),
                "{} is missing, yet bundles were made here: copy it back from one of them",
                directory.join(DEPLOYMENT).display()
            );
            keys::generate(directory, &topology.credit, trapdoor.unwrap_or(&Trapdoor::random()))?;
        }
        let cluster = Self::open(directory)?;
        cluster.check_unchanged()?;
        let authority = keys::read_authority(directory)?;
        for role in [Role::Operator, Role::Billing] {
            CredentialFiles::at(&directory.join(role.as_str())).issue(
                &authority,
                role.as_str(),
                role,
            )?;
        }
        for node in &topology.nodes {
            Bundle::write(
                directory,
                &cluster.bundle_path(&node.name),
                &topology,
                &authority,
                node,
            )?;
        }
        Bundle::remove_retired(&directory.join(NODES), &topology)?;
        routing::write(&cluster.routing_path(""), &topology)?;
        Ok(cluster)
    }

    /// Needs neither `secrets/` nor `nodes/`, so those can be kept offline.
    pub fn open(directory: &Path) -> Result<Self> {
        ensure!(
            directory.join(DEPLOYMENT).exists(),
            "{} holds no cluster: `quietmeter dev` or `quietmeter provision` makes one",
            directory.display()
        );
        Ok(Self {
            directory: std::path::absolute(directory)
                .context("cannot find the current directory")?,
            topology: Topology::read(&Self::topology_path(directory))?,
            deployment: keys::read_deployment(directory)?,
        })
    }

    pub fn bundle_path(&self, node: &str) -> PathBuf {
        self.directory.join(NODES).join(node)
    }

    /// Where the settings for a region's balancer or DNS are.
    pub fn routing_path(&self, region: &str) -> PathBuf {
        self.directory.join("routing").join(region)
    }

    /// The credentials of [`Role::Operator`] or [`Role::Billing`].
    pub fn credentials(&self, role: Role) -> Result<Credentials> {
        CredentialFiles::at(&self.directory.join(role.as_str())).load()
    }

    /// Kept here, off the nodes: a ledger that has lost every disk must not be founded again.
    pub fn is_founded(&self) -> bool {
        self.directory.join(FOUNDED).exists()
    }

    pub fn mark_founded(&self) -> Result<()> {
        files::write(&self.directory.join(FOUNDED), format!("{}\n", self.deployment.id()))
    }

    fn check_unchanged(&self) -> Result<()> {
        let (credit, fixed) = (&self.topology.credit, &self.deployment);
        for (setting, is_same) in [
            ("epoch", credit.epoch.as_millis() == fixed.epoch_ms.into()),
            ("lifetime", credit.lifetime == fixed.lifetime()),
            ("reserve_tiers", credit.reserve_tiers == fixed.reserve_tiers),
        ] {
            ensure!(
                is_same,
                "`credit.{setting}` is part of the deployment id that wallets pin, so it cannot \
                 change: {} has the value in force",
                self.directory.join(DEPLOYMENT).display()
            );
        }
        Ok(())
    }
}
