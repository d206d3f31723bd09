//! Incremental copying: one reader follows one source by the production cursors, while either is
//! rolled back or wiped, and the source learns settlements in any order, batches and seals them.

use quietmeter_protocol::{Element, Money};
use quietmeter_store_core::rules::{Cursors, Span};
use quietmeter_store_core::{Batches, Filed, Key, Kind, Settlement, Totals};
use stateright::{Model, Property};

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Copying {
    pub keys: u8,
    /// Rollbacks and wipes, of either side.
    pub setbacks: u8,
    /// Otherwise each settlement closes a batch of its own, and a restart loses nothing.
    pub batches: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct EpochRecords {
    arrivals: Vec<u8>,
    sealed: usize,
    /// Where each closed batch after the sealed file ends.
    ends: Vec<usize>,
    ordered_from: usize,
}

/// The source's summary, where the reader began, and how far it has come.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    source: EpochRecords,
    span: Span,
    after: Option<u8>,
    read: Totals,
}

/// The reader's keys are kept sorted, since nobody follows its order here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reader {
    records: EpochRecords,
    cursors: Cursors,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    source: EpochRecords,
    reader: Reader,
    round: Option<Round>,
    source_backup: Option<EpochRecords>,
    reader_backup: Option<Reader>,
    setbacks: u8,
    /// Whether the source's batches have ever been undone, and what has gone wrong.
    reordered: bool,
    missed: bool,
    wasted: bool,
    stored_inside: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    SourceLearns(u8),
    ReaderLearns(u8),
    SourceClosesBatch,
    SourceRestarts,
    ReaderRestarts,
    SourceSeals,
    ReaderSeals,
    SourceBacksUp,
    ReaderBacksUp,
    /// With no backup, these two wipe the disk.
    SourceRestores,
    ReaderRestores,
    Summary,
    Portion,
}

/// Each key is a digit of its own, so sums collide no more than those of real keys do.
fn add(totals: &mut Totals, key: u8) {
    let mut bytes = [0; Key::BYTES];
    bytes[usize::from(key)] = 1;
    let (state, refund, charge) = (Element::default(), Money::ZERO, Money::ZERO);
    totals.add(
        bytes.into(),
        &Settlement {
            salt: 0,
            state: state.into(),
            refund,
            charge,
            epoch: 1,
            kind: Kind::Call,
            posting: None,
        },
    );
}

fn totals(keys: &[u8]) -> Totals {
    let mut totals = Totals::default();
    keys.iter().for_each(|key| add(&mut totals, *key));
    totals
}

impl EpochRecords {
    fn filed(&self) -> Filed {
        Filed { all: totals(&self.arrivals), sealed: totals(&self.arrivals[..self.sealed]) }
    }

    fn batch_of(&self, at: usize) -> usize {
        self.ends.iter().chain([&self.sealed]).copied().filter(|end| *end <= at).max().unwrap_or(0)
    }

    fn closed(&self) -> usize {
        self.batch_of(self.arrivals.len())
    }

    fn batches(&self) -> Batches {
        let closed = totals(&self.arrivals[..self.closed()]);
        Batches { closed, ordered_from: self.ordered_from as u64 }
    }

    /// Arrivals without numbers of their own are kept sorted, which makes fewer states.
    fn forget_closed(&mut self) {
        let (from, closed) = (self.ordered_from, self.closed());
        let ends = self.ends.iter().copied().filter(|end| *end > from);
        ends.fold(from, |start, end| {
            self.arrivals[start..end].sort_unstable();
            end
        });
        self.ordered_from = closed;
    }

    fn close_batch(&mut self) -> Option<()> {
        (self.closed() < self.arrivals.len()).then(|| {
            self.forget_closed();
            self.ends.push(self.arrivals.len());
        })
    }

    fn restart(&mut self) {
        self.forget_closed();
        self.arrivals[self.ordered_from..].sort_unstable();
    }

    fn learn(&mut self, key: u8) {
        if !self.arrivals.contains(&key) {
            self.arrivals.push(key);
        }
    }

    fn seal(&mut self) {
        self.arrivals.sort_unstable();
        self.sealed = self.arrivals.len();
        (self.ends, self.ordered_from) = (Vec::new(), self.sealed);
    }
}

impl State {
    fn learn(&mut self, key: u8) {
        let records = &mut self.reader.records;
        records.learn(key);
        records.arrivals[records.sealed..].sort_unstable();
    }

    /// Starts the next span of the epoch that `source` sums up, or finishes the round.
    fn go_on(&mut self, source: EpochRecords) {
        let (theirs, batches, cursors) = (source.filed(), source.batches(), self.reader.cursors);
        match cursors.next_span(self.reader.records.filed(), theirs, batches) {
            Some(span) => {
                let resumed = cursors.stored.is_none_or(|stored| span.from.count >= stored.count);
                self.wasted |= !self.reordered && !resumed;
                self.round = Some(Round { source, span, after: None, read: span.from });
            }
            None => {
                (self.round, self.reader.cursors) = (None, Cursors::at(theirs.all, batches));
                let held = &self.reader.records.arrivals;
                self.missed |= !source.arrivals.iter().all(|key| held.contains(key));
                self.stored_inside |= self.reader.cursors.stored != Some(batches.closed);
            }
        }
    }

    /// One settlement a portion.
    fn portion(&mut self) -> Option<()> {
        let (round, source) = (self.round.as_mut()?, &self.source);
        let wanted = round.span.from.count as usize..round.span.to.count as usize;
        let number = |at: usize| if at < source.ordered_from { source.batch_of(at) } else { at };
        let keys =
            source.arrivals.iter().enumerate().filter(|(at, _)| wanted.contains(&number(*at)));
        match keys.map(|(_, key)| *key).filter(|key| Some(*key) > round.after).min() {
            Some(key) => {
                round.after = Some(key);
                add(&mut round.read, key);
                self.learn(key);
            }
            None => self.end(),
        }
        Some(())
    }

    fn end(&mut self) {
        let Round { source, span, read, .. } = self.round.take().expect("a round is under way");
        let (cursors, adds_up) = self.reader.cursors.after(span, read, source.batches());
        let before = std::mem::replace(&mut self.reader.cursors, cursors);
        if adds_up {
            self.go_on(source);
        } else {
            self.wasted |= !self.reordered && cursors.stored != before.stored;
        }
    }

    /// With the source left alone, each cursor may fail one round, and the next must not fail.
    fn converges(&self) -> bool {
        let mut state = self.clone();
        for _ in 0..=usize::from(self.reader.cursors.exact.is_some()) + 1 {
            state.go_on(state.source.clone());
            while state.portion().is_some() {}
        }
        state.reader.cursors.exact == Some(state.source.filed().all)
    }
}

impl Model for Copying {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend((0..self.keys).flat_map(|key| [SourceLearns(key), ReaderLearns(key)]));
        steps.extend([SourceSeals, ReaderSeals, Summary, Portion]);
        if self.batches {
            steps.extend([SourceClosesBatch, SourceRestarts, ReaderRestarts]);
        }
        if state.setbacks < self.setbacks {
            steps.extend([SourceRestores, ReaderRestores]);
            if state.source_backup.is_none() && state.reader_backup.is_none() {
                steps.extend([SourceBacksUp, ReaderBacksUp]);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::SourceLearns(key) => next.source.learn(key),
            Step::ReaderLearns(key) => next.learn(key),
            Step::SourceClosesBatch => next.source.close_batch()?,
            Step::SourceRestarts => next.source.restart(),
            Step::ReaderRestarts => (next.reader.cursors.exact, next.round) = (None, None),
            Step::SourceSeals => next.source.seal(),
            Step::ReaderSeals => next.reader.records.seal(),
            Step::SourceBacksUp => next.source_backup.insert(state.source.clone()).restart(),
            Step::ReaderBacksUp => {
                next.reader_backup.insert(state.reader.clone()).cursors.exact = None
            }
            Step::SourceRestores => next.source = next.source_backup.take().unwrap_or_default(),
            Step::ReaderRestores => {
                (next.reader, next.round) = (next.reader_backup.take().unwrap_or_default(), None);
            }
            Step::Summary => next.go_on(state.source.clone()),
            Step::Portion => next.portion()?,
        }
        if !self.batches {
            next.source.close_batch();
            next.source.restart();
        }
        next.reordered |= matches!(step, Step::SourceSeals | Step::SourceRestores);
        next.setbacks += u8::from(matches!(step, Step::SourceRestores | Step::ReaderRestores));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a finished round has missed nothing", |_, state: &State| {
                !state.missed
            }),
            Property::always("no round goes back past the stored cursor", |_, state: &State| {
                !state.wasted
            }),
            Property::always("a stored cursor ends a batch", |_, state: &State| {
                !state.stored_inside
            }),
            Property::always("quiet rounds catch up", |_, state: &State| state.converges()),
            Property::sometimes("a cursor is found to be wrong", |_, state: &State| {
                let lost = Cursors { stored: Some(Totals::default()), exact: None };
                state.reader.cursors == lost && state.source.closed() > 0
            }),
        ]
    }
}
