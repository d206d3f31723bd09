//! Sizes that the formats and the background work are built around.

use std::time::Duration;

/// The version of tables and sealed files. Their checksums cover it, and replicas compare them.
pub(crate) const BLOCK_FORMAT: u8 = 1;

/// The version of the logs that this build writes. It reads every earlier one too.
pub(crate) const LOG_FORMAT: u8 = 5;

/// The level of the one table of an epoch that each flush rewrites (O2).
pub(crate) const OPEN_LEVEL: u8 = u8::MAX;

/// What a live record takes on disk, with its share of the index, rounded up.
pub(crate) const TABLE_BYTES_PER_RECORD: u64 = 78;

/// The free space between one level of [`Room`](crate::Room) and the next. On a disk of under 2 GiB
/// it is a 32nd of the disk.
pub(crate) const MAX_MARGIN_BYTES: u64 = 64 << 20;

/// Free space is measured again after this long, or this much log.
pub(crate) const MEASURE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const MEASURE_BYTES: u64 = 64 << 10;

/// A job that ran out of room though it seemed to fit, as under a quota, waits this many times as
/// long as it had run, so that trying again takes little of the device's time.
pub(crate) const FULL_BACKOFF: u32 = 10;

/// The waits before a read that the device failed is tried again.
pub(crate) const READ_PAUSES: [Duration; 4] = [
    Duration::ZERO,
    Duration::from_millis(10),
    Duration::from_millis(50),
    Duration::from_millis(250),
];

/// How often bytes that fail their checksum are fetched again from the device.
pub(crate) const REREADS: usize = 2;

/// The unit of reading and of checksums in tables and sealed files.
pub(crate) const BLOCK_BYTES: usize = 4096;

/// Sequential work moves this many blocks at a time.
pub(crate) const BLOCKS_PER_CHUNK: u64 = 64;

/// A flush brings this many records into the processor's cache at a time.
pub(crate) const RECORDS_FETCHED_TOGETHER: usize = 64;

/// Background files are synced this often, so that a log sync never queues behind much of one.
pub(crate) const BACKGROUND_SYNC_BYTES: u64 = 1 << 20;

/// The log is filled with zeros this far ahead. Syncing a file that does not grow costs half.
pub(crate) const LOG_GROWTH_BYTES: u64 = 256 << 10;

/// Past this much unsynced log, the node should turn new claims away.
pub(crate) const MAX_UNSYNCED_BYTES: usize = 16 << 20;

/// About one absent key in 30,000 passes a table's filter and costs a read.
pub(crate) const FILTER_BITS_PER_RECORD: u64 = 28;

/// How many tables of about one size are merged into one.
pub(crate) const MERGE_FAN_IN: usize = 4;

/// No merge makes a larger table. While it runs, its filters and its records exist twice.
pub(crate) const MAX_TABLE_RECORDS: u64 = 64_000_000;

/// How full a sealed file's blocks are on average. Fuller blocks spill further, so reads get longer.
pub(crate) const SEALED_FILL_PERCENT: u64 = 98;

/// Settlements from sealed files that are kept in memory, at about 220 bytes each. To outrun them a
/// caller needs that many spent tickets on one node, and a current proof for each.
pub(crate) const MAX_HITS: usize = 65_536;

/// One call that reads arrivals looks at no more records than this, by weight, or than its limit if higher.
pub(crate) const MAX_RECORDS_SCANNED: usize = 16_384;

/// How many blocks of each table such a call reads at a time.
pub(crate) const BLOCKS_PER_SCAN: u64 = 8;

/// Writes that nobody waits for are committed anyway once there are this many bytes of them.
pub(crate) const MAX_UNCOMMITTED_BYTES: usize = 256 << 10;

/// The first scrub starts no later than this, or a node that restarts daily would never be scrubbed.
pub(crate) const FIRST_SCRUB_DELAY: Duration = Duration::from_secs(60);

/// Each start, and each damaged epoch, can add a log to what is set aside. With this many there,
/// a repair keeps failing, and what is damaged next is mostly copies from peers. It is not kept.
pub(crate) const MAX_LOGS_ASIDE: usize = 32;
