//! Stands between the engine and its directory, so that no error is believed too soon or forgotten.
//!
//! Linux reports a failed write-back once, to whichever sync of a descriptor comes first, and drops
//! the blocks. Any later sync succeeds and proves nothing.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::files::{Directory, File, FileName, Space};
use crate::limits::READ_PAUSES;

/// A directory or file whose reads are tried again, and whose syncs all fail once one has.
pub(crate) struct Careful<T: ?Sized> {
    inner: Arc<T>,
    failed_sync: Mutex<Option<String>>,
}

impl<T: ?Sized> Careful<T> {
    pub fn new(inner: Arc<T>) -> Arc<Self> {
        Arc::new(Self { inner, failed_sync: Mutex::new(None) })
    }

    /// The lock is held throughout, or a second thread could succeed before the first had told.
    fn sync_by(&self, sync: fn(&T) -> io::Result<()>) -> io::Result<()> {
        let mut failed = self.failed_sync.lock();
        match &*failed {
            Some(cause) => Err(io::Error::other(cause.clone())),
            None => sync(&self.inner).inspect_err(|error| *failed = Some(error.to_string())),
        }
    }
}

/// Whether the device or the file system could not produce the bytes.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

fn persistently<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for pause in READ_PAUSES {
        match read() {
            Err(error) if is_unreadable(&error) => {
                tracing::warn!(%error, "a read failed: trying again");
                std::thread::sleep(pause);
            }
            result => return result,
        }
    }
    read()
}

impl Directory for Careful<dyn Directory> {
    fn list(&self) -> io::Result<Vec<FileName>> {
        persistently(|| self.inner.list())
    }

    fn create(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        Ok(Careful::new(self.inner.create(name)?))
    }

    fn open(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        Ok(Careful::new(persistently(|| self.inner.open(name))?))
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn link(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.inner.link(from, to)
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        self.inner.remove(name)
    }

    /// Other files' names were at stake too, so this must not pass for one job's lack of room.
    fn sync(&self) -> io::Result<()> {
        self.sync_by(Directory::sync).map_err(io::Error::other)
    }

    fn space(&self) -> io::Result<Space> {
        persistently(|| self.inner.space())
    }
}

impl File for Careful<dyn File> {
    fn size(&self) -> io::Result<u64> {
        persistently(|| self.inner.size())
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        persistently(|| self.inner.read(offset, into))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_by(File::sync)
    }

    fn write_zeros(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.inner.write_zeros(offset, bytes)
    }

    fn uncache(&self, offset: u64, bytes: u64) {
        self.inner.uncache(offset, bytes);
    }
}
