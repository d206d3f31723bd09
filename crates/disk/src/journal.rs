//! The state together with its log: every change goes to both, and files go only once that is durable.

use std::collections::{BTreeSet, VecDeque};

use crate::Seq;
use crate::files::FileName;
use crate::limits::MAX_UNCOMMITTED_BYTES;
use crate::state::{Change, Garbage, State};
use crate::syncer::Syncer;

pub(crate) struct Journal {
    state: State,
    pub syncer: Syncer,
    log: FileName,
    /// Not counting the snapshot.
    log_bytes: u64,
    uncommitted: Vec<u8>,
    committed: Seq,
    garbage: Garbage,
    doomed: VecDeque<(Seq, Garbage)>,
}

impl Journal {
    pub fn new(state: State, syncer: Syncer, log: FileName) -> Self {
        let (uncommitted, garbage, doomed) = Default::default();
        Self { state, syncer, log, log_bytes: 0, uncommitted, committed: 0, garbage, doomed }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn log_bytes(&self) -> u64 {
        self.log_bytes
    }

    pub fn record(&mut self, change: Change) {
        postcard::to_io(&change, &mut self.uncommitted).expect("a vector takes any write");
        self.state.apply(change, &mut self.garbage);
        if self.uncommitted.len() > MAX_UNCOMMITTED_BYTES {
            self.commit();
        }
    }

    /// Deletes `file`, unless it is a table in use, once all that was recorded so far is durable.
    pub fn release(&mut self, file: FileName) {
        self.garbage.files.push(file);
    }

    pub fn commit(&mut self) -> Seq {
        self.commit_by(Syncer::append)
    }

    pub fn commit_by(&mut self, append: fn(&Syncer, &[u8], Seq)) -> Seq {
        if !self.uncommitted.is_empty() {
            self.committed += 1;
            self.log_bytes += self.uncommitted.len() as u64;
            append(&self.syncer, &self.uncommitted, self.committed);
            self.uncommitted.clear();
        }
        if !self.garbage.files.is_empty() || !self.garbage.memory.is_empty() {
            let mut garbage = std::mem::take(&mut self.garbage);
            let mut kept: BTreeSet<_> =
                self.state.sections().map(|section| section.label.file).collect();
            garbage.files.retain(|&file| kept.insert(file));
            self.doomed.push_back((self.committed, garbage));
        }
        self.committed
    }

    /// Freezes the fresh settlements and starts `next`. Returns the log that holds the frozen ones.
    pub fn rotate(&mut self, next: FileName) -> FileName {
        self.record(Change::Freeze);
        self.commit();
        self.committed += 1;
        self.syncer.rotate(next.number, self.state.snapshot(), self.committed);
        self.log_bytes = 0;
        std::mem::replace(&mut self.log, next)
    }

    pub fn take_garbage(&mut self, durable: Seq) -> Option<Garbage> {
        self.doomed.pop_front_if(|(seq, _)| *seq <= durable).map(|(_, garbage)| garbage)
    }

    pub fn has_garbage(&self) -> bool {
        !self.doomed.is_empty()
    }
}
