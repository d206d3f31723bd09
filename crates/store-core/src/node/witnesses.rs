//! S28: gateways hold the marks that the ledger has yet to hear of.
//!
//! A spend runs on two replicas' votes, long before the ledger or a third replica knows of either. So
//! the gateway that counted them is the only one who can tell that both disks have gone back.

use std::collections::VecDeque;

use quietmeter_shardmap::DiskMark;

use super::membership::Identity;
use super::{Barrier, Node};
use crate::{Storage, Tick};

#[derive(Default)]
pub(super) struct Witnesses {
    /// How long gateways get to show their marks, until that time has begun.
    wait: Tick,
    until: Tick,
    /// Whether a vote has been written since the last mark.
    pub has_unmarked_vote: bool,
    unsynced: VecDeque<(Barrier, DiskMark)>,
    synced: Option<DiskMark>,
}

impl Witnesses {
    /// Gateways hear of a start when its process does, but cannot dial it until its address `is_listed`.
    pub fn begin_wait(&mut self, now: Tick, is_listed: bool) {
        if self.wait > 0 {
            self.until = if is_listed { now + std::mem::take(&mut self.wait) } else { Tick::MAX };
        }
    }

    /// When the wait ends, if it has not. Until then the disk may yet prove to be an earlier copy.
    pub fn awaited_until(&self, now: Tick) -> Option<Tick> {
        (now < self.until).then_some(self.until)
    }

    pub fn on_synced(&mut self, barrier: Barrier) {
        while let Some((_, mark)) = self.unsynced.pop_front_if(|(needs, _)| *needs <= barrier) {
            self.synced = Some(mark);
        }
    }
}

impl<S: Storage> Node<S> {
    /// For a new node: how long after its start every running gateway will have reached it.
    pub fn await_gateways(&mut self, wait: Tick) {
        self.witnesses.wait = wait;
    }

    /// What a gateway must have been sent before any reply that is among the [`outputs`](Self::outputs).
    pub fn synced_mark(&self) -> Option<DiskMark> {
        self.witnesses.synced
    }

    /// Takes the last mark that a gateway has had from any process of this node.
    pub fn on_shown_mark(&mut self, now: Tick, mark: DiskMark) {
        self.set_time(now);
        let is_of_earlier_process = match self.identity {
            Identity::Checking(own) | Identity::Started(own) => mark.incarnation < own.incarnation,
            _ => self.map.node(self.io.me).is_some_and(|it| mark.incarnation <= it.incarnation),
        };
        if !is_of_earlier_process || Some(mark) <= self.io.disk_mark().max(self.io.shown_mark()) {
            return;
        }
        // The gateway forgets it when it restarts.
        self.io.note_shown_mark(mark);
        if self.member().is_some() {
            self.judge_disk();
            self.follow_map();
        }
        self.settle_down();
    }

    /// If replies wait for writes that no earlier barrier covers: sync all writes so far, then pass
    /// the barrier to [`synced`](Self::synced). If a sync fails, drop the node and start a new one.
    pub fn wants_sync(&mut self) -> Option<Barrier> {
        // The mark comes last, so a disk that has it has all the votes that it is sent with.
        let is_due = self.witnesses.has_unmarked_vote && self.io.needs_sync();
        let mark = if is_due { self.mark_again() } else { None };
        self.witnesses.has_unmarked_vote &= mark.is_none();
        let barrier = self.io.wants_sync()?;
        self.witnesses.unsynced.extend(mark.map(|mark| (barrier, mark)));
        Some(barrier)
    }
}
