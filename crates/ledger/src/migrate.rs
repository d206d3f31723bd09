//! Lets the ledger's nodes be upgraded one at a time.
//!
//! The replicated state has a [`Format`]. The leader raises it, by an entry of the log, once every
//! member and every store node in touch runs a build that reads the new one, and the keepers have the deposits.
//! Until then it commits no entry of a newer format, and
//! the state is encoded as the oldest member expects. Afterwards no older build is made a member.
//!
//! To add something, append a variant to [`Change`] or to a request and give it its `format`. Keep
//! its state in `Added`. Never change what an entry of an older format does: nodes of two builds
//! would then come to different states.

use futures_util::future::join_all;
use quietmeter_ledger_client::Peer;
use quietmeter_ledger_client::message::{FORMAT, Failure, Format, OLDEST_SPOKEN};
use quietmeter_ledger_core::state::{Change, State};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::disk::Applied;
use crate::limits::PEER_POLL;
use crate::raft::peers::{PeerRequest, Peers, unavailable};
use crate::raft::replica::Replica;
use crate::raft::{LogId, StoredMembership};

/// The first format began with an `Option<LogId>`, which is encoded as the first two variants are.
/// Those are only read.
#[derive(Serialize, Deserialize)]
enum Encoded<M, S> {
    Unstarted(M, S),
    First(LogId, M, S),
    /// The last part is `Added` in JSON, which can gain fields without another variant here.
    Later(Format, Option<LogId>, M, S, String),
}

impl Serialize for Applied {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { last, membership, state } = self;
        let added = serde_json::to_string(&state.added).map_err(ser::Error::custom)?;
        Encoded::Later(state.format, *last, membership, state, added).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Applied {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(match Encoded::<StoredMembership, State>::deserialize(from)? {
            Encoded::Unstarted(membership, state) => Self { last: None, membership, state },
            Encoded::First(last, membership, state) => Self { last: Some(last), membership, state },
            Encoded::Later(format, ..) if format > FORMAT => {
                return Err(de::Error::custom("the ledger's format is newer than this build's"));
            }
            Encoded::Later(format, last, membership, mut state, added) => {
                state.format = format;
                state.added = serde_json::from_str(&added).map_err(de::Error::custom)?;
                Self { last, membership, state }
            }
        })
    }
}

/// Whether `peer` votes, with a build as new as this one.
pub async fn is_upgraded(peers: &Peers, peer: &Peer) -> Result<(), Failure> {
    match peer.name == peers.me().name {
        true => Ok(()),
        false => peers.call_since(FORMAT, peer, PeerRequest::Clock, PEER_POLL).await.map(drop),
    }
}

impl Replica {
    /// On the leader: raises the ledger's format to at least `needed`, or says which member prevents it.
    pub async fn upgrade(&self, needed: Format) -> Result<(), Failure> {
        // Or an older build could be made a member between the question and the entry.
        let _members_stay = self.changing_members.lock().await;
        let format = self.current().await?.state.format;
        if format < OLDEST_SPOKEN {
            self.write(Change::Upgrade(OLDEST_SPOKEN)).await?;
        }
        if format.max(OLDEST_SPOKEN) >= needed {
            return Ok(());
        }
        let members = self.members();
        let answers = join_all(members.iter().map(|peer| is_upgraded(&self.peers, peer))).await;
        for (peer, answer) in members.iter().zip(answers) {
            answer.map_err(|cause| {
                unavailable(format!(
                    "this needs every ledger node running the new release, and {} is not ({cause}): \
                     upgrade and start it, or drain it",
                    peer.name
                ))
            })?;
        }
        self.check_wait().await?;
        if !self.keepers.can_keep(&self.applied().state) {
            return Err(unavailable(
                "this needs the store nodes running the new release, and the keepers' copies of the \
                 deposits: upgrade and start each store node or drain it, and wait",
            ));
        }
        self.write(Change::Upgrade(FORMAT)).await?;
        tracing::info!(
            "every ledger node runs the new release: the ledger is now in format {FORMAT}"
        );
        Ok(())
    }
}

/// Upgrades the ledger as soon as its last member has been.
pub async fn upgrade_when_ready(replica: &Replica) {
    while replica.applied().state.format < FORMAT {
        if replica.raft.is_leader() {
            let _ = replica.upgrade(FORMAT).await;
        }
        tokio::time::sleep(PEER_POLL).await;
    }
}
