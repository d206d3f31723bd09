//! Everything that a node stores, in one redb file: Raft's vote and log, the state, and the deposits.
//!
//! One file means one order of writes. A transaction that is not synced becomes durable with the next
//! one that is, so the log is never cut before the state that replaces it is safe.

mod checked;
mod log;
#[cfg(test)]
pub mod simulated;
mod stubs;
#[cfg(test)]
mod tests;
mod trail;
mod tree;
mod trouble;
mod writer;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use quietmeter_files::Draft;
use quietmeter_ledger_client::message::{FORMAT, Format, OLDEST_SPOKEN};
use quietmeter_ledger_core::state::State;
use redb::{
    Database, DatabaseError, Durability, ReadTransaction, ReadableDatabase, ReadableTable,
    StorageError, TableDefinition, WriteTransaction,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::checked::{Checked, Device};
use self::trouble::Alarm;
pub use self::trouble::Trouble;
use crate::limits::{CACHE_BYTES, SLOW_SYNC_LASTS};
use crate::raft::{LogId, StoredMembership, Vote};

pub const FILE_NAME: &str = "ledger.redb";

const SINGLES: TableDefinition<&str, &[u8]> = TableDefinition::new("singles");

/// The state as of one log entry. With the deposits up to its size, it is a whole snapshot.
#[derive(Clone, Debug, PartialEq)]
pub struct Applied {
    pub last: Option<LogId>,
    pub membership: StoredMembership,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Node,
    Backup,
}

/// A value of which the file holds at most one.
pub trait Single: Serialize + DeserializeOwned {
    const KEY: &str;

    /// The first format in which this value can be read.
    fn format(&self) -> Format {
        OLDEST_SPOKEN
    }
}

/// The newest format of anything that the file has held, so that an older build refuses it by name.
#[derive(Serialize, Deserialize)]
struct FileFormat(Format);

/// The last entry that was cut from the log.
#[derive(Serialize, Deserialize)]
pub struct Purged(pub Option<LogId>);

impl Single for FileFormat {
    const KEY: &str = "format";
}
impl Single for Purpose {
    const KEY: &str = "purpose";
}
impl Single for Vote {
    const KEY: &str = "vote";
}
impl Single for Purged {
    const KEY: &str = "purged";
}
impl Single for Applied {
    const KEY: &str = "applied";

    fn format(&self) -> Format {
        self.state.format
    }
}

/// An open file. Clones share it.
#[derive(Clone)]
pub struct Disk {
    database: Arc<Database>,
    device: Checked,
    writer: writer::Writer,
    pub alarm: Alarm,
    /// When one of the slowest recent syncs ended, and how long it took.
    slowest_sync: Arc<Mutex<Option<(Instant, Duration)>>>,
}

pub struct Reading(ReadTransaction);
pub struct Writing(WriteTransaction);

impl Disk {
    /// Opens a node's file, or makes it. An error that the node can deal with is a [`Trouble`].
    pub fn open_for_node(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        let create = || {
            quietmeter_files::make_private_dir(directory)?;
            // Earlier releases let others read the file. Only its owner can change that.
            let _ = quietmeter_files::restrict(&path);
            Draft::remove_leftovers(&path)?;
            // Half of a new file, left by a full disk, would count as damage.
            if !path.exists() {
                let draft = Draft::of(&path)?;
                drop(Self::open(draft.path(), Purpose::Node)?);
                draft.create()?;
            }
            anyhow::Ok(())
        };
        create()
            .map_err(noting_fullness)
            .with_context(|| format!("cannot make {}", path.display()))?;
        let disk = Self::open(&path, Purpose::Node).map_err(|error| match is_damage(&error) {
            true => Trouble::Wrong(format!("{error:#}")).into(),
            false => error,
        })?;
        if disk.read_now(Reading::get)? == Some(Purpose::Backup) {
            bail!("{} is a backup: it must go through the restore command", path.display());
        }
        Ok(disk)
    }

    /// Checks every page's checksum. A file that does not exist is made, for `purpose`.
    pub fn open(path: &Path, purpose: Purpose) -> anyhow::Result<Self> {
        let open = || {
            let disk = Self::on(Device::file(quietmeter_files::open_private(path)?)?, purpose)?;
            quietmeter_files::sync_parent(path)?;
            anyhow::Ok(disk)
        };
        open().map_err(noting_fullness).with_context(|| format!("cannot open {}", path.display()))
    }

    fn on(device: Device, purpose: Purpose) -> anyhow::Result<Self> {
        let alarm = Alarm::default();
        let open = || {
            let device = Checked::new(device, alarm.clone());
            let mut builder = Database::builder();
            builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
            let database = builder.create_with_backend(device.clone())?.into();
            let disk = Self {
                database,
                device,
                writer: writer::Writer::start()?,
                alarm: alarm.clone(),
                slowest_sync: Arc::default(),
            };
            let format = disk.write_now(true, |disk| disk.prepare(purpose))?;
            if format > FORMAT {
                bail!("it is in format {format}, and this version reads up to format {FORMAT}");
            }
            Ok(disk)
        };
        open().map_err(|error| alarm.trouble().map_or(error, Into::into))
    }

    /// About the longest that a sync has taken lately.
    pub fn sync_time(&self) -> Duration {
        let recent =
            self.slowest_sync.lock().filter(|(ended, _)| ended.elapsed() < SLOW_SYNC_LASTS);
        recent.map_or(Duration::ZERO, |(_, took)| took)
    }

    /// Checks a stretch of the file against what was written, and returns where the next one begins.
    pub async fn scrub(&self, from: u64) -> io::Result<Option<u64>> {
        let device = self.device.clone();
        tokio::task::spawn_blocking(move || device.scrub(from)).await?
    }

    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Reading) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.clone();
        tokio::task::spawn_blocking(move || disk.read_now(read)).await?
    }

    /// One transaction, synced.
    pub async fn write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Writing) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.clone();
        self.writer.run(move || disk.write_now(true, write)).await
    }

    /// One transaction that a crash may undo.
    pub async fn write_unsynced<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Writing) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.clone();
        self.writer.run(move || disk.write_now(false, write)).await
    }

    fn read_now<T>(&self, read: impl FnOnce(&Reading) -> io::Result<T>) -> io::Result<T> {
        self.noting_failure(|| read(&Reading(self.database.begin_read().map_err(fault)?)))
    }

    fn write_now<T>(
        &self,
        sync: bool,
        write: impl FnOnce(&Writing) -> io::Result<T>,
    ) -> io::Result<T> {
        self.noting_failure(|| {
            let mut writing = Writing(self.database.begin_write().map_err(fault)?);
            if !sync {
                writing.0.set_durability(Durability::None).map_err(fault)?;
            }
            let value = write(&writing)?;
            let began = Instant::now();
            writing.0.commit().map_err(fault)?;
            // One that is nearly as slow takes its place, or the figure would lapse between two syncs.
            if sync && 2 * began.elapsed() >= self.sync_time() {
                *self.slowest_sync.lock() = Some((Instant::now(), began.elapsed()));
            }
            Ok(value)
        })
    }

    fn noting_failure<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        work().inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                self.alarm.raise(Trouble::Wrong(error.to_string()));
            }
        })
    }
}

impl Reading {
    pub fn get<T: Single>(&self) -> io::Result<Option<T>> {
        single(&self.0.open_table(SINGLES).map_err(fault)?)
    }
}

impl Writing {
    pub fn get<T: Single>(&self) -> io::Result<Option<T>> {
        single(&self.0.open_table(SINGLES).map_err(fault)?)
    }

    pub fn put<T: Single>(&self, value: &T) -> io::Result<()> {
        self.holds(value.format())?;
        self.insert(value)
    }

    fn insert<T: Single>(&self, value: &T) -> io::Result<()> {
        let mut table = self.0.open_table(SINGLES).map_err(fault)?;
        table.insert(T::KEY, &*encode(value)?).map(drop).map_err(fault)
    }

    /// Makes `applied` the start of a history in which nobody has voted yet.
    pub fn begin_history(&self, applied: &Applied) -> io::Result<()> {
        self.0.open_table(SINGLES).map_err(fault)?.remove(Vote::KEY).map_err(fault)?;
        self.put(&Purpose::Node)?;
        self.replace_log(applied, &[])
    }

    fn holds(&self, format: Format) -> io::Result<()> {
        let format = format.max(OLDEST_SPOKEN);
        if self.get()?.is_none_or(|FileFormat(held)| held < format) {
            self.insert(&FileFormat(format))?;
        }
        Ok(())
    }

    /// Makes whatever the file lacks, and returns its format. An older build ignores the new tables.
    fn prepare(&self, purpose: Purpose) -> io::Result<Format> {
        let format = match self.get()? {
            Some(FileFormat(format)) if format > FORMAT => return Ok(format),
            Some(FileFormat(format)) => format,
            None => {
                self.put(&purpose)?;
                OLDEST_SPOKEN
            }
        };
        self.append(&[])?;
        self.tree()?.finish()?;
        self.make_stubs()?;
        Ok(format)
    }
}

fn noting_fullness(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref().map(Trouble::of_device) {
        Some(Trouble::Full) => Trouble::Full.into(),
        _ => error,
    }
}

fn is_damage(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{InvalidData, UnexpectedEof};
    let garbled = |error: &io::Error| matches!(error.kind(), InvalidData | UnexpectedEof);
    match error.downcast_ref() {
        Some(DatabaseError::Storage(StorageError::Corrupted(_))) => true,
        // No version of this program wrote an older redb format, so the header is wrong.
        Some(DatabaseError::UpgradeRequired(_)) => true,
        Some(DatabaseError::Storage(StorageError::Io(error))) => garbled(error),
        _ => error.downcast_ref().is_some_and(garbled),
    }
}

fn fault(error: impl Into<redb::Error>) -> io::Error {
    io::Error::other(error.into())
}

fn single<T: Single>(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
) -> io::Result<Option<T>> {
    table.get(T::KEY).map_err(fault)?.map(|stored| decode(stored.value())).transpose()
}

/// For data that was read as it was written, and makes no sense.
pub fn wrong(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// Each value carries a checksum of its own, which also covers its time in redb's cache.
fn seal(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn unseal(sealed: &[u8]) -> io::Result<&[u8]> {
    match sealed.split_last_chunk() {
        Some((bytes, sum)) if crc32fast::hash(bytes).to_le_bytes() == *sum => Ok(bytes),
        _ => Err(wrong("a stored value fails its checksum")),
    }
}

fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map(seal).map_err(io::Error::other)
}

fn decode<T: DeserializeOwned>(sealed: &[u8]) -> io::Result<T> {
    postcard::from_bytes(unseal(sealed)?).map_err(io::Error::other)
}
