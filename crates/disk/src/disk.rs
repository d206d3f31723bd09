//! What a store node calls: [`Storage`] for its rules, and commits and upkeep for its runtime.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Instant;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{
    Batches, Damaged, Filed, Key, Notes, Portion, Progress, Pruned, Record, Saved, Settlement,
    Slot, Storage, Topic, Totals,
};

use crate::aside::Aside;
use crate::blocks::Label;
use crate::careful::Careful;
use crate::epoch_records::EpochRecords;
use crate::error::Damage;
use crate::files::{Directory, FileKind, LockedDirectory, Space};
use crate::import::Import;
use crate::journal::Journal;
use crate::limits::{BLOCK_BYTES, MAX_UNSYNCED_BYTES};
use crate::recover::{Recovered, recover, start_afresh};
use crate::sealed::Sealed;
use crate::search::{Findings, Hits, SealedReads};
use crate::state::{Change, State};
use crate::syncer::Syncer;
use crate::upkeep::Upkeep;
use crate::{Config, Fatal, OpenError, Room, Seq, Wake};

/// One node's storage. Only [`commit_here`](Self::commit_here) and [`discard`](Storage::discard) wait
/// for a sync. So do [`stop`](Self::stop) and dropping it, which end its threads.
pub struct Disk {
    journal: Journal,
    // Dropped before `aside`, whose thread it tells to stop.
    upkeep: Upkeep,
    aside: Aside,
    imports: BTreeMap<ShardId, Import>,
    salvaged: Option<String>,
    findings: Option<Findings>,
    hits: Hits,
}

/// Figures for metrics. Gathering them walks every shard and live epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub open_records: u64,
    pub live_records: u64,
    pub sealed_records: u64,
    /// How many of those, live or sealed, are pages.
    pub pages: u64,
    /// The part of the two sizes below that is pages and annexes.
    pub long_bytes: u64,
    pub table_bytes: u64,
    pub sealed_bytes: u64,
    /// The memory that filters and block indexes take.
    pub index_bytes: u64,
    /// The most filters that a look-up in one shard's live records can meet.
    pub most_tables: u64,
    /// Files that are kept until a repair has finished.
    pub files_aside: u64,
    /// Of the file system, as measured by a recent poll.
    pub space: Space,
    pub room: Room,
    pub has_room_for_pages: bool,
}

impl Disk {
    /// Blocks while the log is replayed. `wake` is called from other threads when it is time to
    /// [`poll`](Self::poll).
    pub fn open(config: Config, wake: Wake) -> Result<Self, OpenError> {
        Self::open_in(Arc::new(LockedDirectory::open(&config.dir)?), config, wake)
    }

    /// As [`open`](Self::open), in `directory` instead of `config.dir`.
    pub fn open_in(
        directory: Arc<dyn Directory>,
        config: Config,
        wake: Wake,
    ) -> Result<Self, OpenError> {
        let directory: Arc<dyn Directory> = Careful::new(directory);
        let Recovered { site, state, log, log_name, salvaged, damage, kept } =
            recover(directory.clone(), &config)?;
        if let Some(why) = &salvaged {
            tracing::error!(
                "{why}; kept what came before, and will catch up from peers as an old disk"
            );
        }
        let syncer = Syncer::start(directory, log, config.commit_interval, wake.clone())?;
        let journal = Journal::new(state, syncer, log_name);
        let mut upkeep = Upkeep::start(config, site, &journal, &wake)?;
        let aside = Aside::start(kept, &upkeep, wake)?;
        damage.into_iter().for_each(|damage| upkeep.report(&journal, damage));
        upkeep.compact_next(journal.state());
        let (imports, findings, hits) = Default::default();
        Ok(Self { journal, upkeep, aside, imports, salvaged, findings, hits })
    }

    /// O1: makes all writes durable, and leaves no log that shows their order. If this fails, the
    /// directory is as after a crash.
    pub fn stop(mut self) -> Result<(), Fatal> {
        self.upkeep.close();
        let mut state = self.journal.close()?;
        let site = &self.upkeep.site;
        start_afresh(site, &mut state, &self.upkeep.config)
            .and_then(|(mut log, _)| log.vouch())
            .and_then(|()| site.directory.sync())
            .map_err(|error| Fatal::new("stopping", error))
    }

    /// Why this start may have lost synced writes. Every shard's [`Progress`] was then reset, so the
    /// node is no source until it has caught up.
    pub fn salvaged(&self) -> Option<&str> {
        self.salvaged.as_deref()
    }

    /// Asks for a sync. All writes so far are durable once [`poll`](Self::poll) reaches the result.
    pub fn commit(&mut self) -> Seq {
        self.commit_by(Syncer::append)
    }

    /// As [`commit`](Self::commit), but if the log is free this thread syncs it, and no wake follows.
    /// That costs less CPU, and blocks for as long as the device takes.
    pub fn commit_here(&mut self) -> Seq {
        self.commit_by(Syncer::append_here)
    }

    fn commit_by(&mut self, append: fn(&Syncer, &[u8], Seq)) -> Seq {
        let committed = self.journal.commit_by(append);
        self.upkeep.rotate_if_due(&mut self.journal);
        committed
    }

    /// Takes in finished background work, and returns the last commit that is durable.
    pub fn poll(&mut self) -> Result<Seq, Fatal> {
        let durable = self.journal.syncer.durable()?;
        self.upkeep.poll(&mut self.journal, durable);
        if let Err(error) = self.aside.poll(durable) {
            self.journal.syncer.fail(Fatal::new("deleting files that were set aside", error));
        }
        Ok(durable)
    }

    /// When to [`poll`](Self::poll) at the latest, even if no wake has come.
    pub fn next_poll(&self) -> Option<Instant> {
        self.upkeep.next_poll(&self.journal)
    }

    /// What the node must do without, for lack of free space.
    pub fn room(&self) -> Room {
        self.upkeep.room()
    }

    /// S24: pages are the first thing that a filling disk gives up.
    pub fn has_room_for_pages(&self) -> bool {
        self.upkeep.has_room_for_pages(&self.journal)
    }

    /// What starting, merging or scrubbing has found since the last call. Ask after each poll.
    pub fn take_damage(&mut self) -> Vec<Damaged> {
        std::mem::take(&mut self.upkeep.unreported)
    }

    /// Whether files are set aside until [`repaired`](Self::repaired).
    pub fn awaits_repair(&self) -> bool {
        self.aside.is_holding()
    }

    /// Deletes the files that were set aside, once all writes so far are durable. Call it only when
    /// every shard has caught up since the last damage. It is free if there are none.
    pub fn repaired(&mut self) {
        self.aside.release_all(|| self.journal.commit());
    }

    /// The device is not keeping up, or is nearly full. New claims must be refused meanwhile.
    pub fn is_backlogged(&self) -> bool {
        self.upkeep.flush_is_late(&self.journal)
            || self.room() >= Room::Short
            || self.journal.syncer.queued_bytes() > MAX_UNSYNCED_BYTES
    }

    /// Seals every epoch below `epoch`, in the background. Free unless `epoch` has risen. A
    /// settlement that arrives for a sealed epoch stays live until the next rise.
    pub fn seal_below(&mut self, epoch: Epoch) {
        self.upkeep.seal_below(epoch);
        self.upkeep.rotate_if_due(&mut self.journal);
    }

    /// No flushing, merging, sealing or deleting is under way or waiting.
    pub fn is_idle(&self) -> bool {
        self.upkeep.is_idle() && self.aside.is_idle() && !self.journal.has_garbage()
    }

    /// A [`find`](Storage::find) costs one read for each sealed epoch in its range, and blocks for
    /// them all. This returns those reads, to be made on another thread.
    pub fn search(&self, slot: Slot, epochs: RangeInclusive<Epoch>) -> SealedReads {
        let files = self.sealed_files(slot.shard, epochs).copied().collect();
        SealedReads { directory: self.upkeep.site.directory.clone(), key: slot.key, files }
    }

    pub fn usage(&self) -> Usage {
        let mut usage = Usage {
            files_aside: self.aside.files() as u64,
            space: self.upkeep.space(),
            room: self.room(),
            has_room_for_pages: self.has_room_for_pages(),
            ..Usage::default()
        };
        let bytes = |blocks: Range<u64>| (blocks.end - blocks.start) * BLOCK_BYTES as u64;
        for shard in self.journal.state().shards.values() {
            usage.open_records += shard.open.len() as u64;
            let (mut tables, sealed) = (0, shard.past.totals());
            usage.sealed_records += sealed.count;
            usage.sealed_bytes += bytes(0..shard.past.blocks());
            usage.pages += sealed.pages;
            usage.long_bytes += sealed.long_bytes;
            for records in shard.by_epoch.values() {
                let live = records.all.without(records.filed().sealed);
                usage.live_records += live.count;
                usage.pages += live.pages;
                usage.long_bytes += live.long_bytes;
                for section in &records.sections {
                    usage.table_bytes += bytes(section.blocks());
                    usage.index_bytes += section.index_bytes() as u64;
                    tables += 1;
                }
            }
            usage.most_tables = usage.most_tables.max(tables);
        }
        usage
    }

    fn directory(&self) -> &dyn Directory {
        &*self.upkeep.site.directory
    }

    fn state(&self) -> &State {
        self.journal.state()
    }

    /// Newest first.
    fn sealed_files(
        &self,
        shard: ShardId,
        epochs: RangeInclusive<Epoch>,
    ) -> impl Iterator<Item = &Sealed> {
        let shard = self.state().shards.get(&shard).filter(|_| !epochs.is_empty());
        let files = shard.map(|shard| shard.past.files().range(epochs).rev());
        files.into_iter().flatten().map(|(_, sealed)| sealed)
    }

    /// The live ones, newest first.
    fn by_epoch(
        &self,
        shard: ShardId,
        epochs: RangeInclusive<Epoch>,
    ) -> impl Iterator<Item = &EpochRecords> + Clone {
        let shard = self.journal.state().shards.get(&shard).filter(|_| !epochs.is_empty());
        shard
            .map(|shard| shard.by_epoch.range(epochs).rev().map(|(_, records)| records))
            .into_iter()
            .flatten()
    }

    fn find_sealed(
        &self,
        slot: Slot,
        epochs: &RangeInclusive<Epoch>,
    ) -> Result<Option<Settlement>, Damage> {
        let mut files = self.sealed_files(slot.shard, epochs.clone()).peekable();
        if let Some(settlement) = files.peek().and_then(|_| self.recall(slot, epochs)) {
            return Ok(Some(settlement));
        }
        let search = |sealed: &Sealed| {
            let known = self.findings.as_ref().and_then(|findings| findings.of(sealed, slot.key));
            known.map_or_else(|| sealed.get(self.directory(), slot.key), Ok).transpose()
        };
        files.find_map(search).transpose()
    }

    /// Only while the very file is still here. A replica that took a discarded settlement for filed
    /// would not copy it again.
    fn recall(&self, slot: Slot, epochs: &RangeInclusive<Epoch>) -> Option<Settlement> {
        let (label, settlement) = self.hits.get(slot)?;
        (epochs.contains(&label.epoch) && self.journal.state().holds(label)).then_some(settlement)
    }

    fn noting<T>(&mut self, result: Result<T, Damage>) -> Result<T, Damaged> {
        result.map_err(|damage| self.upkeep.note(&self.journal, damage))
    }

    /// Commits at once, since the files can go only when the change is durable.
    fn record_removal(&mut self, change: Change) {
        self.journal.record(change);
        self.journal.commit();
        let state = self.journal.state();
        self.upkeep
            .unreported
            .retain(|damaged| state.records(damaged.shard, damaged.epoch, |_| ()).is_some());
    }

    fn abandon_import(&mut self, shard: ShardId) {
        if let Some(import) = self.imports.remove(&shard) {
            self.journal.release(import.label.file);
            self.journal.commit();
        }
    }

    fn try_import(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        offset: u64,
        bytes: &[u8],
    ) -> std::io::Result<()> {
        if offset == 0 {
            self.abandon_import(shard);
            let label = Label { shard, epoch, file: self.upkeep.site.new_name(FileKind::Sealed) };
            self.imports.insert(shard, Import::start(self.directory(), label)?);
        }
        if let Some(import) =
            self.imports.get_mut(&shard).filter(|import| import.label.epoch == epoch)
        {
            import.push(offset, bytes)?;
            self.upkeep.sync_import(import.file.clone());
        }
        self.upkeep.measure(&self.journal)
    }
}

/// Searches all but the sealed files.
fn find_live<'a>(
    mut by_epoch: impl Iterator<Item = &'a EpochRecords> + Clone,
    key: Key,
) -> Result<Option<Settlement>, Damage> {
    if let Some(settlement) = by_epoch.clone().find_map(|records| records.find_in_memory(key)) {
        return Ok(Some(settlement));
    }
    // Each filter is a cache miss. Asked for in one tight loop, they are waited for together.
    let sections = by_epoch.clone().flat_map(|records| &records.sections);
    std::hint::black_box(sections.fold(0, |words, section| words ^ section.touch_filter(key)));
    by_epoch.find_map(|records| records.find_in_tables(key).transpose()).transpose()
}

impl Storage for Disk {
    type Findings = Findings;

    fn load(&mut self) -> BTreeMap<ShardId, Saved> {
        let shards = self.journal.state().shards.iter().map(|(&id, shard)| {
            let open = shard.open.iter().map(|(&key, record)| (key, record.clone())).collect();
            (
                id,
                Saved { progress: shard.progress.clone(), pruned: shard.past.pruned.clone(), open },
            )
        });
        shards.collect()
    }

    fn notes(&self) -> &Notes {
        &self.journal.state().notes
    }

    fn put_note(&mut self, topic: Topic, note: Option<Vec<u8>>) {
        self.journal.record(Change::PutNote(topic, note));
    }

    fn put_open(&mut self, slot: Slot, record: &Record) {
        self.journal.record(Change::PutOpen(slot, record.clone()));
    }

    fn remove_open(&mut self, slot: Slot) {
        self.journal.record(Change::RemoveOpen(slot));
    }

    fn settle(&mut self, slot: Slot, settlement: &Settlement) {
        self.journal.record(Change::Settle(slot, settlement.clone()));
    }

    fn put_progress(&mut self, shard: ShardId, progress: &Progress) {
        self.journal.record(Change::PutProgress(shard, progress.clone()));
    }

    fn prune(&mut self, shard: ShardId, pruned: &Pruned) {
        self.record_removal(Change::Prune(shard, pruned.clone()));
    }

    fn discard(&mut self, shard: ShardId, epoch: Epoch) {
        let keep = |records: &EpochRecords| self.aside.keep(shard, epoch, records);
        if let Some(Err(error)) = self.journal.state().records(shard, epoch, keep) {
            // Failing first keeps the discard from reaching the disk.
            self.journal.syncer.fail(Fatal::new("setting damaged files aside", error));
        }
        self.record_removal(Change::Discard(shard, epoch));
    }

    fn drop_shard(&mut self, shard: ShardId) {
        self.abandon_import(shard);
        self.record_removal(Change::DropShard(shard));
    }

    fn find(
        &mut self,
        slot: Slot,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<Option<Settlement>, Damaged> {
        let found = match find_live(self.by_epoch(slot.shard, epochs.clone()), slot.key) {
            Ok(None) => self.find_sealed(slot, &epochs),
            found => found,
        };
        self.noting(found)
    }

    fn sealed_reads(&self, slot: Slot, epochs: RangeInclusive<Epoch>) -> u64 {
        // Damage to a table ends a `find` too.
        if self.recall(slot, &epochs).is_some()
            || !matches!(find_live(self.by_epoch(slot.shard, epochs.clone()), slot.key), Ok(None))
        {
            return 0;
        }
        let files = self.sealed_files(slot.shard, epochs);
        let known = files.map(|sealed| self.findings.as_ref()?.of(sealed, slot.key));
        known.take_while(|known| !matches!(known, Some(Some(_)))).filter(Option::is_none).count()
            as u64
    }

    fn rely_on(&mut self, findings: Option<Findings>) {
        self.findings = findings;
    }

    /// That lasts until many other keys have been remembered.
    fn remember(&mut self, findings: &Findings) {
        self.hits.note(findings);
    }

    fn filed(&self, shard: ShardId) -> Vec<(Epoch, Filed)> {
        let sealed = self.sealed_files(shard, 0..=Epoch::MAX);
        let at_rest =
            sealed.map(|it| (it.label.epoch, Filed { all: it.totals, sealed: it.totals }));
        BTreeMap::from_iter(at_rest.chain(self.unsealed(shard))).into_iter().collect()
    }

    fn filed_under(&self, shard: ShardId, epoch: Epoch) -> Filed {
        self.state().records(shard, epoch, EpochRecords::filed).unwrap_or_default()
    }

    fn unsealed(&self, shard: ShardId) -> Vec<(Epoch, Filed)> {
        let by_epoch = self.state().shards.get(&shard).into_iter().flat_map(|it| &it.by_epoch);
        by_epoch.map(|(&epoch, records)| (epoch, records.filed())).collect()
    }

    fn sealed(&self, shard: ShardId) -> Totals {
        self.state().shards.get(&shard).map(|shard| shard.past.totals()).unwrap_or_default()
    }

    fn batches(&self, shard: ShardId, epoch: Epoch) -> Batches {
        self.state().records(shard, epoch, EpochRecords::batches).unwrap_or_default()
    }

    fn read(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        arrivals: Range<u64>,
        after: Option<Key>,
        limit: usize,
    ) -> Result<Portion, Damaged> {
        let scan = |records: &EpochRecords| records.scan(self.directory(), arrivals, after, limit);
        let scan = self.state().records(shard, epoch, scan);
        let (settlements, next) = self.noting(scan.transpose())?.unwrap_or_default();
        Ok(Portion { settlements, next })
    }

    fn export(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        offset: u64,
        limit: usize,
    ) -> Result<Vec<u8>, Damaged> {
        let sealed = self.state().sealed(shard, epoch);
        let bytes = sealed.map(|sealed| sealed.export(self.directory(), offset, limit));
        self.noting(bytes.transpose()).map(Option::unwrap_or_default)
    }

    fn import(&mut self, shard: ShardId, epoch: Epoch, offset: u64, bytes: &[u8]) {
        if let Err(error) = self.try_import(shard, epoch, offset, bytes) {
            self.journal.syncer.fail(Fatal::new("receiving a sealed file", error));
        }
    }

    fn finish_import(&mut self, shard: ShardId, epoch: Epoch, totals: Totals) -> bool {
        let vacant = self.state().records(shard, epoch, |_| ()).is_none();
        let is_wanted = |it: &Sealed| vacant && it.label.epoch == epoch && it.totals == totals;
        let import = self.imports.get(&shard);
        let Some((import, sealed)) = import.zip(import.and_then(Import::whole).filter(is_wanted))
        else {
            self.abandon_import(shard);
            return false;
        };
        self.journal.syncer.sync_first(import.file.clone());
        self.journal.record(Change::Imported(sealed));
        self.aside.release_twins(import.label.file, || self.journal.commit());
        self.imports.remove(&shard);
        true
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.journal.commit();
    }
}
