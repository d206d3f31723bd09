//! Starts background jobs and takes in their results, all on the serving thread.
//!
//! A shard may be pruned or dropped while a job reads it. So a result is recorded only for inputs
//! that are still held, and damage is believed only of a file that is still in use.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::Damaged;

use crate::batch::Sizes;
use crate::blocks::Label;
use crate::error::{Damage, Flaw, Halt};
use crate::files::{File, FileKind, FileName, Space};
use crate::jobs::{self, Site};
use crate::journal::Journal;
use crate::limits::{
    FIRST_SCRUB_DELAY, FULL_BACKOFF, MEASURE_BYTES, MEASURE_INTERVAL, TABLE_BYTES_PER_RECORD,
};
use crate::past::Catalogue;
use crate::room::{Budget, Room, is_lack_of_room};
use crate::sealed::Sealed;
use crate::state::{Change, State};
use crate::table::Section;
use crate::throttle::{Closing, Throttle};
use crate::worker::Worker;
use crate::{Config, Fatal, Seq, Wake, plan};

enum Done {
    /// `old` are the files that only the last log needed.
    Flush {
        old: Vec<FileName>,
        seal_below: Epoch,
        result: Result<(Vec<Section>, Option<Catalogue>), Halt>,
    },
    Merge {
        inputs: Vec<Section>,
        file: FileName,
        result: Result<Vec<Section>, Halt>,
    },
    Seal {
        inputs: Vec<Section>,
        file: FileName,
        result: Result<Sealed, Halt>,
    },
    Removal(io::Result<()>),
    ImportSync(io::Result<()>),
    Scrub(Result<(), Halt>),
    ScrubDue,
}

pub(crate) struct Upkeep {
    pub config: Config,
    pub site: Arc<Site>,
    closing: Arc<Closing>,
    results: mpsc::Receiver<Done>,
    /// Short jobs, which must never wait behind a merge.
    flusher: Worker<Done>,
    compactor: Worker<Done>,
    scrubber: Worker<Done>,

    sizes: Sizes,
    budget: Budget,
    /// When `budget` was measured, and how long the log then was.
    measured: (Instant, u64),
    /// A merge or a seal waits for room, and none starts before this.
    put_off: Option<Instant>,
    flushing: bool,
    /// When the merge or seal that is running began.
    compacting: Option<Instant>,
    syncing_import: bool,
    removals: usize,
    sealed_last: bool,
    /// A round of sealing is asked for, then starts with a flush, then fills `to_seal`.
    seal_asked: Epoch,
    seal_started: Epoch,
    seal_queued: Epoch,
    to_seal: Vec<(ShardId, Epoch)>,
    to_scrub: Vec<(Label, Range<u64>)>,
    next_scrub: Instant,
    /// Left out of jobs, which would only fail on them again.
    damaged: BTreeSet<Label>,
    pub unreported: Vec<Damaged>,
}

impl Upkeep {
    pub fn start(config: Config, site: Site, journal: &Journal, wake: &Wake) -> io::Result<Self> {
        let (site, closing) = (Arc::new(site), Arc::<Closing>::default());
        let (sender, results) = mpsc::channel();
        let worker = |name, rate| {
            Worker::start(
                name,
                site.clone(),
                Throttle::new(closing.clone(), rate),
                sender.clone(),
                wake.clone(),
            )
        };
        let mut upkeep = Self {
            flusher: worker("disk-flush", Throttle::UNLIMITED)?,
            compactor: worker("disk-compact", config.background_bytes_per_second)?,
            scrubber: worker("disk-scrub", config.scrub_bytes_per_second)?,
            next_scrub: Instant::now() + config.scrub_interval.min(FIRST_SCRUB_DELAY),
            sizes: Sizes::from(config.batch_records),
            budget: budget(&site, journal)?,
            measured: (Instant::now(), 0),
            put_off: None,
            config,
            site,
            closing,
            results,
            flushing: false,
            compacting: None,
            syncing_import: false,
            removals: 0,
            sealed_last: false,
            seal_asked: 0,
            seal_started: 0,
            seal_queued: 0,
            to_seal: Vec::new(),
            to_scrub: Vec::new(),
            damaged: BTreeSet::new(),
            unreported: Vec::new(),
        };
        upkeep.scrub_next(&State::default());
        Ok(upkeep)
    }

    /// For other background work, which then also stops when this is dropped.
    pub fn background_pace(&self) -> Throttle {
        Throttle::new(self.closing.clone(), self.config.background_bytes_per_second)
    }

    pub fn is_idle(&self) -> bool {
        !self.flushing && self.compacting.is_none() && self.removals == 0
    }

    pub fn flush_is_late(&self, journal: &Journal) -> bool {
        journal.log_bytes() > 2 * self.config.log_bytes
    }

    pub fn seal_below(&mut self, epoch: Epoch) {
        self.seal_asked = self.seal_asked.max(epoch);
    }

    pub fn room(&self) -> Room {
        self.budget.room(self.put_off.is_some())
    }

    pub fn has_room_for_pages(&self, journal: &Journal) -> bool {
        self.room() == Room::Ample && self.budget.fits_pages(journal.unsealed())
    }

    pub fn space(&self) -> Space {
        self.budget.space
    }

    pub fn measure(&mut self, journal: &Journal) -> io::Result<()> {
        let before = self.room();
        self.budget = budget(&self.site, journal)?;
        self.measured = (Instant::now(), journal.log_bytes());
        if self.put_off.is_some() {
            self.compact_next(journal.state());
        }
        if self.room() != before {
            tracing::warn!(free = self.space().free, room = ?self.room(), "the disk's room changed");
        }
        Ok(())
    }

    /// When a poll has work to do, even if no thread has asked for one.
    pub fn next_poll(&self, journal: &Journal) -> Option<Instant> {
        let measure = (self.room() > Room::Ample).then_some(self.measured.0 + MEASURE_INTERVAL);
        measure.into_iter().chain(self.log_expiry(journal)).min()
    }

    fn log_expiry(&self, journal: &Journal) -> Option<Instant> {
        journal.changed_at().filter(|_| !self.flushing).map(|at| at + self.config.log_age)
    }

    /// A log ends when it is old (O1) or long, or a batch is full (O2), or a round of sealing begins.
    pub fn rotate_if_due(&mut self, journal: &mut Journal) {
        if self.flushing {
            return;
        }
        let begins_sealing = self.seal_asked > self.seal_started;
        let due = begins_sealing
            || journal.log_bytes() >= self.config.log_bytes
            || self.log_expiry(journal).is_some_and(|expiry| Instant::now() >= expiry)
            || journal.unbatched().iter().any(|(&epoch, &count)| self.sizes.is_full(epoch, count));
        if due {
            (self.flushing, self.seal_started) = (true, self.seal_asked);
            let old = journal.rotate(self.site.new_name(FileKind::Log));
            let seal_below = self.seal_started;
            // Settlements that come too late for one round share a batch until the next.
            let closing = if begins_sealing { seal_below } else { 0 };
            let batches = self.sizes.take_due(journal.state(), closing);
            let pasts = Some(journal.state().pasts());
            let pasts =
                pasts.filter(|it| journal.state().catalogue.lag(it) >= self.config.catalogue_lag);
            self.flusher.run(move |site, throttle| {
                let result = jobs::flush(site, throttle, &batches).and_then(|sections| {
                    Ok((sections, pasts.map(|pasts| jobs::catalogue(site, pasts)).transpose()?))
                });
                Done::Flush { old, seal_below, result }
            });
        }
    }

    /// Keeps an import's unsynced part small, since the log will wait for the rest of it.
    pub fn sync_import(&mut self, file: Arc<dyn File>) {
        if !std::mem::replace(&mut self.syncing_import, true) {
            self.flusher.run(move |_, _| Done::ImportSync(file.sync()));
        }
    }

    pub fn poll(&mut self, journal: &mut Journal, durable: Seq) {
        let mut is_stale = self.measured.0.elapsed() >= MEASURE_INTERVAL
            || journal.log_bytes().abs_diff(self.measured.1) >= MEASURE_BYTES;
        let mut changed_files = false;
        while let Ok(done) = self.results.try_recv() {
            is_stale = true;
            changed_files |=
                matches!(done, Done::Flush { .. } | Done::Merge { .. } | Done::Seal { .. });
            match self.take_in(journal, done) {
                Ok(()) => {}
                Err(Halt::Damaged(damage)) => self.report(journal, damage),
                Err(Halt::Io(error)) => {
                    return journal.syncer.fail(Fatal::new("writing in the background", error));
                }
            }
        }
        if is_stale && let Err(error) = self.measure(journal) {
            return journal.syncer.fail(Fatal::new("measuring free space", error));
        }
        if changed_files {
            journal.commit();
            self.compact_next(journal.state());
        }
        self.rotate_if_due(journal);
        while let Some(garbage) = journal.take_garbage(durable) {
            self.removals += 1;
            self.flusher.run(move |site, _| Done::Removal(jobs::destroy(site, garbage)));
        }
    }

    fn take_in(&mut self, journal: &mut Journal, done: Done) -> Result<(), Halt> {
        match done {
            Done::Flush { old, seal_below, result } => {
                let (mut sections, catalogue) = result?;
                catalogue.into_iter().for_each(|catalogue| journal.take_catalogue(catalogue));
                self.flushing = false;
                let files = plan::files_of(&sections);
                let state = journal.state();
                sections.retain(|Section { label, .. }| {
                    state
                        .live(label.shard, label.epoch)
                        .is_some_and(|records| records.frozen.is_some() || !records.open.is_empty())
                });
                journal.record(Change::Flushed(sections));
                files.into_iter().chain(old).for_each(|file| journal.release(file));
                if seal_below > self.seal_queued {
                    let due = journal.state().by_epoch().filter(|&(_, epoch, records)| {
                        epoch < seal_below && records.closed_sections().next().is_some()
                    });
                    self.to_seal = due.map(|(shard, epoch, _)| (shard, epoch)).collect();
                    self.seal_queued = seal_below;
                }
            }
            Done::Merge { file, result: Err(Halt::Io(error)), .. } if is_lack_of_room(&error) => {
                self.back_off(journal, file);
            }
            Done::Seal { inputs, file, result: Err(Halt::Io(error)) }
                if is_lack_of_room(&error) =>
            {
                self.to_seal.push((inputs[0].label.shard, inputs[0].label.epoch));
                self.back_off(journal, file);
            }
            Done::Merge { inputs, file, result } => {
                self.compacting = None;
                let gone = inputs.iter().filter(|input| !journal.state().holds(input.label));
                let gone: BTreeSet<_> = gone.map(|input| input.label.shard).collect();
                let recorded = result.map(|mut outputs| {
                    outputs.retain(|output| !gone.contains(&output.label.shard));
                    journal.record(Change::Merged { inputs: plan::files_of(&inputs), outputs });
                });
                journal.release(file);
                recorded?;
            }
            Done::Seal { inputs, file, result } => {
                self.compacting = None;
                match result {
                    Ok(output) if inputs.iter().all(|input| journal.state().holds(input.label)) => {
                        journal.record(Change::Sealed { inputs: plan::files_of(&inputs), output });
                    }
                    unused => {
                        journal.release(file);
                        unused?;
                    }
                }
            }
            Done::Removal(result) => {
                self.removals -= 1;
                result?;
            }
            Done::ImportSync(result) => {
                self.syncing_import = false;
                result?;
            }
            Done::Scrub(result) => {
                self.scrub_next(journal.state());
                result?;
            }
            Done::ScrubDue => {
                self.to_scrub = journal.state().extents().collect();
                // A pass can take days. Starting anywhere gives every file its turn despite restarts.
                let start = getrandom::u32().map_err(io::Error::other)? as usize
                    % self.to_scrub.len().max(1);
                self.to_scrub.rotate_left(start);
                self.next_scrub = Instant::now() + self.config.scrub_interval;
                self.scrub_next(journal.state());
            }
        }
        Ok(())
    }

    /// Its inputs are untouched, so a job that ran out of room has cost only time.
    fn back_off(&mut self, journal: &mut Journal, unfinished: FileName) {
        let ran = self.compacting.take().expect("the job was running").elapsed();
        tracing::warn!("a merge or a seal ran out of room, and is put off");
        self.put_off = Some(Instant::now() + MEASURE_INTERVAL.max(FULL_BACKOFF * ran));
        journal.release(unfinished);
    }

    /// Merging and sealing take turns, so that neither starves the other.
    pub fn compact_next(&mut self, state: &State) {
        if self.compacting.is_some() || self.put_off.is_some_and(|until| Instant::now() < until) {
            return;
        }
        self.put_off = None;
        self.damaged.retain(|&label| state.holds(label));
        let mut turns = [Self::start_seal, Self::start_merge];
        turns.rotate_left(self.sealed_last.into());
        self.compacting = turns.into_iter().any(|start| start(self, state)).then(Instant::now);
    }

    /// Whether a job may write records of this weight again. If not, it is put off.
    fn has_room_for(&mut self, weight: u64) -> bool {
        let fits = self.budget.fits_job(weight * TABLE_BYTES_PER_RECORD);
        if !fits {
            self.put_off = Some(Instant::now());
        }
        fits
    }

    fn start_merge(&mut self, state: &State) -> bool {
        // A merge replaces whole files, so one damaged section holds back the rest of its table.
        let damaged: BTreeSet<_> = self.damaged.iter().map(|label| label.file).collect();
        let inputs = plan::next_merge(state.sections().filter(|Section { label, .. }| {
            !damaged.contains(&label.file)
                && (self.to_seal.is_empty() || label.epoch >= self.seal_queued)
        }));
        if inputs.is_empty() || !self.has_room_for(inputs.iter().map(Section::weight).sum()) {
            return false;
        }
        let (file, kept_free) = (self.site.new_name(FileKind::Table), self.budget.kept_from_jobs());
        self.compactor.run(move |site, throttle| Done::Merge {
            result: jobs::merge(site, throttle, file, &inputs, kept_free),
            inputs,
            file,
        });
        self.sealed_last = false;
        true
    }

    fn start_seal(&mut self, state: &State) -> bool {
        while let Some((shard, epoch)) = self.to_seal.pop() {
            let Some(records) = state.live(shard, epoch) else { continue };
            let inputs: Vec<_> = records.closed_sections().cloned().collect();
            if inputs.is_empty()
                || records.extents().any(|(label, _)| self.damaged.contains(&label))
            {
                continue;
            }
            if !self.has_room_for(records.closed.weight()) {
                self.to_seal.push((shard, epoch));
                return false;
            }
            let (earlier, totals) = (records.sealed, records.closed);
            let kept_free = self.budget.kept_from_jobs();
            let file = self.site.new_name(FileKind::Sealed);
            let label = Label { shard, epoch, file };
            self.compactor.run(move |site, throttle| Done::Seal {
                result: jobs::seal(site, throttle, label, &inputs, earlier, totals, kept_free),
                inputs,
                file,
            });
            self.sealed_last = true;
            return true;
        }
        false
    }

    fn scrub_next(&mut self, state: &State) {
        match std::iter::from_fn(|| self.to_scrub.pop()).find(|&(label, _)| state.holds(label)) {
            Some((label, blocks)) => self
                .scrubber
                .run(move |site, throttle| Done::Scrub(jobs::scrub(site, throttle, label, blocks))),
            None => {
                let (closing, due) = (self.closing.clone(), self.next_scrub);
                self.scrubber.run(move |_, _| {
                    let _closed = closing.sleep_until(due);
                    Done::ScrubDue
                });
            }
        }
    }

    /// For damage that no caller was told of.
    pub fn report(&mut self, journal: &Journal, damage: Damage) {
        if journal.state().holds(damage.label) {
            let damaged = self.note(journal, damage);
            if !self.unreported.contains(&damaged) {
                self.unreported.push(damaged);
            }
        }
    }

    pub fn note(&mut self, journal: &Journal, damage: Damage) -> Damaged {
        if let Flaw::NotTheFile(_) = damage.flaw {
            // The node will discard the epoch. Failing first keeps that from reaching the disk.
            journal.syncer.fail(Fatal::new("reading", damage));
        } else if self.damaged.insert(damage.label) {
            tracing::error!("damaged file {damage}");
        }
        damage.into()
    }

    /// Cuts every job short, and waits for its thread. Their results are dropped.
    pub fn close(&mut self) {
        self.closing.close();
        [&mut self.flusher, &mut self.compactor, &mut self.scrubber]
            .into_iter()
            .for_each(Worker::finish);
    }
}

fn budget(site: &Site, journal: &Journal) -> io::Result<Budget> {
    Ok(Budget::new(site.directory.space()?, journal.unbatched().values().sum()))
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.close();
    }
}
