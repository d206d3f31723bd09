//! Group commit: a thread that writes and syncs whatever was committed since its last sync.
//!
//! While that thread has nothing to do, the caller may take its place and spare two wake-ups.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::files::{Directory, File, FileName};
use crate::log::LogWriter;
use crate::{Fatal, Seq, Wake};

/// After this long with nothing to write, an empty frame vouches for the last one.
const QUIET: Duration = Duration::from_millis(100);

/// Work for one pass: finish the current log, perhaps start another, and append to that.
#[derive(Default)]
struct Batch {
    /// New files that this batch refers to, and that nobody else has synced.
    files: Vec<Arc<dyn File>>,
    rotations: Vec<Rotation>,
    bytes: Vec<u8>,
    through: Seq,
}

struct Rotation {
    /// What remains to be written to the log before it.
    tail: Vec<u8>,
    name: FileName,
    snapshot: Vec<u8>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.rotations.is_empty() && self.bytes.is_empty()
    }

    /// Leaves the batch empty.
    fn write(&mut self, directory: &dyn Directory, log: &mut LogWriter) -> io::Result<()> {
        for file in self.files.drain(..) {
            file.sync()?;
            directory.sync()?;
        }
        for Rotation { tail, name, snapshot } in self.rotations.drain(..) {
            log.append(&tail)?;
            *log = LogWriter::create(directory, name, &snapshot)?;
        }
        log.append(&self.bytes)?;
        self.bytes.clear();
        Ok(())
    }
}

struct Queue {
    batch: Batch,
    /// Away while the thread writes, and gone for good after a failed write.
    log: Option<LogWriter>,
    /// Set while the last frame is one that matters.
    vouch_at: Option<Instant>,
    durable: Result<Seq, Fatal>,
    closing: bool,
}

impl Queue {
    fn note_synced(&mut self, through: Seq) {
        self.vouch_at = Some(Instant::now() + QUIET);
        if let Ok(durable) = &mut self.durable {
            *durable = through;
        }
    }
}

struct Shared {
    queue: Mutex<Queue>,
    filled: Condvar,
    wake: Wake,
}

impl Shared {
    fn fail(&self, fatal: Fatal) {
        let mut queue = self.queue.lock();
        if queue.durable.is_ok() {
            queue.durable = Err(fatal);
        }
        drop(queue);
        (self.wake)();
    }
}

pub(crate) struct Syncer {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Syncer {
    pub fn start(
        directory: Arc<dyn Directory>,
        log: LogWriter,
        interval: Duration,
        wake: Wake,
    ) -> io::Result<Self> {
        let queue = Queue {
            batch: Batch::default(),
            log: Some(log),
            vouch_at: Some(Instant::now() + QUIET),
            durable: Ok(0),
            closing: false,
        };
        let shared = Arc::new(Shared { queue: Mutex::new(queue), filled: Condvar::new(), wake });
        let worker = shared.clone();
        let thread = std::thread::Builder::new().name("disk-sync".into()).spawn(move || {
            // A sync that failed may have dropped its blocks, so a later success would prove nothing.
            if let Err(error) = run(&worker, &*directory, interval) {
                worker.fail(Fatal::new("writing the log", error));
            }
        })?;
        Ok(Self { shared, thread: Some(thread) })
    }

    pub fn append(&self, bytes: &[u8], through: Seq) {
        self.enqueue(through, |batch| batch.bytes.extend_from_slice(bytes));
    }

    /// Writes and syncs on the calling thread, unless that would overtake earlier work.
    pub fn append_here(&self, bytes: &[u8], through: Seq) {
        let mut queue = self.shared.queue.lock();
        let is_next =
            queue.durable.is_ok() && queue.batch.is_empty() && queue.batch.files.is_empty();
        let Some(mut log) = queue.log.take_if(|_| is_next) else {
            drop(queue);
            return self.append(bytes, through);
        };
        if let Err(error) = log.append(bytes) {
            drop(queue);
            return self.fail(Fatal::new("writing the log", error));
        }
        if queue.vouch_at.is_none() || log.is_running_short() {
            self.shared.filled.notify_one();
        }
        queue.log = Some(log);
        queue.note_synced(through);
    }

    pub fn rotate(&self, name: FileName, snapshot: Vec<u8>, through: Seq) {
        self.enqueue(through, |batch| {
            batch.rotations.push(Rotation {
                tail: std::mem::take(&mut batch.bytes),
                name,
                snapshot,
            });
        });
    }

    /// Syncs `file` and its name before anything that is appended from now on.
    pub fn sync_first(&self, file: Arc<dyn File>) {
        self.shared.queue.lock().batch.files.push(file);
    }

    /// Nothing that is appended from now on will be written.
    pub fn fail(&self, fatal: Fatal) {
        self.shared.fail(fatal);
    }

    fn enqueue(&self, through: Seq, add: impl FnOnce(&mut Batch)) {
        let mut queue = self.shared.queue.lock();
        if queue.durable.is_ok() {
            add(&mut queue.batch);
            queue.batch.through = through;
            // Free under load: the thread is then syncing or sleeping, not waiting here.
            self.shared.filled.notify_one();
        }
    }

    pub fn durable(&self) -> Result<Seq, Fatal> {
        self.shared.queue.lock().durable.clone()
    }

    pub fn queued_bytes(&self) -> usize {
        self.shared.queue.lock().batch.bytes.len()
    }

    /// Waits until all that was appended has been written, or has failed.
    pub fn close(&mut self) {
        self.shared.queue.lock().closing = true;
        self.shared.filled.notify_one();
        let _ended = self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for Syncer {
    fn drop(&mut self) {
        self.close();
    }
}

/// What the thread does next with the log.
enum LogWork {
    Write,
    Grow,
    Vouch,
}

/// Waits for work, and takes the log and the batch. `None` once the log is closed or has failed.
fn next_work(shared: &Shared, batch: &mut Batch) -> Option<(LogWork, LogWriter)> {
    let mut queue = shared.queue.lock();
    let work = loop {
        match queue.vouch_at {
            _ if !queue.batch.is_empty() => break LogWork::Write,
            Some(due) if queue.closing || Instant::now() >= due => break LogWork::Vouch,
            None if queue.closing => return None,
            _ if queue.log.as_ref()?.is_running_short() => break LogWork::Grow,
            Some(due) => _ = shared.filled.wait_until(&mut queue, due),
            None => shared.filled.wait(&mut queue),
        }
    };
    if matches!(work, LogWork::Write) {
        std::mem::swap(&mut queue.batch, batch);
    }
    Some((work, queue.log.take()?))
}

fn run(shared: &Shared, directory: &dyn Directory, interval: Duration) -> io::Result<()> {
    let mut batch = Batch::default();
    while let Some((work, mut log)) = next_work(shared, &mut batch) {
        let started = Instant::now();
        match work {
            LogWork::Write => batch.write(directory, &mut log)?,
            LogWork::Grow => log.grow()?,
            LogWork::Vouch => log.vouch()?,
        }
        let mut queue = shared.queue.lock();
        queue.log = Some(log);
        match work {
            LogWork::Write => {
                queue.note_synced(batch.through);
                drop(queue);
                (shared.wake)();
                std::thread::sleep(interval.saturating_sub(started.elapsed()));
            }
            LogWork::Grow => {}
            LogWork::Vouch => queue.vouch_at = None,
        }
    }
    Ok(())
}
