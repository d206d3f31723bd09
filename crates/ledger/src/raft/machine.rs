//! Raft's state machine: applies entries to the disk, and shows the result to the rest of the node.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::SnapshotMetaOf;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use quietmeter_ledger_core::state::Outcome;
use tokio::sync::watch;

use super::intake::{Effort, size};
use super::{Entry, LogId, Snapshot, StoredMembership, Types};
use crate::disk::{Applied, Disk, Writing};
use crate::duties::agree::{Agreement, Mark};
use crate::limits::ENTRIES_PER_APPLY;

pub struct Machine {
    disk: Disk,
    applied: watch::Sender<Arc<Applied>>,
    agreement: Arc<Agreement>,
    snapshot: Option<Arc<Applied>>,
    pub effort: Arc<Effort>,
}

impl Machine {
    /// `applied` holds what the disk does.
    pub fn new(
        disk: Disk,
        applied: watch::Sender<Arc<Applied>>,
        agreement: Arc<Agreement>,
    ) -> Self {
        agreement.note(Mark::of(&applied.borrow()));
        Self { disk, applied, agreement, snapshot: None, effort: Arc::default() }
    }

    fn current(&self) -> Arc<Applied> {
        self.applied.borrow().clone()
    }
}

/// Returns what each entry came to, and the state's mark after it.
pub fn apply(
    disk: &Writing,
    applied: &mut Applied,
    entries: Vec<Entry>,
) -> io::Result<Vec<(Outcome, Mark)>> {
    let mut tree = disk.tree()?;
    let mut outcomes = Vec::new();
    for Entry { log_id, payload } in entries {
        applied.last = Some(log_id);
        let step = applied.state.added.whole_trail.last;
        let outcome = match payload {
            EntryPayload::Blank => Outcome::Done,
            EntryPayload::Normal(change) => applied.state.apply(&change, &mut tree, disk)?,
            EntryPayload::Membership(members) => {
                applied.membership = StoredMembership::new(Some(log_id), members);
                Outcome::Done
            }
        };
        disk.note_step(step, applied.state.added.whole_trail.last)?;
        outcomes.push((outcome, Mark::of(applied)));
    }
    tree.finish()?;
    disk.put(applied)?;
    Ok(outcomes)
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Arc<Applied>;
    type SnapshotBuilder = Arc<Applied>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = self.current();
        Ok((applied.last, applied.membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(ENTRIES_PER_APPLY);
        while let Some(batch) = batches.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) =
                batch.into_iter().collect::<io::Result<_>>()?;
            let mut applied = Applied::clone(&self.current());
            let deposits = entries.iter().map(|entry: &Entry| match &entry.payload {
                EntryPayload::Normal(change) => size(change),
                _ => 0,
            });
            let deposits = deposits.sum();
            // The log holds these entries, and a restarted node answers nobody until it has applied
            // all that is committed. So this needs no sync of its own.
            let write = move |disk: &Writing| Ok((apply(disk, &mut applied, entries)?, applied));
            let (outcomes, applied) =
                self.effort.on(deposits, self.disk.write_unsynced(write)).await?;
            outcomes.iter().for_each(|(_, mark)| self.agreement.note(*mark));
            self.applied.send_replace(Arc::new(applied));
            for (responder, (outcome, _)) in responders.into_iter().zip(outcomes) {
                if let Some(responder) = responder {
                    responder.send(outcome);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Arc<Applied> {
        self.snapshot.insert(self.current()).clone()
    }

    /// The deposits that it covers are on the disk already: see [`crate::raft::copy`].
    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        snapshot: Arc<Applied>,
    ) -> io::Result<()> {
        let stored = snapshot.clone();
        self.disk.write(move |disk| disk.put(&*stored)).await?;
        self.agreement.note(Mark::of(&snapshot));
        self.applied.send_replace(self.snapshot.insert(snapshot).clone());
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshot.clone().map(Applied::into_snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for Arc<Applied> {
    type SnapshotData = Self;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(self.clone().into_snapshot())
    }
}
