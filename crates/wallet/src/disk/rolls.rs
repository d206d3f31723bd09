//! Each proxy's [`Roll`], in a file that it keeps locked for as long as it runs. None is synced.
//!
//! The lock is POSIX's and not `flock`. Linux frees that kind before it closes a killed process's
//! sockets, so no app can repeat its request while the proxy still seems to be running. But such a lock
//! is the whole process's, and goes when any handle on the file is closed. So a process never opens the
//! files of its own proxies, and finds those in [`RUNNING`].

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read};
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::once::{Input, Once, ProxyId, Roll};

use super::files::{Files, failed, open_private};
use crate::clock::now;
use crate::platform::fs::{self, File};
use crate::platform::{FileExt, is_locked_by_a_process, lock_for_the_process};

const PREFIX: &str = "proxy-";

static RUNNING: Mutex<BTreeMap<ProxyId, Weak<RollFile>>> = Mutex::new(BTreeMap::new());

/// The roll of one of this process's proxies.
#[derive(Debug)]
pub(crate) struct RollFile {
    pub proxy: ProxyId,
    path: PathBuf,
    inner: Mutex<Inner>,
}

#[derive(Debug, Default)]
struct Inner {
    roll: Roll,
    /// From when the state first names this proxy.
    file: Option<File>,
    is_closed: bool,
}

fn path_of(files: &Files, proxy: ProxyId) -> PathBuf {
    files.lock_path(&format!("{PREFIX}{proxy:016x}"))
}

fn in_this_process(proxy: ProxyId) -> Option<Arc<RollFile>> {
    RUNNING.lock().get(&proxy)?.upgrade()
}

impl Inner {
    /// Writes one line over the last. After a failure the file says less, which costs no money.
    fn publish(&self) {
        let Some(file) = &self.file else { return };
        let json = serde_json::to_string(&self.roll).expect("it has only numbers");
        let line = format!("{} {json}\n", crc32fast::hash(json.as_bytes()));
        let _ = file.write_all_at(line.as_bytes(), 0);
    }
}

/// `None` if the line is torn, by a crash or by a write that is under way.
fn parse(bytes: &[u8]) -> Option<Roll> {
    let line = str::from_utf8(bytes.split(|byte| *byte == b'\n').next()?).ok()?;
    let (sum, json) = line.split_once(' ')?;
    serde_json::from_str(json).ok().filter(|_| sum.parse() == Ok(crc32fast::hash(json.as_bytes())))
}

impl RollFile {
    pub fn new(files: &Files) -> Arc<Self> {
        let proxy = rand::random();
        let own = Arc::new(Self { proxy, path: path_of(files, proxy), inner: Mutex::default() });
        let mut running = RUNNING.lock();
        running.retain(|_, it| it.strong_count() > 0);
        running.insert(proxy, Arc::downgrade(&own));
        own
    }

    /// Shows other processes that this proxy is running. Call while the state is locked, before an
    /// entry names it.
    pub fn announce(&self) -> Result<()> {
        let mut inner = self.inner.lock();
        if inner.file.is_none() && !inner.is_closed {
            let file = open_private(&self.path)?;
            lock_for_the_process(&file).map_err(failed("lock", &self.path))?;
            inner.file = Some(file);
            inner.publish();
        }
        Ok(())
    }

    /// It writes nothing, since a visit that a roll has yet to number counts as waiting.
    pub fn arrive(&self) -> u64 {
        self.inner.lock().roll.arrive()
    }

    pub fn change(&self, change: impl FnOnce(&mut Roll)) {
        let mut inner = self.inner.lock();
        if !inner.is_closed {
            change(&mut inner.roll);
            inner.publish();
        }
    }

    pub fn has_cuts(&self) -> bool {
        self.inner.lock().roll.has_cuts()
    }

    /// Leaves the roll as a kill would. Call before dropping calls whose apps have not left.
    pub fn close(&self) {
        let mut inner = self.inner.lock();
        (inner.file, inner.is_closed) = (None, true);
    }
}

/// A proxy's roll, and whether it is running.
fn read(files: &Files, proxy: ProxyId) -> Result<(Roll, bool)> {
    if let Some(own) = in_this_process(proxy) {
        let inner = own.inner.lock();
        return Ok((inner.roll.clone(), !inner.is_closed));
    }
    let (path, mut bytes) = (path_of(files, proxy), Vec::new());
    // The lock comes first, so that the roll of a proxy which has gone is its last.
    let is_running = File::open(&path).and_then(|mut file| {
        let is_running = is_locked_by_a_process(&file)?;
        file.read_to_end(&mut bytes).map(|_| is_running)
    });
    match is_running {
        Err(cause) if cause.kind() != ErrorKind::NotFound => Err(failed("read", &path)(cause)),
        is_running => Ok((parse(&bytes).unwrap_or_default(), is_running.unwrap_or(false))),
    }
}

/// Tells `once` of each roll that it needs. Call while the state is locked.
pub(crate) fn call(files: &Files, once: &mut Once) -> Result<()> {
    for proxy in once.proxies() {
        let (roll, is_running) = read(files, proxy)?;
        once.handle(now(), Input::Roll { proxy, roll, is_running });
    }
    once.handle(now(), Input::Tick);
    Ok(())
}

/// Deletes the rolls of proxies that have gone, unless `saved` needs them. Call while the state is locked.
pub(crate) fn sweep(files: &Files, saved: &Once) {
    let needed = saved.proxies();
    for (name, path) in files.beside_the_locks(PREFIX) {
        if let Ok(proxy) = ProxyId::from_str_radix(&name, 16)
            && !needed.contains(&proxy)
            && matches!(read(files, proxy), Ok((_, false)))
        {
            let _ = fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roll_that_is_half_written_over_is_the_old_one_the_new_one_or_none() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::at(dir.path());
        files.prepare()?;
        let own = RollFile::new(&files);
        let numbers = [(); 12].map(|()| own.arrive());
        own.announce()?;
        let old = fs::read(&own.path).unwrap();
        own.change(|roll| roll.leave(numbers[3], 0));
        let new = fs::read(&own.path).unwrap();
        assert!(parse(&old).is_some() && parse(&new).as_ref() == Some(&own.inner.lock().roll));
        for (start, end) in [(&old, &new), (&new, &old)] {
            for at in 0..old.len() {
                let torn = parse(&[&start[..at], &end[at..]].concat());
                assert!([parse(&old), parse(&new), None].contains(&torn), "{torn:?}");
            }
        }
        Ok(())
    }
}
