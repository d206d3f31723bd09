//! The state together with its log: every change goes to both, and files go only once that is durable.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use quietmeter_protocol::Epoch;

use crate::files::FileName;
use crate::limits::MAX_UNCOMMITTED_BYTES;
use crate::past::Catalogue;
use crate::state::{Change, Garbage, State};
use crate::syncer::Syncer;
use crate::{Fatal, Seq};

pub(crate) struct Journal {
    state: State,
    pub syncer: Syncer,
    log: FileName,
    /// The one that the log names, if a newer one has been written since.
    old_catalogue: Option<FileName>,
    /// Not counting the snapshot.
    log_bytes: u64,
    /// When the log first held something that the next one need not.
    changed_at: Option<Instant>,
    /// [`State::unbatched`], kept up to date without walking the epochs.
    unbatched: BTreeMap<Epoch, u64>,
    /// Likewise [`State::unsealed`].
    unsealed: u64,
    uncommitted: Vec<u8>,
    committed: Seq,
    garbage: Garbage,
    doomed: VecDeque<(Seq, Garbage)>,
}

impl Journal {
    pub fn new(state: State, syncer: Syncer, log: FileName) -> Self {
        let (log_bytes, changed_at, uncommitted, committed, garbage, doomed) = Default::default();
        let (unbatched, unsealed) = (state.unbatched(), state.unsealed());
        Self {
            state,
            syncer,
            log,
            old_catalogue: None,
            log_bytes,
            changed_at,
            unbatched,
            unsealed,
            uncommitted,
            committed,
            garbage,
            doomed,
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn log_bytes(&self) -> u64 {
        self.log_bytes
    }

    pub fn changed_at(&self) -> Option<Instant> {
        self.changed_at
    }

    pub fn unbatched(&self) -> &BTreeMap<Epoch, u64> {
        &self.unbatched
    }

    pub fn unsealed(&self) -> u64 {
        self.unsealed
    }

    pub fn record(&mut self, change: Change) {
        // A flush counts, since beside the snapshot it tells how many records the last log had.
        if !matches!(&change, Change::Flushed(sections) if sections.is_empty()) {
            self.changed_at.get_or_insert_with(Instant::now);
        }
        if let Change::Settle(_, settlement) = &change {
            *self.unbatched.entry(settlement.epoch).or_default() += settlement.weight();
        }
        let recounts = matches!(change, Change::Flushed(_) | Change::Sealed { .. });
        postcard::to_io(&change, &mut self.uncommitted).expect("a vector takes any write");
        self.state.apply(change, &mut self.garbage);
        if recounts {
            (self.unbatched, self.unsealed) = (self.state.unbatched(), self.state.unsealed());
        }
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

    /// Has the next log name `catalogue`. Call it at most once for each log.
    pub fn take_catalogue(&mut self, catalogue: Catalogue) {
        assert!(self.old_catalogue.is_none(), "a catalogue is written only when a log begins");
        self.old_catalogue = std::mem::replace(&mut self.state.catalogue, catalogue).name;
    }

    /// Freezes the fresh settlements and starts `next`. Returns the log that holds the frozen ones, and
    /// any catalogue that only this names.
    pub fn rotate(&mut self, next: FileName) -> Vec<FileName> {
        self.record(Change::Freeze);
        self.commit();
        self.committed += 1;
        self.syncer.rotate(next, self.state.snapshot(), self.committed);
        (self.log_bytes, self.changed_at) = (0, None);
        [std::mem::replace(&mut self.log, next)]
            .into_iter()
            .chain(self.old_catalogue.take())
            .collect()
    }

    /// Waits until all is durable, and gives up the state. Nothing more is written.
    pub fn close(&mut self) -> Result<State, Fatal> {
        self.commit();
        self.syncer.close();
        self.syncer.durable().map(|_| std::mem::take(&mut self.state))
    }

    pub fn take_garbage(&mut self, durable: Seq) -> Option<Garbage> {
        self.doomed.pop_front_if(|(seq, _)| *seq <= durable).map(|(_, garbage)| garbage)
    }

    pub fn has_garbage(&self) -> bool {
        !self.doomed.is_empty()
    }
}
