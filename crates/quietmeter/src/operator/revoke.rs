//! `quietmeter revoke`: refusing a name's certificates from now on (K2).

use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use quietmeter_deploy::{Name, NodeRole};
use quietmeter_ledger_client::{Peer, message};
use quietmeter_shardmap::majority;
use quietmeter_store_link::wire;
use quietmeter_transport::{Endpoint, Enforcement, Role, connect};

use super::Operator;
use super::status::{PATIENCE, some_of};

/// Who has been handed a revocation. Gateways listen to nobody, and get it from these.
#[derive(Debug)]
pub struct Handover {
    name: String,
    /// Each ledger and store node but the revoked one, with `None` if it could not be reached.
    nodes: Vec<(Endpoint, Option<Enforcement>)>,
    /// The revoked one included.
    ledger_members: Vec<Peer>,
}

impl Operator {
    /// Revokes every certificate issued so far for `name`, and hands that to each node that answers.
    /// Unless `is_unlisted`, it refuses a name that the cluster has no trace of, as a likely slip.
    pub async fn revoke(&self, name: &str, is_unlisted: bool) -> Result<Handover> {
        let topology = &self.cluster.topology;
        let issued = self.cluster.certificates()?;
        let reported = self.ledger.clone().with_patience(PATIENCE).status().await.ok();
        let is_own = |role| role != Role::Operator;
        let is_known = issued.iter().any(|it| it.identity.name == name && is_own(it.identity.role))
            || reported.as_ref().is_some_and(|it| it.map.node_named(name).is_some());
        match topology.node(name).map(|node| node.role) {
            _ if is_known || name == Role::Billing.as_str() => {}
            Ok(role @ (NodeRole::Relay | NodeRole::Backend)) => {
                bail!("a {role} has no certificate")
            }
            Ok(_) => {}
            Err(_) if name == Role::Operator.as_str() => {
                bail!("the operator's certificates cannot be revoked, since they sign revocations")
            }
            Err(_) if is_unlisted => {
                drop(Name::try_from(name.to_owned()).map_err(anyhow::Error::msg)?)
            }
            Err(_) => bail!(
                "this directory has no record of a certificate for {name:?}: check the spelling, or \
                 add --unlisted if another copy of the directory issued it"
            ),
        }

        // The machine that provisioned may have a clock that is ahead of this one's.
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let theirs =
            issued.iter().filter(|it| it.identity.name == name || !is_own(it.identity.role));
        self.credentials.revoked().keep_in(&self.cluster.directory.join(Role::Operator.as_str()));
        self.credentials.revoke(name, theirs.map(|it| it.issued).fold(now, u64::max))?;
        self.credentials.revoked().save().context("cannot write the revocation into operator/")?;

        let ledger_members = reported.map_or_else(|| topology.ledger_peers(), |it| it.members);
        // An address in the topology overrides the one that a member joined with.
        let mut ledger = topology.ledger_peers();
        let unlisted = ledger_members.iter().filter(|it| topology.node(&it.name).is_err());
        ledger.extend(unlisted.cloned());
        let ledger = ledger.into_iter().map(|peer| (Endpoint::from(peer), message::PROTOCOL));
        let stores = topology
            .with_role(NodeRole::Store)
            .map(|node| (Endpoint { role: Role::Store, ..node.peer().into() }, wire::PROTOCOL));
        let hand_over = async |(node, protocol): (Endpoint, _)| {
            let link = connect(&self.credentials, &node, protocol).await;
            (node, link.ok().map(|link| link.enforcement))
        };
        let others = ledger.chain(stores).filter(|(node, _)| node.name != name);
        let nodes = join_all(others.map(hand_over)).await;
        Ok(Handover { name: name.to_owned(), nodes, ledger_members })
    }
}

impl Handover {
    fn names(&self, wanted: Option<Enforcement>) -> Vec<&str> {
        self.nodes.iter().filter(|(_, got)| *got == wanted).map(|(node, _)| &*node.name).collect()
    }

    /// Fails unless every node refuses the certificates now, or will before it serves again.
    pub fn check(&self) -> Result<()> {
        let older = self.names(Some(Enforcement::None));
        ensure!(
            older.is_empty(),
            "nodes of an older release still accept {}: upgrade {}. Each then learns it from its peers",
            self.name,
            some_of(&older)
        );
        let saved = self.names(Some(Enforcement::OnDisk));
        let keepers = self.ledger_members.iter().filter(|member| saved.contains(&&*member.name));
        ensure!(
            keepers.count() >= majority(self.ledger_members.len()),
            "no majority of the ledger has written this down, so a node that starts could still accept \
             {}: start the ledger nodes, and run this again",
            self.name
        );
        Ok(())
    }
}

impl fmt::Display for Handover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let refusing = self.nodes.iter().filter(|(_, got)| *got >= Some(Enforcement::InMemory));
        let (name, refusing, all) = (&self.name, refusing.count(), self.nodes.len());
        write!(f, "revoked {name}: {refusing} of {all} ledger and store nodes refuse it now")?;
        match &self.names(None)[..] {
            [] => Ok(()),
            absent => write!(f, "\nnot reached, and told by their peers: {}", some_of(absent)),
        }
    }
}
