//! What a ledger node is told at its start.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::{Deployment, HeadKey, Money};
use quietmeter_transport::{Credentials, Role};
use tokio::sync::watch;

use crate::limits::MEMBERS;

#[derive(Clone)]
pub struct Config {
    /// Its name is the node's.
    pub credentials: Credentials,
    /// `host:port` for nodes and the operator's tools.
    pub listen: String,
    /// `host:port` for the billing API, if this node offers it.
    pub billing_listen: Option<String>,
    /// Every ledger node, this one included. They are the members at founding. Later the list only
    /// says where to find them.
    pub peers: Vec<Peer>,
    /// That list as it changes while the node runs. Its addresses are the ones that are dialled.
    pub moved: watch::Receiver<Vec<Peer>>,
    pub data_dir: PathBuf,
    pub deployment: Deployment,
    pub head_key: HeadKey,
    /// The least time between two roots.
    pub root_interval: Duration,
    /// How long a store node may be silent before its seats are given to others.
    pub replace_after: Duration,
    /// The amounts with which a code may be funded.
    pub deposits: RangeInclusive<Money>,
    /// How often the node reads its whole file through, looking for damage.
    pub scrub_interval: Duration,
    pub threads: usize,
}

impl Config {
    /// Returns this node's own entry among the peers.
    pub(crate) fn check(&self) -> anyhow::Result<Peer> {
        let me = self.credentials.identity();
        ensure!(me.role == Role::Ledger, "the certificate is for {me}, not for a ledger node");
        self.deployment.check()?;
        ensure!(
            self.head_key.public() == self.deployment.head_key,
            "the key that signs heads is not this deployment's"
        );
        ensure!(!self.root_interval.is_zero(), "the root interval must be more than zero");
        ensure!(!self.deposits.is_empty(), "the smallest deposit is more than the largest");
        ensure!(self.peers.len() <= MEMBERS, "a ledger has at most {MEMBERS} members");
        let names: BTreeSet<&String> = self.peers.iter().map(|peer| &peer.name).collect();
        ensure!(names.len() == self.peers.len(), "two ledger nodes have the same name");
        let own = self.peers.iter().find(|peer| peer.name == me.name);
        own.cloned().with_context(|| format!("{} is not among the ledger's nodes", me.name))
    }
}
