//! Keeps the store nodes' disk marks (S18) from crowding the log, where each entry costs a sync.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use quietmeter_ledger_client::message::Failure;
use quietmeter_shardmap::{MarkReport, NodeId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::peers::unavailable;
use crate::replica::Replica;
use crate::state::{Change, Outcome};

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
