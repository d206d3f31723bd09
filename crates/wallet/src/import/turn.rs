//! The one lock of an import. The system releases it when a process is killed, and others take it from one that is
//! suspended.

use std::path::Path;
use std::sync::Arc;

use quietmeter_wallet_core::error::Result;
use tokio::task::JoinHandle;

use crate::disk::files::{failed, open_private};
use crate::disk::lock::try_lock;
use crate::home::Home;
use crate::limits;
use crate::platform::fs::{self, File};
use crate::platform::{Instant, SystemTime, sleep};

pub(super) struct Turn {
    pub file: LockedFile,
    pulse: JoinHandle<()>,
}

/// It is empty unless another process has taken over.
#[derive(Clone)]
pub(super) struct LockedFile(Arc<File>);

impl Turn {
    pub async fn take(home: &Home) -> Result<Self> {
        let (mut seen, mut since) = (None, Instant::now());
        loop {
            let path = home.files.lock_path("import");
            let silent = seen.filter(|_| since.elapsed() > limits::SUSPENDED_TIME);
            match home.state.look(move |_| take_unless_alive(&path, silent)).await? {
                Ok(file) => return Ok(Self::of(Arc::new(file))),
                Err(pulse) if seen.replace(pulse) != Some(pulse) => since = Instant::now(),
                Err(_) => {}
            }
            sleep(limits::POLL).await;
        }
    }

    fn of(file: Arc<File>) -> Self {
        let own = file.clone();
        let pulse = async move {
            loop {
                // Without it the import may be taken over, which costs no more than a merge.
                let _ = own.set_modified(SystemTime::now());
                sleep(limits::PULSE).await;
            }
        };
        Self { file: LockedFile(file), pulse: tokio::spawn(pulse) }
    }

    pub fn is_taken_over(&self) -> bool {
        self.file.is_taken_over()
    }
}

impl LockedFile {
    pub fn is_taken_over(&self) -> bool {
        self.0.metadata().is_ok_and(|it| it.len() > 0)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.pulse.abort();
        // Closing would not do: a child process forked meanwhile shares the open file.
        let _ = self.file.0.unlock();
    }
}

/// The locked file, or else its holder's last pulse. One whose last is still `silent` loses it, and finds word of that
/// in the file which it has open. Call while the state is locked.
fn take_unless_alive(path: &Path, silent: Option<SystemTime>) -> Result<Result<File, SystemTime>> {
    loop {
        if let Some(file) = try_lock(path)? {
            // After a crash it may still have such word.
            return file.set_len(0).map(|()| Ok(file)).map_err(failed("clear", path));
        }
        let pulse =
            fs::metadata(path).and_then(|it| it.modified()).map_err(failed("read", path))?;
        if silent != Some(pulse) {
            return Ok(Err(pulse));
        }
        let file = open_private(path)?;
        fs::remove_file(path).and_then(|()| file.set_len(1)).map_err(failed("free", path))?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_holder_without_a_pulse_loses_its_turn() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let path = &dir.path().join("import");
        let turn = Turn::of(take_unless_alive(path, None)?.unwrap().into());
        let long_ago = Some(SystemTime::UNIX_EPOCH);
        for _ in 0..3 {
            turn.file.0.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            sleep(limits::SUSPENDED_TIME / 4).await;
            assert!(take_unless_alive(path, long_ago)?.is_err() && !turn.is_taken_over());
        }
        turn.file.0.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(take_unless_alive(path, long_ago)?.is_ok() && turn.is_taken_over());
        Ok(())
    }
}
