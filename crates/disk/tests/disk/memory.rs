//! A directory in memory that records every step, and can show what a power cut would leave.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use quietmeter_disk::{Directory, File, FileKind, FileName, Space};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

const SECTOR_BYTES: usize = 512;

pub type Image = BTreeMap<FileName, Vec<u8>>;

/// Files are known by the name that they were made with.
#[derive(Clone)]
pub enum Step {
    Create(FileName),
    Rename(FileName, FileName),
    /// A second name for the file that was made with the first.
    Link(FileName, FileName),
    Remove(FileName),
    SyncDirectory,
    Write(FileName, usize, Vec<u8>),
    Sync(FileName),
    /// As Linux does, it drops the unsynced writes, though they can still be read.
    FailedSync(FileName),
    /// Not the engine's: the test was told that this many of its operations are durable.
    Confirmed(usize),
}

/// What the device holds, and what is still on its way there.
#[derive(Default)]
pub struct Device {
    names: BTreeMap<FileName, FileName>,
    contents: Image,
    unsynced: Vec<Step>,
}

impl Device {
    fn persist(&mut self, step: &Step) {
        match *step {
            Step::Create(name) => drop(self.names.insert(name, name)),
            Step::Rename(from, to) => {
                self.names.remove(&from);
                self.names.insert(to, from);
            }
            Step::Link(origin, to) => drop(self.names.insert(to, origin)),
            Step::Remove(name) => drop(self.names.remove(&name)),
            Step::Write(file, offset, ref bytes) => {
                let contents = self.contents.entry(file).or_default();
                contents.resize(contents.len().max(offset + bytes.len()), 0);
                contents[offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Step::Sync(_) | Step::FailedSync(_) | Step::SyncDirectory | Step::Confirmed(_) => {}
        }
    }

    pub fn after(steps: &[Step]) -> Self {
        let mut device = Self::default();
        steps.iter().for_each(|step| device.take(step));
        device
    }

    pub fn take(&mut self, step: &Step) {
        if let Step::FailedSync(file) = step {
            return self.unsynced.retain(|it| !matches!(it, Step::Write(to, ..) if to == file));
        }
        let covered = |earlier: &mut Step| match (step, earlier) {
            (Step::Sync(file), Step::Write(written, ..)) => file == written,
            (Step::SyncDirectory, earlier) => !matches!(earlier, Step::Write(..)),
            _ => false,
        };
        let synced: Vec<_> = self.unsynced.extract_if(.., covered).collect();
        synced.iter().for_each(|step| self.persist(step));
        if !matches!(step, Step::Sync(_) | Step::SyncDirectory | Step::Confirmed(_)) {
            self.unsynced.push(step.clone());
        }
    }

    /// Each unsynced sector and change of name survives with the odds `luck`.
    pub fn after_power_cut(&self, luck: f64, rng: &mut ChaCha8Rng) -> Image {
        let mut left = Self {
            names: self.names.clone(),
            contents: self.image_by_origin(),
            unsynced: Vec::new(),
        };
        for step in &self.unsynced {
            if let Step::Write(file, offset, bytes) = step {
                let (head, rest) =
                    bytes.split_at((SECTOR_BYTES - offset % SECTOR_BYTES).min(bytes.len()));
                let mut at = *offset;
                for sector in std::iter::once(head).chain(rest.chunks(SECTOR_BYTES)) {
                    if rng.random_bool(luck) {
                        left.persist(&Step::Write(*file, at, sector.to_vec()));
                    }
                    at += sector.len();
                }
            } else if rng.random_bool(luck) {
                left.persist(step);
            }
        }
        left.image()
    }

    /// Cuts the power after each step, with no luck, some and all. `check` gets what is left, and the
    /// last count that was confirmed. Most steps change neither, and no case is checked twice in a row.
    pub fn cut_after_each<'a>(
        steps: impl Iterator<Item = &'a Step>,
        mut check: impl FnMut(Image, usize) -> Result<(), String>,
    ) -> Result<(), String> {
        let (mut device, mut confirmed) = (Self::default(), 0);
        let (mut rng, mut checked) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
        for (index, step) in steps.enumerate() {
            device.take(step);
            if let Step::Confirmed(count) = step {
                confirmed = *count;
                checked.clear();
            }
            let before = std::mem::take(&mut checked);
            for luck in [0.0, 0.6, 1.0] {
                let image = device.after_power_cut(luck, &mut rng);
                if !before.contains(&image) && !checked.contains(&image) {
                    let outcome = check(image.clone(), confirmed);
                    outcome.map_err(|why| format!("after step {index}, luck {luck}: {why}"))?;
                }
                checked.push(image);
            }
        }
        Ok(())
    }

    /// Leaves out files that no name can lead to any more.
    fn image_by_origin(&self) -> Image {
        let unsynced = self.unsynced.iter().filter_map(|step| match step {
            Step::Create(origin) | Step::Link(origin, _) => Some(origin),
            _ => None,
        });
        let reachable = self.names.values().chain(unsynced);
        reachable.filter_map(|origin| Some((*origin, self.contents.get(origin)?.clone()))).collect()
    }

    fn used(&self) -> usize {
        let origins: BTreeSet<_> = self.names.values().collect();
        origins.into_iter().filter_map(|origin| self.contents.get(origin)).map(Vec::len).sum()
    }

    fn image(&self) -> Image {
        let contents = |origin| self.contents.get(origin).cloned().unwrap_or_default();
        self.names.iter().map(|(&name, origin)| (name, contents(origin))).collect()
    }
}

#[derive(Default)]
pub struct Inside {
    /// What a running process sees, synced or not.
    cache: Device,
    pub steps: Vec<Step>,
    pub reads: u64,
    /// The step with this number fails, by default as on a full disk. Later ones succeed.
    pub fail_step: Option<usize>,
    pub fail_with: Option<Errno>,
    /// The name of the thread that met that failure.
    pub failed_thread: Option<String>,
    /// A write fails if it would take all files together past this many bytes.
    pub capacity: Option<usize>,
    /// As a quota does.
    pub hides_capacity: bool,
    /// The next sync of a file of this kind fails, and its unsynced writes never reach the device.
    pub fail_sync: Option<FileKind>,
    /// So many of the next reads and openings fail.
    pub failing_reads: u32,
    /// So many of the next reads come back with a bit flipped.
    pub garbled_reads: u32,
    pub refuse_to_link: bool,
    pub refuse_to_open: Option<Errno>,
}

impl Inside {
    fn may_fail_read(&mut self) -> io::Result<()> {
        let Some(left) = self.failing_reads.checked_sub(1) else { return Ok(()) };
        self.failing_reads = left;
        Err(Errno::IO.into())
    }
}

#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<Inside>>);

impl Memory {
    pub fn holding(image: Image) -> Self {
        let names = image.keys().map(|&name| (name, name)).collect();
        let memory = Self::default();
        memory.inside().cache = Device { names, contents: image, unsynced: Vec::new() };
        memory
    }

    pub fn inside(&self) -> MutexGuard<'_, Inside> {
        self.0.lock()
    }

    pub fn image(&self) -> Image {
        self.inside().cache.image()
    }

    pub fn used(&self) -> usize {
        self.inside().cache.used()
    }

    pub fn files(&self, kind: FileKind) -> Vec<(FileName, Vec<u8>)> {
        self.image().into_iter().filter(|(name, _)| name.kind == kind).collect()
    }

    pub fn flip_bit(&self, name: FileName, bit: usize) {
        self.inside().cache.contents.get_mut(&name).unwrap()[bit / 8] ^= 1 << (bit % 8);
    }

    fn step(&self, step: Step) -> io::Result<()> {
        let mut inside = self.inside();
        let number = inside.steps.len();
        if inside.fail_step.take_if(|failing| *failing <= number).is_some() {
            inside.failed_thread = std::thread::current().name().map(str::to_owned);
            if let Step::Sync(file) = step {
                inside.steps.push(Step::FailedSync(file));
            }
            return Err(inside.fail_with.unwrap_or(Errno::NOSPC).into());
        }
        if let Step::Sync(file) = step
            && inside.fail_sync.take_if(|kind| *kind == file.kind).is_some()
        {
            inside.steps.push(Step::FailedSync(file));
            return Err(Errno::IO.into());
        }
        if let (Step::Write(file, offset, bytes), Some(capacity)) = (&step, inside.capacity) {
            let used = inside.cache.used();
            let more = (offset + bytes.len()).saturating_sub(inside.cache.contents[file].len());
            if used + more > capacity {
                return Err(Errno::NOSPC.into());
            }
        }
        inside.cache.persist(&step);
        inside.steps.push(step);
        Ok(())
    }
}

impl Directory for Memory {
    fn list(&self) -> io::Result<Vec<FileName>> {
        Ok(self.inside().cache.names.keys().copied().collect())
    }

    fn create(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        assert!(!self.list()?.contains(&name), "{name} was made twice");
        self.step(Step::Create(name))?;
        self.inside().cache.contents.insert(name, Vec::new());
        Ok(Arc::new(Handle(self.clone(), name)))
    }

    fn open(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        let mut inside = self.inside();
        inside.may_fail_read()?;
        inside.refuse_to_open.map_or(Ok(()), Err)?;
        Ok(Arc::new(Handle(self.clone(), *inside.cache.names.get(&name).ok_or(Errno::NOENT)?)))
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.step(Step::Rename(from, to))
    }

    fn link(&self, from: FileName, to: FileName) -> io::Result<()> {
        assert!(!self.list()?.contains(&to), "{to} was made twice");
        if self.inside().refuse_to_link {
            return Err(Errno::NOSPC.into());
        }
        let origin = *self.inside().cache.names.get(&from).ok_or(Errno::NOENT)?;
        self.step(Step::Link(origin, to))
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        self.step(Step::Remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.step(Step::SyncDirectory)
    }

    fn space(&self) -> io::Result<Space> {
        let inside = self.inside();
        let Some(total) = inside.capacity.filter(|_| !inside.hides_capacity) else {
            return Ok(Space { free: 1 << 40, total: 1 << 40 });
        };
        Ok(Space { free: total.saturating_sub(inside.cache.used()) as u64, total: total as u64 })
    }
}

struct Handle(Memory, FileName);

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.inside().cache.contents[&self.1].len() as u64)
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let mut inside = self.0.inside();
        inside.reads += 1;
        inside.may_fail_read()?;
        let bytes =
            inside.cache.contents[&self.1].get(offset as usize..offset as usize + into.len());
        into.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        if let Some(left) = inside.garbled_reads.checked_sub(1) {
            inside.garbled_reads = left;
            into[30] ^= 1;
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.step(Step::Write(self.1, offset as usize, bytes.to_vec()))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.step(Step::Sync(self.1))
    }
}
