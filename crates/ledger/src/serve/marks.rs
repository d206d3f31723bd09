//! Keeps each store node's latest disk mark, and tells it to the node when it starts (S18).

use std::collections::BTreeMap;

use parking_lot::Mutex;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::state::{Change, Outcome};
use quietmeter_shardmap::{DiskMark, MarkReport, NodeId};
use quietmeter_transport::Identity;
use tokio::time::{Instant, sleep_until, timeout};

use crate::node::Node;
use crate::raft::peers::{refused, unavailable};
use crate::raft::replica::Replica;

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
    if report.mark() <= latest {
        return Ok(latest);
    }
    replica.propose(change).await?;
    Ok(report.mark())
}

/// Keeps the marks from crowding the log, where each entry costs a sync.
#[derive(Default)]
pub struct MarkQueue {
    waiting: Mutex<BTreeMap<NodeId, MarkReport>>,
    /// Held by whoever writes. It says when the next write may begin.
    turn: tokio::sync::Mutex<Option<Instant>>,
}

impl Replica {
    /// On the leader. All marks that wait share one entry, and the log is then left to others for
    /// about as long as that entry took.
    pub async fn write_marks(&self, reports: Vec<MarkReport>) -> Result<Outcome, Failure> {
        let by_node = || reports.iter().map(|report| (report.member.node, *report));
        self.marks.waiting.lock().extend(by_node());
        let turn = timeout(self.paced(self.write_limit()), self.marks.turn.lock()).await;
        let mut next = turn.map_err(|_| unavailable("too many writes are waiting"))?;
        let state = &self.applied().state;
        if reports.iter().all(|it| it.mark() <= state.added.marks.of(&state.map, it.member.node)) {
            return Ok(Outcome::Done);
        }
        sleep_until(next.unwrap_or_else(Instant::now)).await;
        let mut all = std::mem::take(&mut *self.marks.waiting.lock());
        // A writer that failed may have taken these.
        all.extend(by_node());
        let began = Instant::now();
        let outcome = self.write(Change::DiskMarks(all.into_values().collect())).await?;
        // The syncs of one write, and no stall that it met on the way.
        *next = Some(Instant::now() + began.elapsed().min(2 * self.disk.sync_time()));
        Ok(outcome)
    }
}
