//! Epochs on command, for tests.

use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::state::Change;
use quietmeter_protocol::Epoch;

use crate::node::Node;
use crate::raft::peers::{refused, unavailable};

/// Returns once `epoch` has begun and is shown. It may be the next epoch or any earlier one.
pub async fn step(node: &Node, epoch: Epoch) -> Result<(), Failure> {
    let replica = node.replica()?;
    let before = &replica.current().await?.state;
    if !before.is_for_testing() {
        return Err(refused("only epochs of under a minute, which are for tests, can be stepped"));
    } else if epoch > before.head().epoch + 1 {
        return Err(refused(format!("epoch {epoch} is not the next")));
    } else if replica.stands_still() {
        return Err(unavailable(replica.wait()));
    }
    replica.propose(Change::Step(epoch)).await?;
    let after = &replica.current().await?.state;
    if after.head().epoch < epoch {
        return Err(unavailable("the epoch before is not yet kept"));
    }
    replica.until_shown(after.added.keeping.facts).await
}
