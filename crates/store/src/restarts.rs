//! Slows a crash loop. Each start changes the view of every shard on the node, which makes gateways
//! ask again and peers serve a rejoin (S9).

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::limits::{FIRST_START_PAUSE, FREE_STARTS, LAST_START_PAUSE};

/// Counts the starts since the node was last stable, in a file that outlives a crash.
///
/// The count guards no promise, so a file that cannot be read or written is passed over.
pub struct Restarts {
    path: PathBuf,
    count: u32,
}

impl Restarts {
    pub fn load(data_dir: &Path) -> Self {
        let path = data_dir.join("unstable-starts");
        let count = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
        Self { path, count: count.unwrap_or(0) }
    }

    /// Counts a start, and says how long to wait before it.
    pub fn begin(&mut self) -> Duration {
        let doublings = self.count.checked_sub(FREE_STARTS);
        self.count = self.count.saturating_add(1);
        let _ = quietmeter_files::open_private(&self.path)
            .and_then(|mut file| file.set_len(0).and_then(|()| writeln!(file, "{}", self.count)));
        doublings.map_or(Duration::ZERO, |doublings| {
            LAST_START_PAUSE.min(FIRST_START_PAUSE.saturating_mul(2u32.saturating_pow(doublings)))
        })
    }

    pub fn clear(&mut self) {
        if std::mem::take(&mut self.count) > 0 {
            let _ = fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_across_processes_until_one_is_stable() {
        let dir = tempfile::tempdir().unwrap();
        let start = || Restarts::load(dir.path()).begin().as_millis();
        let pauses: Vec<u128> = (0..10).map(|_| start()).collect();
        assert_eq!(pauses, [0, 0, 0, 500, 1000, 2000, 4000, 8000, 16_000, 16_000]);
        Restarts::load(dir.path()).clear();
        assert_eq!(start(), 0);
    }
}
