//! Keeps each store node's latest disk mark, and tells it to the node when it starts (S18).

use quietmeter_ledger_client::message::Failure;
use quietmeter_shardmap::{DiskMark, MarkReport};
use quietmeter_transport::Identity;

use crate::node::Node;
use crate::peers::refused;
use crate::state::Change;

pub async fn answer(
    node: &Node,
    caller: &Identity,
    report: MarkReport,
) -> Result<Option<DiskMark>, Failure> {
    let replica = node.replica()?;
    let state = &replica.current().await?.state;
    if state.map.node_named(&caller.name) != Some(report.member.node) {
        return Err(refused(format!("{} may speak only for itself", caller.name)));
    }
    let (latest, change) =
        (state.added.marks.of(&state.map, report.member.node), Change::DiskMarks(vec![report]));
    // The node repeats its report until the last ledger node has been upgraded.
    if report.mark() <= latest || state.format < change.format() {
        return Ok(latest);
    }
    replica.propose(change).await?;
    Ok(report.mark())
}
