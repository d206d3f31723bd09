//! A store node's storage: one log for all its shards, live tables and sealed files.
//!
//! A settlement is written to the log, which is replaced within seconds. It then moves to the table
//! of its batch, which is merged with others a few times, and when its epoch is old, to a sealed file.
//! Open records and each shard's progress stay in memory, and are copied to the start of each log.
//!
//! One thread owns the [`Disk`], and takes no lock to read or write it. Other threads sync the log,
//! write new files and scrub old ones. `docs/spec/disk.md` describes the files and what damage does.

mod aside;
mod batch;
mod bits;
mod blocks;
mod careful;
mod config;
mod disk;
mod epoch_records;
mod error;
mod files;
mod filter;
mod import;
mod jobs;
mod journal;
mod key;
mod limits;
mod log;
mod long;
mod memtable;
mod merge;
mod orphans;
mod past;
mod plan;
mod recover;
mod room;
mod sealed;
mod sealed_block;
mod search;
mod state;
mod syncer;
mod table;
mod throttle;
mod upkeep;
mod worker;

pub use config::Config;
pub use disk::{Disk, Usage};
pub use error::{Fatal, OpenError};
pub use files::{Directory, File, FileKind, FileName, LockedDirectory, Space};
pub use room::Room;
pub use search::{Findings, SealedReads};

/// Numbers the commits of one [`Disk`], from 1. Zero is durable from the start.
pub type Seq = u64;

/// Tells the thread that owns a [`Disk`] to poll it. It must not block.
pub type Wake = std::sync::Arc<dyn Fn() + Send + Sync>;
