//! What ledger nodes ask of each other. Variants are only ever added, at the end.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use quietmeter_ledger_client::Peer;
use quietmeter_ledger_client::message::{Failure, Format, OLDEST_SPOKEN, PROTOCOL};
use quietmeter_ledger_core::state::{Change, Outcome};
use quietmeter_seal::{RingRequest, WrappedRing};
use quietmeter_transport::{Client, Credentials};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Config;
use crate::disk::Applied;
use crate::duties::agree::Mark;
use crate::duties::pace::Pace;
use crate::raft::rejoin::Holdings;
use crate::raft::{Entry, LogId, Types, Vote, format_of};

#[derive(Clone, Serialize, Deserialize)]
pub enum PeerRequest {
    // Answered from the disk, also by a node that is itself rejoining.
    Holdings,
    /// Entries from this index on, if the log still leads from there to `last`.
    Entries {
        from: u64,
        last: LogId,
    },
    Leaves(Range<u64>),
    // Raft's own.
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Snapshot {
        vote: Vote,
        applied: Arc<Applied>,
        from: Peer,
    },
    Transfer(TransferLeaderRequest<Types>),
    // Of the leader.
    Propose(Change),
    /// The index up to which a node must have applied the log to be current.
    ReadIndex,
    // Of any member.
    Clock,
    Heard,
    /// As `Leaves`, for the payments that those deposits named. It is answered with `Leaves` too.
    Payments(Range<u64>),
    SealingKeys(RingRequest),
    /// The hash of a node's state after this entry.
    Mark(u64),
    /// As `Payments`, for redemptions.
    Stubs(Range<u64>),
    /// Whether the leader of this term is failing. A node that says so ignores it for a while.
    Suspect(u64),
    /// A witness's name, and the signed milestone for which the sender halts.
    Witness(String, Bytes),
    /// Succeeds if the node has heard enough store nodes, and the ledger has all that it was shown.
    Witnessed,
    /// As `Payments`, for the steps of the trail.
    Steps(Range<u64>),
    /// The date by the node's own clock. It is answered with `Clock`, in milliseconds since 1970.
    Date,
}

impl PeerRequest {
    /// The first format in which this can be read.
    pub fn format(&self) -> Format {
        match self {
            Self::Append(request) => {
                request.entries.iter().map(format_of).max().unwrap_or(OLDEST_SPOKEN)
            }
            Self::Snapshot { applied, .. } => applied.state.format,
            Self::Propose(change) => change.format(),
            _ => OLDEST_SPOKEN,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum PeerAnswer {
    Holdings(Option<Box<Holdings>>),
    Entries(Vec<Entry>),
    Leaves(Bytes),
    Appended(Option<LogId>),
    Conflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    Installed(SnapshotResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
    Outcome(Outcome),
    ReadIndex(u64),
    Clock(u64),
    /// Store nodes by name, and how long ago each last called.
    Heard(Vec<(String, Duration)>),
    /// Other keys than the asker's, and how long ago they turned.
    SealingKeys(Option<(WrappedRing, Duration)>),
    Mark(Option<Mark>),
    Seconded(bool),
    Noted,
    /// As `Conflict`, from a node that the operator has vouched for.
    VouchedConflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
}

/// A request, with the history in which its sender votes, if it does.
pub type PeerCall = (Option<u64>, PeerRequest);
pub type PeerResponse = Result<PeerAnswer, Failure>;

pub struct Peers {
    credentials: Credentials,
    me: Peer,
    pub pace: Pace,
    configured: Vec<Peer>,
    moved: watch::Receiver<Vec<Peer>>,
    /// Set when this node has rejoined.
    pub history: OnceLock<u64>,
    clients: Mutex<HashMap<Peer, Client<PeerCall, PeerResponse>>>,
}

impl Peers {
    pub fn new(config: &Config, me: Peer, pace: Pace) -> Self {
        Self {
            credentials: config.credentials.clone(),
            me,
            pace,
            configured: config.peers.clone(),
            moved: config.moved.clone(),
            history: OnceLock::new(),
            clients: Mutex::default(),
        }
    }

    pub fn me(&self) -> &Peer {
        &self.me
    }

    /// Asks one node, and stretches `limit` to the pace. A request that its build cannot read is not sent.
    pub async fn call(&self, peer: &Peer, request: PeerRequest, limit: Duration) -> PeerResponse {
        self.call_since(request.format(), peer, request, limit).await
    }

    /// Fails if the build of `peer` does not read `format`.
    pub async fn call_since(
        &self,
        format: Format,
        peer: &Peer,
        request: PeerRequest,
        limit: Duration,
    ) -> PeerResponse {
        // An address in this node's settings overrides the one that the member joined with.
        let listed = |list: &[Peer]| list.iter().find(|known| known.name == peer.name).cloned();
        let moved = listed(&self.moved.borrow());
        let peer = moved.or_else(|| listed(&self.configured)).unwrap_or_else(|| peer.clone());
        let connect = || Client::new(self.credentials.clone(), peer.clone().into(), PROTOCOL);
        let client = self.clients.lock().entry(peer.clone()).or_insert_with(connect).clone();
        let (call, limit) = ((self.history.get().copied(), request), self.pace.allow(limit));
        let response = client.call_since(format, &call, limit).await.map_err(unavailable)?;
        response.ok_or_else(|| unavailable(format!("{} runs an older release", peer.name)))?
    }

    /// Asks all of `peers` but this node at once, and yields the answers as they come.
    pub fn poll<'a>(
        &'a self,
        peers: Vec<Peer>,
        request: &'a PeerRequest,
        limit: Duration,
    ) -> impl Stream<Item = (Peer, PeerAnswer)> + Unpin + 'a {
        let others = peers.into_iter().filter(|peer| peer.name != self.me.name);
        let calls = others.map(|peer| async move {
            let answer = self.call(&peer, request.clone(), limit).await.ok()?;
            Some((peer, answer))
        });
        calls.collect::<FuturesUnordered<_>>().filter_map(std::future::ready)
    }
}

pub fn unavailable(cause: impl ToString) -> Failure {
    Failure::Unavailable(cause.to_string())
}

pub fn refused(cause: impl ToString) -> Failure {
    Failure::Refused(cause.to_string())
}

pub fn mismatch() -> Failure {
    unavailable("another ledger node's answer does not fit the question")
}
