//! Raft's calls to the other ledger nodes.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{Backoff, RPCOption};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use quietmeter_ledger_client::Peer;

use super::{MemberId, Raft, Snapshot, Types, Vote, member_id};
use crate::disk::Applied;
use crate::limits::{COPY_CALL, PEER_CALL, RETRY, SNAPSHOT_CALL};
use crate::raft::peers::{PeerAnswer, PeerRequest, Peers};

/// Entries of more than this are timed like a page of a copy.
const SHORT_APPEND_BYTES: usize = 16 << 10;

pub struct Network {
    pub peers: Arc<Peers>,
    pub raft: Arc<OnceLock<Raft>>,
}

pub struct Connection {
    peers: Arc<Peers>,
    raft: Arc<OnceLock<Raft>>,
    peer: Peer,
    /// Set if this carries the heartbeats.
    pulse: Option<Pulse>,
}

/// Times heartbeats. Raft sends none while one is unanswered, so one that is stuck must be given up before
/// the follower calls an election. Raft's own limit is shorter than a trip between continents, so this one
/// follows what they have lately taken.
#[derive(Default)]
struct Pulse(Duration);

impl Pulse {
    fn limit(&self, rafts: Duration) -> Duration {
        PEER_CALL.min(rafts + 2 * self.0)
    }

    /// One that was given up counts double, so the limit soon suffices.
    fn took(&mut self, time: Duration, is_answered: bool) {
        self.0 = PEER_CALL.min(if is_answered { time } else { 2 * time }).max(self.0 * 15 / 16);
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, _: MemberId, peer: &Peer) -> Connection {
        Connection {
            peers: self.peers.clone(),
            raft: self.raft.clone(),
            peer: peer.clone(),
            pulse: None,
        }
    }

    async fn new_heartbeat_client(&mut self, id: MemberId, peer: &Peer) -> Connection {
        Connection { pulse: Some(Pulse::default()), ..self.new_client(id, peer).await }
    }
}

fn unreachable(cause: impl ToString) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(cause))
}

fn mismatch<E: From<Unreachable<Types>>>() -> E {
    unreachable("the answer does not fit the question").into()
}

impl Connection {
    async fn call(
        &self,
        request: PeerRequest,
        limit: Duration,
    ) -> Result<PeerAnswer, Unreachable<Types>> {
        self.peers.call(&self.peer, request, limit).await.map_err(unreachable)
    }

    async fn ballot(&self, request: PeerRequest) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request, PEER_CALL).await? {
            PeerAnswer::Vote(response) => Ok(response),
            _ => Err(mismatch()),
        }
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = Arc<Applied>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // On a narrow link a large message would be given up, and sent again behind itself, for ever.
        let bytes =
            postcard::experimental::serialized_size(&request.entries).map_err(unreachable)?;
        let limit = if bytes > SHORT_APPEND_BYTES { COPY_CALL } else { PEER_CALL };
        let limit = self.pulse.as_ref().map_or(limit, |pulse| pulse.limit(option.soft_ttl()));
        let sent = Instant::now();
        let mut answer = self.call(PeerRequest::Append(request), limit).await;
        self.pulse.iter_mut().for_each(|pulse| pulse.took(sent.elapsed(), answer.is_ok()));
        // A rejoined log is never shorter than the leader knew it, unless the operator has vouched wrongly.
        if let Ok(PeerAnswer::VouchedConflict { log_id, hint }) = answer {
            if let Some(raft) = self.raft.get() {
                let _ = raft.trigger().allow_next_revert(&member_id(&self.peer.name), true).await;
            }
            answer = Ok(PeerAnswer::Conflict { log_id, hint });
        }
        Ok(match answer? {
            PeerAnswer::Appended(last) => Ok(last),
            PeerAnswer::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
            PeerAnswer::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            _ => return Err(mismatch()),
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ballot(PeerRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ballot(PeerRequest::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let (applied, from) = (snapshot.snapshot, self.peers.me().clone());
        tokio::select! {
            answer = self.call(PeerRequest::Snapshot { vote, applied, from }, SNAPSHOT_CALL) => {
                match answer? {
                    PeerAnswer::Installed(response) => Ok(response),
                    _ => Err(mismatch()),
                }
            }
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(PeerRequest::Transfer(request), PEER_CALL).await? {
            PeerAnswer::Transferred(response) => Ok(response),
            _ => Err(mismatch()),
        }
    }

    /// The transport backs off already, and a node that has rejoined should hear from the leader soon.
    fn backoff(&self) -> Option<Backoff> {
        Some(Backoff::new(std::iter::repeat(2 * RETRY)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{ELECTION_MS, HEARTBEAT_MS};

    #[test]
    fn a_heartbeat_is_given_up_before_an_election_unless_the_follower_is_that_far() {
        let (mut pulse, ms) = (Pulse::default(), Duration::from_millis);
        let rafts = RPCOption::new(ms(HEARTBEAT_MS)).soft_ttl();
        for (trip, most_lost) in [(ms(1400), 2), (ms(200), 0)] {
            let lost = (0..50).filter(|_| {
                let limit = pulse.limit(rafts);
                pulse.took(trip.min(limit), trip <= limit);
                limit < trip
            });
            assert!(lost.count() <= most_lost);
        }
        assert!(pulse.limit(rafts) < ms(ELECTION_MS.start));
    }
}
