//! One file of a shelf: a line with the format, and then records. They all go when it does.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quietmeter_protocol::STALL_TIME;

use crate::limits::PARKED_TIME;
use crate::rows::parking::record::{Id, LABEL_BYTES, label};
use crate::rows::waybills::Name;

pub const FORMAT: &[u8] = b"quietmeter parked answers 1\n";

pub struct Segment {
    pub path: Arc<Path>,
    pub bytes: u64,
    pub goes_at: Instant,
    /// The start of each one's name, its offset, and the start of its salt.
    records: BTreeSet<(u64, u32, u32)>,
    /// The records from this offset on may be on too few disks.
    owed_from: Option<u32>,
}

/// Where a record lies.
pub struct Place(Arc<Path>, u32);

impl Place {
    /// It blocks.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let (file, at) = (File::open(&self.0)?, self.1.into());
        let mut record = vec![0; label_at(&file, at)?.ok_or(io::ErrorKind::InvalidData)?.1];
        file.read_exact_at(&mut record, at).map(|()| record)
    }
}

fn label_at(file: &File, at: u64) -> io::Result<Option<(Id, usize)>> {
    let mut bytes = [0; LABEL_BYTES];
    file.read_exact_at(&mut bytes, at).map(|()| label(&bytes))
}

impl Segment {
    pub fn new(path: PathBuf, goes_at: Instant) -> Self {
        let (path, bytes) = (path.into(), FORMAT.len() as u64);
        Self { path, bytes, goes_at, records: BTreeSet::new(), owed_from: None }
    }

    /// One that cannot be read, or has another format, is empty until its time is up.
    pub fn read(path: PathBuf, now: Instant) -> io::Result<Self> {
        let (metadata, mut at, mut format) =
            (path.metadata()?, FORMAT.len() as u64, [0; FORMAT.len()]);
        // Callers may have been waiting for this start, and the date may be wrong.
        let left = PARKED_TIME.saturating_sub(metadata.modified()?.elapsed().unwrap_or_default());
        let mut segment = Self::new(path, now + left.max(STALL_TIME));
        if let Ok(file) = File::open(&segment.path)
            && file.read_exact_at(&mut format, 0).is_ok()
            && format == FORMAT
        {
            while let Ok(Some((id, length))) = label_at(&file, at)
                && at + length as u64 <= metadata.len()
            {
                segment.note(id, at);
                at += length as u64;
            }
        }
        Ok(Self { bytes: metadata.len(), ..segment })
    }

    /// The record is at this offset.
    pub fn note(&mut self, Id(name, salt): Id, at: u64) {
        self.records.extend(at.try_into().map(|at| (name, at, salt)));
    }

    pub fn age(&self, now: Instant) -> Duration {
        PARKED_TIME.saturating_sub(self.goes_at.saturating_duration_since(now))
    }

    fn named(&self, name: u64) -> impl DoubleEndedIterator<Item = (u32, u32)> {
        let named = self.records.range((name, 0, 0)..=(name, u32::MAX, u32::MAX));
        named.map(|(_, at, salt)| (*at, *salt))
    }

    pub fn places(&self, name: Name) -> impl DoubleEndedIterator<Item = Place> {
        self.named(Id::start_of(name)).map(|(at, _)| Place(self.path.clone(), at))
    }

    fn offset_of(&self, Id(name, salt): Id) -> Option<u32> {
        self.named(name).find(|it| it.1 == salt).map(|it| it.0)
    }

    pub fn has(&self, id: Id) -> bool {
        self.offset_of(id).is_some()
    }

    /// False, with nothing done, if it lacks that record.
    pub fn owe(&mut self, id: Id) -> bool {
        let at = self.offset_of(id);
        self.owed_from = at.into_iter().chain(self.owed_from).min();
        at.is_some()
    }

    pub fn owe_all(&mut self) {
        self.owed_from = Some(0);
    }

    pub fn owes(&self) -> bool {
        self.owed_from.is_some()
    }

    /// In the order of the file.
    pub fn take_owed(&mut self) -> Vec<(Id, Place)> {
        let Some(from) = self.owed_from.take() else { return Vec::new() };
        let mut owed = Vec::from_iter(self.records.iter().filter(|(_, at, _)| *at >= from));
        owed.sort_unstable_by_key(|(_, at, _)| *at);
        let place = |&(name, at, salt)| (Id(name, salt), Place(self.path.clone(), at));
        owed.into_iter().map(place).collect()
    }
}
