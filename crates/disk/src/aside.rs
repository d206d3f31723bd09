//! Files that a repair would delete, kept under a second name until it has finished.
//!
//! The other replicas may be damaged too, and what fails one checksum is nearly all still there. The
//! engine never serves from these files. They are for recovery by hand.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;

use crate::blocks;
use crate::epoch_records::EpochRecords;
use crate::files::{Directory, FileKind, FileName};
use crate::jobs::{Site, remove_if_there};
use crate::limits::{BLOCK_BYTES, BLOCKS_PER_CHUNK, MAX_LOGS_ASIDE};
use crate::throttle::Throttle;
use crate::upkeep::Upkeep;
use crate::worker::Worker;
use crate::{Seq, Wake};

pub(crate) struct Kept {
    names: BTreeSet<FileName>,
    /// How often damage has been found. New damage calls off a deletion that was asked for before it.
    occasions: u64,
}

impl Kept {
    pub fn among(names: &[FileName]) -> Self {
        let names = names.iter().copied().filter(|name| name.kind.is_aside()).collect();
        Self { names, occasions: 0 }
    }

    /// Syncs the new names, or a crash could keep the removal of the old ones and lose these.
    pub fn add(
        &mut self,
        directory: &dyn Directory,
        files: impl IntoIterator<Item = FileName>,
    ) -> io::Result<()> {
        let logs = self.names.iter().filter(|name| name.kind == FileKind::LogAside);
        if logs.count() >= MAX_LOGS_ASIDE {
            tracing::error!("no repair has finished for a long time: no more files are set aside");
            return Ok(());
        }
        for file in files {
            let aside = file.kind.aside().map(|kind| FileName { kind, ..file });
            if let Some(aside) = aside.filter(|aside| !self.names.contains(aside)) {
                match directory.link(file, aside) {
                    Ok(()) => _ = self.names.insert(aside),
                    // That may be the damage.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Err(error) => return Err(error),
                }
            }
        }
        tracing::warn!(files = self.names.len(), "keeping *.aside until the repair has finished");
        directory.sync()
    }
}

enum Release {
    All {
        occasions: u64,
    },
    /// Files with the same bytes as this one. Otherwise a blank start would need twice the disk.
    TwinsOf(FileName),
}

pub(crate) struct Aside {
    site: Arc<Site>,
    kept: Arc<Mutex<Kept>>,
    /// Some files are kept, and their deletion has not been asked for.
    holding: bool,
    /// If one of these is damaged again, it holds only what was copied from peers.
    epochs: BTreeSet<(ShardId, Epoch)>,
    /// Each waits for a commit to be durable.
    waiting: VecDeque<(Seq, Release)>,
    busy: bool,
    results: mpsc::Receiver<io::Result<()>>,
    worker: Worker<io::Result<()>>,
}

impl Aside {
    pub fn start(kept: Kept, upkeep: &Upkeep, wake: Wake) -> io::Result<Self> {
        let (site, (sender, results)) = (upkeep.site.clone(), mpsc::channel());
        Ok(Self {
            worker: Worker::start(
                "disk-aside",
                site.clone(),
                upkeep.background_pace(),
                sender,
                wake,
            )?,
            site,
            holding: !kept.names.is_empty(),
            kept: Arc::new(Mutex::new(kept)),
            epochs: BTreeSet::new(),
            waiting: VecDeque::new(),
            busy: false,
            results,
        })
    }

    pub fn files(&self) -> usize {
        self.kept.lock().names.len()
    }

    pub fn is_holding(&self) -> bool {
        self.holding
    }

    pub fn is_idle(&self) -> bool {
        !self.busy && self.waiting.is_empty()
    }

    /// The logs and their catalogues too, which hold the epoch's newest settlements and say where its sections are.
    pub fn keep(&mut self, shard: ShardId, epoch: Epoch, records: &EpochRecords) -> io::Result<()> {
        if !self.epochs.insert((shard, epoch)) {
            return Ok(());
        }
        let (directory, mut kept) = (&*self.site.directory, self.kept.lock());
        (self.holding, kept.occasions) = (true, kept.occasions + 1);
        let logs = directory
            .list()?
            .into_iter()
            .filter(|name| matches!(name.kind, FileKind::Log | FileKind::Catalogue));
        kept.add(directory, logs.chain(records.extents().map(|(label, _)| label.file)))
    }

    pub fn release_all(&mut self, commit: impl FnOnce() -> Seq) {
        if std::mem::take(&mut self.holding) {
            self.epochs.clear();
            let occasions = self.kept.lock().occasions;
            self.waiting = [(commit(), Release::All { occasions })].into();
        }
    }

    pub fn release_twins(&mut self, imported: FileName, commit: impl FnOnce() -> Seq) {
        if self.holding {
            self.waiting.push_back((commit(), Release::TwinsOf(imported)));
        }
    }

    pub fn poll(&mut self, durable: Seq) -> io::Result<()> {
        if self.busy {
            let Ok(result) = self.results.try_recv() else { return Ok(()) };
            self.busy = false;
            result?;
        }
        if let Some((_, release)) = self.waiting.pop_front_if(|(commit, _)| *commit <= durable) {
            let kept = self.kept.clone();
            self.worker
                .run(move |site, throttle| delete(&*site.directory, throttle, &kept, release));
            self.busy = true;
        }
        Ok(())
    }
}

fn delete(
    directory: &dyn Directory,
    throttle: &Throttle,
    kept: &Mutex<Kept>,
    release: Release,
) -> io::Result<()> {
    let (names, occasions) = {
        let kept = kept.lock();
        (kept.names.clone(), kept.occasions)
    };
    for name in names {
        let occasions = match release {
            Release::All { occasions } => occasions,
            Release::TwinsOf(file) if is_twin(directory, throttle, name, file).unwrap_or(false) => {
                occasions
            }
            Release::TwinsOf(_) => continue,
        };
        // The slow part of deleting then comes when this is closed, outside the lock.
        let _handle = directory.open(name);
        let mut kept = kept.lock();
        if kept.occasions != occasions {
            break;
        }
        remove_if_there(directory, name)?;
        kept.names.remove(&name);
    }
    Ok(())
}

fn is_twin(
    directory: &dyn Directory,
    throttle: &Throttle,
    aside: FileName,
    sealed: FileName,
) -> io::Result<bool> {
    // A file is no spare copy of itself.
    if aside.kind != FileKind::SealedAside || aside.number == sealed.number {
        return Ok(false);
    }
    let files = [directory.open(aside)?, directory.open(sealed)?];
    let size = files[0].size()?;
    if size != files[1].size()? {
        return Ok(false);
    }
    let count = size / BLOCK_BYTES as u64;
    // The first block alone rules out every other epoch's file.
    for chunk in std::iter::once(0..1).chain(blocks::chunks(1..count, BLOCKS_PER_CHUNK)) {
        let bytes = (chunk.end - chunk.start) * BLOCK_BYTES as u64;
        throttle.spend(bytes)?;
        let mut read = [vec![0; bytes as usize], vec![0; bytes as usize]];
        for (file, into) in files.iter().zip(&mut read) {
            file.read(chunk.start * BLOCK_BYTES as u64, into)?;
        }
        if read[0] != read[1] {
            return Ok(false);
        }
    }
    Ok(true)
}
