//! Calls from other ledger nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use openraft::raft::AppendError;

use crate::duties::calendar::date;
use crate::duties::witness;
use crate::node::Node;
use crate::raft::copy::{Part, serve_part};
use crate::raft::peers::{PeerAnswer, PeerCall, PeerRequest, PeerResponse, unavailable};
use crate::raft::rejoin::{Holdings, serve_entries};

pub async fn answer(node: Arc<Node>, (history, request): PeerCall) -> PeerResponse {
    let is_append = matches!(request, PeerRequest::Append(_));
    // A node left over from before a restore has higher terms, and would overwrite the new history.
    let replica = || match node.replica()? {
        replica if history == Some(replica.applied().state.history) => Ok(replica),
        _ => {
            tracing::debug!(at = node.config.listen, is_append, "refused another history's call");
            Err(unavailable("this node's ledger was founded or restored apart from the caller's"))
        }
    };
    let raft = || replica().map(|replica| &replica.raft);
    Ok(match request {
        PeerRequest::Holdings => {
            PeerAnswer::Holdings(node.disk.read(Holdings::read).await.map_err(unavailable)?)
        }
        PeerRequest::Entries { from, last } => {
            PeerAnswer::Entries(serve_entries(&node.disk, from, last).await?)
        }
        PeerRequest::Leaves(range) => {
            PeerAnswer::Leaves(serve_part(&node.disk, Part::Leaves(range)).await?)
        }
        PeerRequest::Payments(range) => {
            PeerAnswer::Leaves(serve_part(&node.disk, Part::Payments(range)).await?)
        }
        PeerRequest::Stubs(range) => {
            PeerAnswer::Leaves(serve_part(&node.disk, Part::Stubs(range)).await?)
        }
        PeerRequest::Steps(range) => {
            PeerAnswer::Leaves(serve_part(&node.disk, Part::Steps(range)).await?)
        }
        PeerRequest::Append(request) if replica()?.doubts.shuns(request.vote.leader_id.term) => {
            return Err(unavailable("this node wants another leader"));
        }
        PeerRequest::Append(request) => {
            match raft()?.append_entries(request).await.map_err(unavailable)? {
                Ok(last) => PeerAnswer::Appended(last),
                Err(AppendError::HigherVote(vote)) => PeerAnswer::HigherVote(vote),
                Err(AppendError::Conflict { log_id, hint }) => {
                    let hint = hint.map(|hint| hint.log_ids);
                    match node.vouched.load(Ordering::SeqCst) {
                        true => PeerAnswer::VouchedConflict { log_id, hint },
                        false => PeerAnswer::Conflict { log_id, hint },
                    }
                }
            }
        }
        PeerRequest::Vote(request) => {
            PeerAnswer::Vote(raft()?.vote(request).await.map_err(unavailable)?)
        }
        PeerRequest::PreVote(request) => {
            PeerAnswer::Vote(raft()?.pre_vote(request).await.map_err(unavailable)?)
        }
        PeerRequest::Snapshot { vote, applied, from } => {
            let raft = raft()?;
            node.copy_leaves(&from, &applied).await?;
            let installed = raft.install_full_snapshot(vote, applied.into_snapshot()).await;
            PeerAnswer::Installed(installed.map_err(unavailable)?)
        }
        PeerRequest::Transfer(request) => PeerAnswer::Transferred(
            raft()?.handle_transfer_leader(request).await.map_err(unavailable)?,
        ),
        PeerRequest::Propose(change) => PeerAnswer::Outcome(replica()?.commit(change).await?),
        PeerRequest::ReadIndex => PeerAnswer::ReadIndex(replica()?.read_index().await?),
        PeerRequest::Clock => PeerAnswer::Clock(replica()?.clock.lock().read(Instant::now())),
        PeerRequest::Date => PeerAnswer::Clock(date().as_millis() as u64),
        PeerRequest::SealingKeys(request) => {
            PeerAnswer::SealingKeys(replica().map(|_| node.keys.answer(&request))?)
        }
        PeerRequest::Mark(index) => {
            // The leader may be out of the witnesses' reach, and confirms nothing without this answer.
            replica()?.account_for_shown().await?;
            PeerAnswer::Mark(replica()?.mark(index).await)
        }
        PeerRequest::Suspect(term) => PeerAnswer::Seconded(replica()?.second(term).await),
        PeerRequest::Witness(name, shown) => {
            witness::pass_on(&node, &name, &shown).await.map(|()| PeerAnswer::Noted)?
        }
        PeerRequest::Witnessed if replica()?.keepers.are_awaited() => {
            return Err(unavailable("this node waits for the keepers too"));
        }
        PeerRequest::Witnessed => {
            replica()?.account_for_shown().await.map(|()| PeerAnswer::Noted)?
        }
        PeerRequest::Heard => PeerAnswer::Heard(node.heard.list()),
    })
}
