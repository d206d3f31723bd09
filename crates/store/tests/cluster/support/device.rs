//! A device under a node's real files, which counts their reads and can make a sync hang.
//!
//! It never syncs the real files. A node syncs on its serving thread only while syncs are quick, which
//! a busy machine's disk need not be.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use quietmeter_disk::{Directory, File, FileKind, FileName, LockedDirectory, Space};
use quietmeter_store::Mount;

/// The names of the two threads that sync the log.
pub const SERVING_THREAD: &str = "store";
pub const SYNCING_THREAD: &str = "disk-sync";

#[derive(Clone, Default)]
pub struct Device(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
pub struct State {
    pub sealed_read_takes: Duration,
    pub log_sync_takes: Duration,
    /// In place of what the file system says.
    pub space: Option<Space>,
    pub sealed_reads: u32,
    pub sealed_reads_while_serving: u32,
    hang: Hang,
    /// All that was written to logs, and how much of it a finished sync covers.
    logged: Vec<u8>,
    synced: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Hang {
    #[default]
    No,
    Awaits(&'static str),
    Begun,
}

/// The syncs return when this is dropped.
pub struct Hung(Device);

fn is_on(thread: &str) -> bool {
    std::thread::current().name() == Some(thread)
}

impl Device {
    pub fn mount(&self) -> Mount {
        let device = self.clone();
        Arc::new(move |directory| Arc::new(Mounted { directory, device: device.clone() }))
    }

    pub fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        self.0.0.lock()
    }

    /// Returns once `thread` is stuck in a sync of the log.
    pub async fn hang(&self, thread: &'static str) -> Hung {
        self.state().hang = Hang::Awaits(thread);
        let hung = Hung(self.clone());
        quietmeter_testkit::until("a sync hangs", async || self.state().hang == Hang::Begun).await;
        hung
    }

    /// How often `bytes` occur in what a power cut would leave of the logs.
    pub fn synced_copies(&self, bytes: &[u8]) -> usize {
        let state = self.state();
        state.logged[..state.synced].windows(bytes.len()).filter(|found| *found == bytes).count()
    }

    fn sync_log(&self) {
        let mut state = self.state();
        let (covered, takes) = (state.logged.len(), state.log_sync_takes);
        if matches!(state.hang, Hang::Awaits(thread) if is_on(thread)) {
            state.hang = Hang::Begun;
        }
        self.0.1.wait_while(&mut state, |state| state.hang == Hang::Begun);
        drop(state);
        std::thread::sleep(takes);
        self.state().synced = covered;
    }

    fn read_sealed(&self) {
        let mut state = self.state();
        state.sealed_reads += 1;
        state.sealed_reads_while_serving += u32::from(is_on(SERVING_THREAD));
        let takes = state.sealed_read_takes;
        drop(state);
        std::thread::sleep(takes);
    }
}

impl Drop for Hung {
    fn drop(&mut self) {
        self.0.state().hang = Hang::No;
        self.0.0.1.notify_all();
    }
}

struct Mounted {
    directory: LockedDirectory,
    device: Device,
}

impl Mounted {
    fn watch(&self, name: FileName, file: Arc<dyn File>) -> Arc<dyn File> {
        // A log is made under a temporary name.
        let kind = if name.kind == FileKind::Temporary { FileKind::Log } else { name.kind };
        Arc::new(Watched { file, kind, device: self.device.clone() })
    }
}

impl Directory for Mounted {
    fn list(&self) -> io::Result<Vec<FileName>> {
        self.directory.list()
    }

    fn create(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        Ok(self.watch(name, self.directory.create(name)?))
    }

    fn open(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        Ok(self.watch(name, self.directory.open(name)?))
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.directory.rename(from, to)
    }

    fn link(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.directory.link(from, to)
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        self.directory.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        self.device.state().space.map_or_else(|| self.directory.space(), Ok)
    }
}

struct Watched {
    file: Arc<dyn File>,
    kind: FileKind,
    device: Device,
}

impl File for Watched {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        if self.kind == FileKind::Sealed {
            self.device.read_sealed();
        }
        self.file.read(offset, into)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.kind == FileKind::Log {
            self.device.state().logged.extend(bytes);
        }
        self.file.write(offset, bytes)
    }

    fn write_zeros(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.file.write_zeros(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        if self.kind == FileKind::Log {
            self.device.sync_log();
        }
        Ok(())
    }
}
