use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// Made if it is missing. Only files that the engine named are ever touched.
    pub dir: PathBuf,
    /// The least time from the start of one log sync to the next. A sync costs as much CPU as
    /// dozens of records, so a longer gap trades waiting for CPU. A quiet log syncs at once.
    pub commit_interval: Duration,
    /// When the log has grown by this much, its settlements move to a table. Memory for fresh
    /// settlements, and the work of a restart, are proportional to it.
    pub log_bytes: u64,
    /// O1: a log is replaced this long after its first change, since it shows the order of arrival.
    pub log_age: Duration,
    /// O2: a batch closes at a random size from this many records to twice as many.
    pub batch_records: u64,
    /// A catalogue is written once the shards that have changed since the last have so many epochs.
    pub catalogue_lag: usize,
    /// The limit on the writing of merges and sealing together.
    pub background_bytes_per_second: u64,
    pub scrub_bytes_per_second: u64,
    /// The least time from the start of one pass over all files to the next.
    pub scrub_interval: Duration,
}

impl Config {
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            commit_interval: Duration::from_millis(2),
            log_bytes: 64 << 20,
            log_age: Duration::from_secs(20),
            batch_records: 65_536,
            catalogue_lag: 4096,
            background_bytes_per_second: 64 << 20,
            scrub_bytes_per_second: 16 << 20,
            scrub_interval: Duration::from_secs(24 * 60 * 60),
        }
    }
}
