//! Revokes a running node's certificate, and later gives the node a new one (K2).

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use quietmeter_deploy::Cluster;
use quietmeter_deploy::NodeRole::{self, Gateway, Ledger, Store};
use quietmeter_ledger_client::message;
use quietmeter_store_link::wire;
use quietmeter_transport::{Credentials, Endpoint, Role, connect};
use tokio::time::sleep;

use super::super::history::{Event, Micros, Recorder};
use super::super::kinds::Kind;
use super::super::watch::Watch;
use super::{Faults, record};

/// Stated here again, so that a change to the servers cannot move what is checked.
const REFUSED_WITHIN: Duration = Duration::from_secs(3);

/// What a thief would hold: a certificate, without the list that would stop its use.
pub(super) struct Leaked {
    holder: String,
    authority: String,
    identity: String,
}

/// A node that has no valid certificate.
pub(super) struct Revoked {
    name: String,
    role: NodeRole,
    /// From then on, every node must refuse it.
    since: Micros,
}

impl Faults {
    /// Leaves the node running, for episodes to strike it and those that must refuse it.
    pub(super) async fn revoke(&mut self, role: NodeRole, history: &Recorder) -> Result<Revoked> {
        let name = self.pick(&[role], 1).remove(0);
        record(history, Kind::Revoke(role), std::slice::from_ref(&name));
        let bundle = self.cluster.operator.cluster.bundle_path(&name);
        let read = |file| std::fs::read_to_string(bundle.join(file));
        let (authority, identity) = (read("authority.pem")?, read("identity.pem")?);
        self.leaked.push(Leaked { holder: name.clone(), authority, identity });
        self.cluster.operator.revoke(&name, false).await?.check()?;
        sleep(REFUSED_WITHIN).await;
        Ok(Revoked { name, role, since: history.now() })
    }

    /// A revoked gateway reaches no shard, however often the other nodes have restarted since.
    pub(super) async fn readmit(
        &mut self,
        Revoked { name, role, since }: Revoked,
        history: &Recorder,
        watch: &Watch,
    ) -> Result<()> {
        if role == Gateway {
            watch.read_backends().await?;
            history.record(Event::Outage { span: history.since(since), gateway: Some(name) });
        }
        Cluster::provision(&self.cluster.operator.cluster.directory, None).map(drop)
    }

    /// Dials every ledger and store node with each certificate that has been revoked.
    pub(super) async fn try_leaked(&self, history: &Recorder) -> Result<()> {
        let topology = &self.cluster.operator.cluster.topology;
        let listeners =
            [(Ledger, Role::Ledger, message::PROTOCOL), (Store, Role::Store, wire::PROTOCOL)];
        for Leaked { holder, authority, identity } in &self.leaked {
            for (nodes, role, protocol) in listeners {
                let dial = async |node: &quietmeter_deploy::Node| {
                    let credentials = Credentials::from_pem(authority, identity, identity)?;
                    let endpoint = Endpoint { role, ..node.peer().into() };
                    if connect(&credentials, &endpoint, protocol).await.is_ok() {
                        let (at, node, holder) =
                            (history.now(), node.name.to_string(), holder.clone());
                        history.record(Event::TookRevoked { at, node, holder });
                    }
                    anyhow::Ok(())
                };
                join_all(topology.with_role(nodes).map(dial))
                    .await
                    .into_iter()
                    .collect::<Result<()>>()?;
            }
        }
        Ok(())
    }
}
