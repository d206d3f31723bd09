//! What is done to a node's files.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use quietmeter::local::NodeProcess;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

pub fn files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
    }
    found.sort();
    Ok(found)
}

pub fn empty(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    Ok(fs::create_dir_all(directory)?)
}

pub fn replace(directory: &Path, with: &Path) -> Result<()> {
    empty(directory)?;
    for file in files(with)? {
        let copy = directory.join(file.strip_prefix(with)?);
        fs::create_dir_all(copy.parent().expect("it lies in the directory"))?;
        fs::copy(&file, copy)?;
    }
    Ok(())
}

/// Makes every write of a running node fail, as on a full disk, or lets them succeed again. It sets
/// the process's limit on file size, which unlike a small file system needs no privilege.
pub fn set_full(process: &mut NodeProcess, full: bool) -> Result<()> {
    let Some(pid) = process.pid().and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else {
        return Ok(());
    };
    let usual = getrlimit(Resource::Fsize);
    let limit = Rlimit { current: if full { Some(0) } else { usual.current }, ..usual };
    match prlimit(Some(pid), Resource::Fsize, limit) {
        // It has just ended.
        Ok(_) | Err(Errno::SRCH) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Whether a ledger node has given up its file since the last call.
pub fn take_ledger_set_aside(directory: &Path) -> bool {
    fs::remove_file(directory.join("ledger.damaged")).is_ok()
}

/// Flips bits where there is data: much of a log or a database is zeros that nothing reads.
pub fn flip_bits(directory: &Path, random: &mut StdRng) -> Result<()> {
    let files = files(directory)?;
    for _ in 0..random.random_range(1..=4) {
        let Some(path) = files.choose(random) else { break };
        // A running node may have deleted it since.
        let (Ok(bytes), Ok(file)) = (fs::read(path), File::options().write(true).open(path)) else {
            continue;
        };
        let used: Vec<_> = (0..bytes.len()).filter(|at| bytes[*at] != 0).collect();
        if let Some(&at) = used.choose(random) {
            file.write_all_at(&[bytes[at] ^ (1 << random.random_range(0..8))], at as u64)?;
        }
    }
    Ok(())
}
