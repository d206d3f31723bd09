//! As much of `std::fs` as the wallet uses, over a copy in memory of the files in JavaScript's store.
//!
//! A [`transaction`] brings the copy up to date, and hands over its changes. Between two, it may lack what other
//! tabs have written, as any read does that is made without the lock. A file that the store has failed to write
//! is among the news of the next one, which undoes the change.

use std::collections::BTreeMap;
use std::ffi::OsString;
pub(crate) use std::fs::TryLockError;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::{SystemTime, host};

type Node = Arc<Mutex<Contents>>;

static FILES: Mutex<BTreeMap<PathBuf, Node>> = Mutex::new(BTreeMap::new());
/// Since the last transaction.
static REMOVED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static LOCKED_ELSEWHERE: Mutex<Vec<String>> = Mutex::new(Vec::new());
static IN_TRANSACTION: AtomicBool = AtomicBool::new(false);
/// Why the store cannot be had, while work is done [`without_the_store`].
static OUTAGE: Mutex<Option<String>> = Mutex::new(None);
static WRITES: AtomicU64 = AtomicU64::new(1);

/// A file's new end: all that it holds from `offset` on.
pub struct Change {
    /// Its path.
    pub name: String,
    /// So much of it is as before.
    pub offset: usize,
    /// `None` if the file is gone.
    pub bytes: Option<Vec<u8>>,
    /// It must outlast a power cut.
    pub is_synced: bool,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    /// The number of its last write.
    version: u64,
    /// From where the store has it otherwise.
    unsaved: Option<usize>,
    wants_a_sync: bool,
    /// How many of this instance's handles have it locked.
    locks: usize,
    is_exclusive: bool,
}

/// Takes in the `news`, does `work`, and returns all unsaved changes, in the order of their last writes, with the
/// files that are locked.
pub(super) fn transaction(
    news: Vec<Change>,
    locked_elsewhere: Vec<String>,
    work: impl FnOnce(),
) -> (Vec<Change>, Vec<String>) {
    for Change { name, offset, bytes, .. } in news {
        let mut files = FILES.lock();
        // Only its holder writes a locked file, so this is what a failed write has left.
        if let Some(mut own) = files.get(Path::new(&name)).map(|it| it.lock())
            && own.is_held()
        {
            own.unsaved = Some(0);
            continue;
        }
        let Some(bytes) = bytes else {
            files.remove(Path::new(&name));
            continue;
        };
        let mut file = files.entry(name.into()).or_default().lock();
        file.bytes.splice(offset.., bytes);
        file.version = WRITES.fetch_add(1, Relaxed);
    }
    *LOCKED_ELSEWHERE.lock() = locked_elsewhere;
    IN_TRANSACTION.store(true, Relaxed);
    work();
    IN_TRANSACTION.store(false, Relaxed);

    let name = |path: &PathBuf| path.to_string_lossy().into_owned();
    let (files, mut written, mut locked) = (FILES.lock(), BTreeMap::new(), Vec::new());
    for (path, file) in &*files {
        let mut file = file.lock();
        if let Some(offset) = file.unsaved.take() {
            let bytes = Some(file.bytes[offset..].to_vec());
            let is_synced = std::mem::take(&mut file.wants_a_sync);
            written.insert(file.version, Change { name: name(path), offset, bytes, is_synced });
        }
        locked.extend(file.is_held().then(|| name(path)));
    }
    let removed = std::mem::take(&mut *REMOVED.lock());
    let gone = removed.iter().filter(|path| !files.contains_key(*path));
    let gone =
        gone.map(|path| Change { name: name(path), offset: 0, bytes: None, is_synced: false });
    (written.into_values().chain(gone).collect(), locked)
}

/// Does `work` that can take no lock and replace no file, and is told the `cause` if it tries.
pub(super) fn without_the_store(cause: String, work: impl FnOnce()) {
    *OUTAGE.lock() = Some(cause);
    work();
    *OUTAGE.lock() = None;
}

fn check_for_an_outage() -> io::Result<()> {
    OUTAGE.lock().clone().map_or(Ok(()), |cause| Err(io::Error::other(cause)))
}

/// Whether this transaction has a write that must be durable.
pub(super) fn wants_a_sync() -> bool {
    FILES.lock().values().any(|file| file.lock().wants_a_sync)
}

fn save_soon() {
    if !IN_TRANSACTION.load(Relaxed) {
        host::want_store();
    }
}

impl Contents {
    fn is_held(&self) -> bool {
        self.locks > 0 && self.is_exclusive
    }

    fn changed_from(&mut self, offset: usize) {
        self.unsaved = Some(self.unsaved.unwrap_or(usize::MAX).min(offset).min(self.bytes.len()));
        self.version = WRITES.fetch_add(1, Relaxed);
        save_soon();
    }
}

fn find(path: &Path) -> io::Result<Node> {
    FILES.lock().get(path).cloned().ok_or(ErrorKind::NotFound.into())
}

pub(crate) struct File {
    path: PathBuf,
    node: Node,
    position: AtomicUsize,
    has_lock: AtomicBool,
}

/// The only options that the wallet opens a file with.
pub(crate) struct Appending;

pub(crate) struct Metadata {
    length: u64,
    pub(super) version: u64,
}

pub(crate) struct DirEntry(PathBuf);

pub(crate) trait FileExt {
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl File {
    fn on(path: &Path, node: Node) -> Self {
        Self { path: path.into(), node, position: 0.into(), has_lock: false.into() }
    }

    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self::on(path.as_ref(), find(path.as_ref())?))
    }

    /// The store hears of a new one only once it is written to.
    pub(super) fn open_or_make(path: &Path) -> io::Result<Self> {
        check_for_an_outage()?;
        Ok(Self::on(path, FILES.lock().entry(path.into()).or_default().clone()))
    }

    /// An empty one, which `path` names only after [`Self::put_in_place`].
    pub(super) fn draft(path: &Path) -> io::Result<Self> {
        check_for_an_outage().map(|()| Self::on(path, Node::default()))
    }

    pub(super) fn put_in_place(&self) {
        self.node.lock().changed_from(0);
        FILES.lock().insert(self.path.clone(), self.node.clone());
    }

    pub fn options() -> Appending {
        Appending
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        let file = self.node.lock();
        Ok(Metadata { length: file.bytes.len() as u64, version: file.version })
    }

    pub fn set_len(&self, length: u64) -> io::Result<()> {
        let mut file = self.node.lock();
        file.changed_from(length as usize);
        file.bytes.resize(length as usize, 0);
        Ok(())
    }

    pub fn set_modified(&self, _: SystemTime) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    /// The end of the transaction does it, before any task goes on. [`super::once_saved`] hears of a failure.
    pub fn sync_data(&self) -> io::Result<()> {
        assert!(IN_TRANSACTION.load(Relaxed), "only `blocking` work can make a write durable");
        self.node.lock().wants_a_sync = true;
        Ok(())
    }

    pub(super) fn is_locked_elsewhere(&self) -> bool {
        LOCKED_ELSEWHERE.lock().iter().any(|name| self.path == *name)
    }

    /// Other tabs learn of it when the transaction ends, so one that must exclude them is taken inside that.
    pub fn try_lock(&self) -> Result<(), TryLockError> {
        self.lock(true)
    }

    /// It excludes only this instance.
    pub fn try_lock_shared(&self) -> Result<(), TryLockError> {
        self.lock(false)
    }

    fn lock(&self, is_exclusive: bool) -> Result<(), TryLockError> {
        let mut file = self.node.lock();
        if self.is_locked_elsewhere() || file.locks > 0 && (is_exclusive || file.is_exclusive) {
            return Err(TryLockError::WouldBlock);
        }
        file.locks += usize::from(!self.has_lock.swap(true, Relaxed));
        file.is_exclusive = is_exclusive;
        Ok(())
    }

    pub fn unlock(&self) -> io::Result<()> {
        self.node.lock().locks -= usize::from(self.has_lock.swap(false, Relaxed));
        Ok(())
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let _ = self.unlock();
    }
}

impl std::fmt::Debug for File {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.path.fmt(f)
    }
}

impl FileExt for File {
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        io::Read::read(&mut self.node.lock().bytes.get(offset as usize..).unwrap_or_default(), into)
    }

    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        let is_whole = self.read_at(into, offset)? == into.len();
        is_whole.then_some(()).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut file, start) = (self.node.lock(), offset as usize);
        let length = file.bytes.len().max(start + bytes.len());
        file.changed_from(start);
        file.bytes.resize(length, 0);
        file.bytes[start..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}

impl io::Read for &File {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let read = self.read_at(into, self.position.load(Relaxed) as u64)?;
        self.position.fetch_add(read, Relaxed);
        Ok(read)
    }
}

impl io::Read for File {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        (&*self).read(into)
    }
}

impl io::Write for &File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let offset = self.position.fetch_add(bytes.len(), Relaxed);
        self.write_all_at(bytes, offset as u64).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl io::Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Appending {
    pub fn append(self, _: bool) -> Self {
        self
    }

    pub fn open(self, path: &Path) -> io::Result<File> {
        File::open(path).inspect(|file| file.position.store(file.node.lock().bytes.len(), Relaxed))
    }
}

impl Metadata {
    pub fn len(&self) -> u64 {
        self.length
    }

    pub fn modified(&self) -> io::Result<SystemTime> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl DirEntry {
    pub fn path(&self) -> PathBuf {
        self.0.clone()
    }

    pub fn file_name(&self) -> OsString {
        self.0.file_name().unwrap_or_default().into()
    }
}

pub(crate) fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    File::open(path)?.metadata()
}

pub(crate) use metadata as symlink_metadata;

pub(crate) fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    Ok(find(path.as_ref())?.lock().bytes.clone())
}

pub(crate) fn read_to_string(path: impl AsRef<Path>) -> io::Result<String> {
    String::from_utf8(read(path)?).map_err(io::Error::other)
}

pub(crate) fn read_dir(
    dir: impl AsRef<Path>,
) -> io::Result<std::vec::IntoIter<io::Result<DirEntry>>> {
    let files = FILES.lock();
    let inside = files.keys().filter(|path| path.parent() == Some(dir.as_ref()));
    Ok(Vec::from_iter(inside.map(|path| Ok(DirEntry(path.clone())))).into_iter())
}

pub(crate) fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    let (path, _) = FILES.lock().remove_entry(path.as_ref()).ok_or(ErrorKind::NotFound)?;
    REMOVED.lock().push(path);
    save_soon();
    Ok(())
}

pub(crate) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    File::on(to, find(from)?).put_in_place();
    remove_file(from)
}
