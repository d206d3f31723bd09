//! What an operator does to a running cluster.

mod audit;
mod billing;
mod certificates;
mod command;
mod gateways;
mod homes;
mod lag;
mod members;
mod page;
mod payments;
mod payouts;
mod precautions;
mod reopen;
mod revoke;
mod rotate;
mod status;
mod unmasked;
mod upkeep;

use std::path::Path;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use quietmeter_deploy::{Cluster, NodeRole};
use quietmeter_ledger_client::{Deposit, LedgerClient, Receipt};
use quietmeter_protocol::{DepositCode, Money};
use quietmeter_transport::{Credentials, Role};

pub use audit::Audit;
pub(crate) use command::Command;
pub use homes::{HomeStage, HomeStatus};
pub use revoke::Handover;
pub use rotate::Rotation;
pub use status::{NodeState, Status};

/// A cluster's directory, with the operator's credentials loaded.
#[derive(Clone)]
pub struct Operator {
    pub cluster: Cluster,
    pub credentials: Credentials,
    pub ledger: LedgerClient,
}

impl Operator {
    pub fn open(directory: &Path) -> Result<Self> {
        Self::open_as(directory, Role::Operator)
    }

    /// For `status` and `audit`: as the observer, in a directory that has only that certificate.
    pub fn open_to_read(directory: &Path) -> Result<Self> {
        let has = |role: Role| directory.join(role.as_str()).exists();
        let observes = has(Role::Observer) && !has(Role::Operator) && !has(Role::Billing);
        Self::open_as(directory, if observes { Role::Observer } else { Role::Operator })
    }

    fn only_observes(&self) -> bool {
        self.credentials.identity().role == Role::Observer
    }

    fn open_as(directory: &Path, role: Role) -> Result<Self> {
        let cluster = Cluster::open(directory)?;
        let credentials = cluster.credentials(role)?;
        let ledger = LedgerClient::new(credentials.clone(), cluster.topology.ledger_peers());
        Ok(Self { cluster, credentials, ledger })
    }

    /// Starts the ledger's history. Returns false, and does nothing, if that was done before.
    pub async fn found(&self) -> Result<bool> {
        if self.cluster.is_founded() {
            return Ok(false);
        }
        // The directory may come from a backup that is older than the founding. Only a ledger with a
        // history can make a gateway or a store node ready, even if its disks have been lost since.
        let nodes = self.cluster.topology.nodes.iter();
        let followers =
            nodes.filter(|node| matches!(node.role, NodeRole::Gateway | NodeRole::Store));
        if join_all(followers.map(NodeState::probe)).await.contains(&NodeState::Ready) {
            return self.cluster.mark_founded_earlier().map(|()| false);
        }
        let founding = self.ledger.found(self.cluster.topology.placement());
        founding.await.context("founding needs every ledger node running")?;
        self.cluster.mark_founded()?;
        if self.home_policy(false) != Default::default() {
            self.send_home_policy().await?;
        }
        Ok(true)
    }

    /// Returns once a published root holds the deposit.
    pub async fn deposit(&self, code: DepositCode, amount: Money) -> Result<Receipt> {
        Ok(self.ledger.deposit(Deposit { code, amount }).await?)
    }
}
