//! Records the new certificates of revoked names. Otherwise only the copy of the operator's directory that issued
//! one would know of it, and the others would take its node for revoked whenever that is silent.

use std::sync::Arc;

use quietmeter_ledger_core::state::Change;
use quietmeter_transport::Link;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::limits::PEER_POLL;
use crate::node::Node;

/// It keeps trying until what it returns is dropped.
pub fn note(node: &Arc<Node>, link: &Link) -> Option<JoinSet<()>> {
    let (node, name, issued) = (node.clone(), link.peer.name.clone(), link.issued);
    let was_revoked = node.config.credentials.revoked().list().iter().any(|it| it.name == name);
    let record = async move {
        let (replica, change) = (node.replica.wait().await, Change::Reissued(name.clone(), issued));
        while replica.applied().state.added.reissued.get(&name) < Some(&issued) {
            if replica.applied().state.format >= change.format() && !replica.keepers.are_awaited() {
                let _ = replica.forward(change.clone()).await;
            }
            sleep(PEER_POLL).await;
        }
    };
    was_revoked.then(|| JoinSet::from_iter([record]))
}
