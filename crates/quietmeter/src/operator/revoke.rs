//! `quietmeter revoke`: refusing a name's certificates from now on (K2).

use std::collections::BTreeSet;
use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use quietmeter_deploy::{Name, Node, NodeRole};
use quietmeter_ledger_client::{Peer, message};
use quietmeter_shardmap::{ShardMap, majority};
use quietmeter_store_link::wire;
use quietmeter_transport::{Endpoint, Enforcement, Role, connect};

use super::Operator;
use super::status::{PATIENCE, some_of};

/// A node, with `None` if it could not be reached.
type Handed = (Endpoint, Option<Enforcement>);

/// Who has been handed a revocation. Gateways listen to nobody, and get it from these.
#[derive(Debug)]
pub struct Handover {
    name: String,
    /// Each ledger and store node but the revoked one.
    nodes: Vec<Handed>,
    /// The revoked one included.
    ledger_members: Vec<Peer>,
    /// Empty for a certificate that gives no right at a store node.
    unaware: Unaware,
}

/// Store nodes that may not know of a revocation, and are enough to take a claim in some shard. One that
/// does not answer may be down, but it may as well be cut off beside the thief.
#[derive(Debug, Default)]
pub(super) struct Unaware(Vec<String>);

impl Unaware {
    pub const ANY: &str = "a revoked certificate";
    pub const ADVICE: &str = "Start each or mend its network, or else switch it off: it then learns \
                              of the revocation before it serves";

    pub fn problem(&self, subject: &str) -> Option<String> {
        let names = some_of(&Vec::from_iter(self.0.iter().map(String::as_str)));
        let problem = format!("{names} may still accept {subject}, in shards where that decides");
        (!self.0.is_empty()).then_some(problem)
    }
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
        // Another copy of the directory may have issued one just past an earlier revocation.
        let earlier = self.credentials.revoked().list().into_iter().find(|it| it.name == name);
        let dates = theirs.map(|it| it.issued).chain(earlier.map(|it| it.through + 1));
        self.credentials.revoke(name, dates.fold(now, u64::max))?;
        self.save_revocations()?;

        let (ledger_members, map) = match reported {
            Some(reported) => (reported.members, Some(reported.map)),
            None => (topology.ledger_peers(), None),
        };
        // An address in the topology overrides the one that a member joined with.
        let mut ledger = topology.ledger_peers();
        let unlisted = ledger_members.iter().filter(|it| topology.node(&it.name).is_err());
        ledger.extend(unlisted.cloned());
        let is_for_the_ledger_alone =
            name == Role::Billing.as_str() || ledger.iter().any(|it| it.name == name);
        let others = |it: &Endpoint| it.name != name;
        let (at_ledger, at_stores) = tokio::join!(
            self.hand_over(ledger.into_iter().map(Endpoint::from).filter(others)),
            self.hand_over(self.stores(map.as_ref()).filter(others)),
        );
        let unaware = match is_for_the_ledger_alone {
            true => Unaware::default(),
            false => self.unaware_among(&at_stores, map.as_ref()),
        };
        let nodes = [at_ledger, at_stores].concat();
        Ok(Handover { name: name.to_owned(), nodes, ledger_members, unaware })
    }

    /// Writes all that are known by now into the directory, where `provision` goes by them.
    pub(super) fn save_revocations(&self) -> Result<()> {
        self.credentials.revoked().keep_in(&self.cluster.directory.join(Role::Operator.as_str()));
        self.credentials.revoked().save().context("cannot write the revocations into operator/")?;
        Ok(())
    }

    /// Hands the store nodes every revocation that is known here, and says where too few took them.
    pub(super) async fn unaware_stores(&self, map: Option<&ShardMap>) -> Unaware {
        if self.credentials.revoked().list().iter().all(|it| it.name == Role::Billing.as_str()) {
            return Unaware::default();
        }
        self.unaware_among(&self.hand_over(self.stores(map)).await, map)
    }

    /// Those of the topology, and any other that still has a seat.
    fn stores(&self, map: Option<&ShardMap>) -> impl Iterator<Item = Endpoint> {
        let topology = &self.cluster.topology;
        let seated = map.into_iter().flat_map(|map| map.nodes().zip(map.loads()));
        let unlisted = seated.filter_map(|((_, node), seats)| {
            let (name, address) = (node.spec.name.clone(), node.spec.address.clone());
            (seats > 0 && topology.node(&name).is_err()).then_some(Peer { name, address })
        });
        let peers = topology.with_role(NodeRole::Store).map(Node::peer).chain(unlisted);
        peers.map(|peer| Endpoint { role: Role::Store, ..peer.into() })
    }

    /// The two ends of a link swap their revocations before any message.
    async fn hand_over(&self, nodes: impl Iterator<Item = Endpoint>) -> Vec<Handed> {
        let one = async |node: Endpoint| {
            let protocol =
                if node.role == Role::Store { wire::PROTOCOL } else { message::PROTOCOL };
            let link = connect(&self.credentials, &node, protocol).await;
            (node, link.ok().map(|link| link.enforcement))
        };
        join_all(nodes.map(one)).await
    }

    fn unaware_among(&self, handed: &[Handed], map: Option<&ShardMap>) -> Unaware {
        let name = |map: &ShardMap, id| map.node(id).expect("it has a seat").spec.name.clone();
        let shards: Vec<Vec<String>> = match map {
            Some(map) => map
                .all_shards()
                .map(|(_, it)| it.nodes().map(|id| name(map, id)).collect())
                .collect(),
            // Any nodes could share a shard.
            None => vec![self.stores(None).map(|it| it.name).collect()],
        };
        let refusing = handed.iter().filter(|(_, got)| *got >= Some(Enforcement::InMemory));
        let refusing: BTreeSet<_> = refusing.map(|(node, _)| &node.name).collect();
        let mut unaware = BTreeSet::new();
        for mut seats in shards {
            seats.retain(|name| !refusing.contains(name));
            if seats.len() >= majority(self.cluster.topology.store.replicas.into()) {
                unaware.extend(seats);
            }
        }
        // A revoked store node counts as a vote for its thief, and cannot be told.
        unaware.retain(|name| handed.iter().any(|(node, _)| node.name == *name));
        Unaware(unaware.into_iter().collect())
    }
}

impl Handover {
    fn names(&self, wanted: Option<Enforcement>) -> Vec<&str> {
        self.nodes.iter().filter(|(_, got)| *got == wanted).map(|(node, _)| &*node.name).collect()
    }

    /// Fails unless the nodes that may still accept the certificates are too few to decide anything.
    pub fn check(&self) -> Result<()> {
        let saved = self.names(Some(Enforcement::OnDisk));
        let keepers = self.ledger_members.iter().filter(|member| saved.contains(&&*member.name));
        ensure!(
            keepers.count() >= majority(self.ledger_members.len()),
            "no majority of the ledger has written this down, so a node that starts could still accept \
             {}: start the ledger nodes, and run this again",
            self.name
        );
        match self.unaware.problem(&self.name) {
            Some(problem) => bail!("{problem}. {}. Then run this again", Unaware::ADVICE),
            None => Ok(()),
        }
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
