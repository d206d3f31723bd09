//! A *claim check* lets the repeat of a call collect the answer that its first try gave up waiting for (U8).
//!
//! Each is a file, named by the likeness of its request, with one line: `1 UNTIL TOKEN TURN 0 [GATEWAY]`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quietmeter_protocol::{Element, Resume};
use quietmeter_wallet_core::error::Result;

use super::files::{Files, failed, open_private};
use crate::clock::wall;
use crate::platform::{FileExt, fs};

const PREFIX: &str = "uncollected-";
const FORMAT: &str = "1";

/// The place of one request's claim check, whether or not it has one.
#[derive(Clone)]
pub(crate) struct ClaimCheck {
    path: PathBuf,
    life: Duration,
}

/// What is left to collect, if the file is whole and its time is not up.
fn read(path: &Path) -> Option<Resume> {
    let text = fs::read_to_string(path).ok()?;
    let (format, rest) = text.strip_suffix('\n')?.split_once(' ')?;
    let (until, resume) = rest.split_once(' ')?;
    Resume::parse(resume.as_bytes())
        .filter(|_| format == FORMAT && until.parse().is_ok_and(|it: u64| wall() < it))
}

impl ClaimCheck {
    /// One that is saved is good for `life`.
    pub fn of(files: &Files, likeness: Element, life: Duration) -> Self {
        Self { path: files.lock_path(&format!("{PREFIX}{likeness}")), life }
    }

    pub fn is_there(&self) -> bool {
        read(&self.path).is_some()
    }

    /// Call while the state is locked. It fails if a twin of the call has one, which must not be lost.
    pub fn save(&self, left: Resume) -> Result<()> {
        if self.is_there() {
            return Err(failed("write", &self.path)(std::io::ErrorKind::AlreadyExists.into()));
        }
        let line =
            format!("{FORMAT} {} {}\n", wall() + self.life.as_millis() as u64, left.to_header());
        let file = open_private(&self.path)?;
        let written = file.set_len(0).and_then(|()| file.write_all_at(line.as_bytes(), 0));
        written.and_then(|()| file.sync_data()).map_err(failed("write", &self.path))
    }

    /// Call while the state is locked, so that only one repeat gets it.
    pub fn take(&self) -> Option<Resume> {
        read(&self.path).filter(|_| fs::remove_file(&self.path).is_ok())
    }
}

/// Deletes those whose time is up. Call while the state is locked.
pub(crate) fn sweep(files: &Files) {
    for (_, path) in files.beside_the_locks(PREFIX).filter(|(_, path)| read(path).is_none()) {
        let _ = fs::remove_file(path);
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::Token;

    use super::*;

    #[test]
    fn a_check_is_taken_once_by_its_own_request_and_only_in_its_time() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::at(dir.path());
        files.prepare()?;
        let [own, late] = [(1u64, 60), (2, 0)]
            .map(|(it, life)| ClaimCheck::of(&files, it.into(), Duration::from_secs(life)));
        let left = Resume { token: Token([7; 16]), turn: 9, offset: 0, gateway: None };
        own.save(left).and(late.save(left))?;
        assert!(own.save(Resume { turn: 10, ..left }).is_err());
        sweep(&files);
        assert!(!late.path.exists() && own.take() == Some(left) && own.take().is_none());
        // Format 1, as it was first written.
        fs::write(&own.path, format!("1 {} {} 9 0\n", u64::MAX, "07".repeat(16))).unwrap();
        assert!(own.take() == Some(left));
        Ok(())
    }
}
