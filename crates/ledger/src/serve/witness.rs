//! Noticing that every disk has gone back to an earlier state, which no node can see in its peers.

use quietmeter_ledger_client::message::{Response, Success};
use quietmeter_protocol::SignedHead;
use quietmeter_transport::Identity;

use crate::node::Node;
use crate::peers::refused;
use crate::state::order;

/// Halts the node if this very history has signed `head`, and a majority does not have it. A restore
/// begins another history, so the heads that it was told to forget halt nothing.
pub async fn answer(node: &Node, caller: &Identity, history: Option<u64>, head: &[u8]) -> Response {
    let (replica, deployment) = (node.replica()?, &node.config.deployment);
    let signed = SignedHead::verify(head, &deployment.id(), &deployment.head_key);
    let head = *signed.map_err(refused)?.head();
    let mut applied = replica.applied();
    if !applied.state.has_passed(&head) && history == Some(applied.state.history) {
        {
            let mut shown = replica.shown.lock();
            *shown = shown.iter().copied().chain([head]).max_by_key(order);
        }
        // The caller may have its head from a node that is ahead of this one.
        applied = replica.current().await?;
        if !applied.state.has_passed(&head) {
            let _ = node.rolled_back.set(format!(
                "{} holds a head of root {} in epoch {}, which this ledger signed and no longer has, so \
                 its disks were put back to an earlier state. Restart no gateway, and restore the \
                 ledger as docs/restore.md says",
                caller.name, head.height, head.epoch
            ));
        }
    }
    let state = &applied.state;
    Ok(if state.has_passed(&head) { Success::History(state.history) } else { Success::Done })
}
