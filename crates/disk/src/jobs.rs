//! Background work. A job reads files that never change and writes new ones, and touches nothing
//! else. Its result counts once the log names it, so a crash at any step leaves only an orphan.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Settlement, Totals};

use crate::batch::{Batch, Fate};
use crate::blocks::{self, BlockWriter, Label};
use crate::error::{Damage, Halt};
use crate::files::{Directory, FileKind, FileName};
use crate::limits::{BLOCK_BYTES, BLOCKS_PER_CHUNK, OPEN_LEVEL, RECORDS_FETCHED_TOGETHER};
use crate::memtable::Entry;
use crate::merge::{Stream, Union, flatten};
use crate::past::{Catalogue, Pasts};
use crate::sealed::Sealed;
use crate::state::Garbage;
use crate::table::Section;
use crate::throttle::Throttle;

/// The directory, and the source of unused names in it.
pub(crate) struct Site {
    pub directory: Arc<dyn Directory>,
    pub next_number: AtomicU64,
}

impl Site {
    pub fn new_name(&self, kind: FileKind) -> FileName {
        FileName { number: self.next_number.fetch_add(1, Ordering::Relaxed), kind }
    }
}

/// Writes one table for each batch, in key order.
pub(crate) fn flush(
    site: &Site,
    throttle: &Throttle,
    batches: &[Batch],
) -> Result<Vec<Section>, Halt> {
    let mut sections = Vec::new();
    for &Batch { epoch, fate, ref shards } in batches {
        let mut writer =
            BlockWriter::create(&*site.directory, site.new_name(FileKind::Table), throttle)?;
        let level = if fate == Fate::StaysOpen { OPEN_LEVEL } else { 0 };
        for &(shard, ref memtables) in shards {
            let entries = memtables.iter().flat_map(|memtable| memtable.entries());
            let mut sorted: Vec<_> = entries.map(|(key, entry)| (*key, entry)).collect();
            let (first, count) = (memtables[0].first_arrival(), sorted.len() as u64);
            sorted.sort_unstable_by_key(|(key, _)| *key);
            // Each entry is a cache miss. Copied in a tight loop, they are waited for together.
            let numbered = sorted.chunks(RECORDS_FETCHED_TOGETHER).map(|chunk| {
                let number = |entry: &Entry| Entry { arrival: first, ..entry.clone() };
                Ok(chunk.iter().map(|&(key, entry)| (key, number(entry))).collect())
            });
            let entries = Union::of([flatten(numbered)])?;
            let label = Label { shard, epoch, file: writer.name };
            sections.push(Section::write(&mut writer, label, level, count, entries)?);
        }
        writer.finish()?;
    }
    Ok(sections)
}

pub(crate) fn catalogue(site: &Site, pasts: Pasts) -> io::Result<Catalogue> {
    Catalogue::write(&*site.directory, site.new_name(FileKind::Catalogue), pasts)
}

/// Joins sections of one epoch and level into one table, with one section for each shard.
pub(crate) fn merge(
    site: &Site,
    throttle: &Throttle,
    file: FileName,
    inputs: &[Section],
    kept_free: u64,
) -> Result<Vec<Section>, Halt> {
    let mut by_shard = BTreeMap::<ShardId, Vec<&Section>>::new();
    for section in inputs {
        by_shard.entry(section.label.shard).or_default().push(section);
    }
    let mut writer = BlockWriter::create(&*site.directory, file, throttle)?.leaving_free(kept_free);
    let mut outputs = Vec::new();
    for sections in by_shard.into_values() {
        let (label, level) = (Label { file, ..sections[0].label }, sections[0].level + 1);
        let count = sections.iter().map(|section| section.count).sum();
        let streams = sections.iter().map(|section| section.stream(None, BLOCKS_PER_CHUNK));
        let entries = Union::of(streams.collect::<Result<Vec<_>, _>>()?)?;
        outputs.push(Section::write(&mut writer, label, level, count, entries)?);
    }
    writer.finish()?;
    Ok(outputs)
}

/// Joins all the closed sections of one shard and epoch, and its earlier sealed file if it has one.
pub(crate) fn seal(
    site: &Site,
    throttle: &Throttle,
    label: Label,
    sections: &[Section],
    earlier: Option<Sealed>,
    totals: Totals,
    kept_free: u64,
) -> Result<Sealed, Halt> {
    let records = || -> Result<Union<Settlement>, Damage> {
        let mut streams: Vec<Stream<Settlement>> = Vec::new();
        for section in sections {
            let entries = section.stream(None, BLOCKS_PER_CHUNK)?;
            streams.push(Box::new(
                entries.map(|entry| entry.map(|(key, entry)| (key, entry.settlement))),
            ));
        }
        streams.extend(
            earlier
                .map(|sealed| sealed.stream(&*site.directory, None, BLOCKS_PER_CHUNK))
                .transpose()?,
        );
        Union::of(streams)
    };
    let writer =
        BlockWriter::create(&*site.directory, label.file, throttle)?.leaving_free(kept_free);
    Sealed::write(writer, throttle, label, totals, records)
}

/// Checks every block, as the device has it.
pub(crate) fn scrub(
    site: &Site,
    throttle: &Throttle,
    label: Label,
    blocks: Range<u64>,
) -> Result<(), Halt> {
    let file = site.directory.open(label.file).map_err(|error| label.damage(error))?;
    for chunk in blocks::chunks(blocks, BLOCKS_PER_CHUNK) {
        let (offset, bytes) =
            (chunk.start * BLOCK_BYTES as u64, (chunk.end - chunk.start) * BLOCK_BYTES as u64);
        throttle.spend(bytes)?;
        file.uncache(offset, bytes);
        blocks::read(&*file, label, chunk)?;
        // Otherwise a pass over a year of files would push everything useful out of the cache.
        file.uncache(offset, bytes);
    }
    Ok(())
}

/// A removal that a crash undoes leaves an orphan, which the next start removes.
pub(crate) fn destroy(site: &Site, garbage: Garbage) -> io::Result<()> {
    drop(garbage.memory);
    garbage.files.into_iter().try_for_each(|file| remove_if_there(&*site.directory, file))
}

pub(crate) fn remove_if_there(directory: &dyn Directory, file: FileName) -> io::Result<()> {
    match directory.remove(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
