//! What joins openraft to this ledger's disk and network.

pub mod copy;
pub mod copy_stubs;
pub mod intake;
mod log;
mod machine;
mod members;
mod network;
pub mod peers;
pub mod rejoin;
pub mod replica;
#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::type_config::alias;
use openraft::{EntryPayload, SnapshotPolicy};
use quietmeter_ledger_client::Peer;
use quietmeter_ledger_core::state::{Change, Outcome, State};
use quietmeter_ledger_core::{FIRST_FORMAT, Format};

pub use self::machine::Machine;
#[cfg(test)]
pub use self::machine::apply;
use crate::disk::{Applied, Disk};
use crate::limits::{
    ELECTION_MS, ENTRIES_PER_MESSAGE, ENTRIES_PER_SNAPSHOT, HEARTBEAT_MS, SNAPSHOT_CALL,
};
use crate::raft::peers::Peers;

openraft::declare_raft_types!(pub Types: D = Change, R = Outcome, Node = Peer);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LeaderId = alias::LeaderIdOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = openraft::Membership<MemberId, Peer>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Arc<Applied>>;

/// Raft's name for a ledger node.
pub type MemberId = u64;

pub fn member_id(name: &str) -> MemberId {
    let hash = blake3::hash(name.as_bytes());
    u64::from_le_bytes(std::array::from_fn(|i| hash.as_bytes()[i]))
}

/// The first format in which `entry` can be read.
pub fn format_of(entry: &Entry) -> Format {
    match &entry.payload {
        EntryPayload::Normal(change) => change.format(),
        EntryPayload::Blank | EntryPayload::Membership(_) => FIRST_FORMAT,
    }
}

impl Applied {
    /// A history's first entry, which precedes every election.
    pub fn first(state: State, peers: &[Peer]) -> Self {
        let last = Some(LogId::new(LeaderId { term: 0, node_id: 0 }, 0));
        let nodes = peers.iter().map(|peer| (member_id(&peer.name), peer.clone()));
        let membership = Membership::from(nodes.collect::<std::collections::BTreeMap<_, _>>());
        Self { last, membership: StoredMembership::new(last, membership), state }
    }

    pub fn into_snapshot(self: Arc<Self>) -> Snapshot {
        let last_membership = self.membership.clone();
        let meta = openraft::SnapshotMeta { last_log_id: self.last, last_membership };
        Snapshot { meta, snapshot: self }
    }
}

/// Starts voting. Raft takes the disk at its word, so the node must have rejoined.
pub async fn start(
    id: MemberId,
    disk: &Disk,
    peers: &Arc<Peers>,
    machine: Machine,
) -> anyhow::Result<Raft> {
    let paced = |millis| peers.pace.allow(Duration::from_millis(millis)).as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: paced(ELECTION_MS.start),
        election_timeout_max: paced(ELECTION_MS.end),
        install_snapshot_timeout: SNAPSHOT_CALL.as_millis() as u64,
        max_payload_entries: ENTRIES_PER_MESSAGE,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_PER_SNAPSHOT),
        max_in_snapshot_log_to_keep: ENTRIES_PER_SNAPSHOT,
        enable_pre_vote: Some(true),
        ..Default::default()
    };
    let own = Arc::new(OnceLock::new());
    let network = network::Network { peers: peers.clone(), raft: own.clone() };
    let raft = Raft::new(id, config.validate()?.into(), network, disk.clone(), machine).await?;
    Ok(own.get_or_init(|| raft).clone())
}
