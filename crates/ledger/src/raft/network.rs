//! Raft's calls to the other ledger nodes.

use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{Backoff, RPCOption};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use quietmeter_ledger_client::Peer;

use super::{MemberId, Snapshot, Types, Vote};
use crate::disk::Applied;
use crate::limits::{COPY_CALL, PEER_CALL, RETRY, SNAPSHOT_CALL};
use crate::raft::peers::{PeerAnswer, PeerRequest, Peers};

/// Entries of more than this are timed like a page of a copy.
const SHORT_APPEND_BYTES: usize = 16 << 10;

pub struct Network(pub Arc<Peers>);

pub struct Connection {
    peers: Arc<Peers>,
    peer: Peer,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, _: MemberId, peer: &Peer) -> Connection {
        Connection { peers: self.0.clone(), peer: peer.clone() }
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
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // On a narrow link a large message would be given up, and sent again behind itself, for ever.
        let bytes =
            postcard::experimental::serialized_size(&request.entries).map_err(unreachable)?;
        let limit = if bytes > SHORT_APPEND_BYTES { COPY_CALL } else { PEER_CALL };
        Ok(match self.call(PeerRequest::Append(request), limit).await? {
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
