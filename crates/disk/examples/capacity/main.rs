//! The storage figures of `docs/capacity.md`. Every answer is checked.

mod driver;
mod measure;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand};
use driver::{Driver, Figures};
use hdrhistogram::Histogram;
use quietmeter_disk::Config;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::Storage;

const SAMPLES: u64 = 20_000;

#[derive(Parser)]
struct Arguments {
    /// Keeps the records between steps. Delete it afterwards.
    dir: PathBuf,
    #[arg(long, default_value_t = 12)]
    shards: u32,
    #[command(subcommand)]
    step: Step,
}

#[derive(Subcommand)]
enum Step {
    /// Fills an empty directory with live records, half in each of two epochs.
    Load { records: u64 },
    /// Restarts from a cold cache, then serves calls here and on an empty disk in turn.
    Live {
        #[arg(long, default_value_t = 3)]
        rounds: u32,
        /// How long each run at a fixed rate lasts.
        #[arg(long, default_value_t = 20)]
        seconds: u64,
        /// Calls a second in those runs.
        #[arg(long, default_value_t = 25_000)]
        rate: u32,
    },
    /// Seals the older epoch, looks records up in it, and copies a sealed file to another disk.
    Seal,
}

fn unthrottled(dir: &Path) -> Config {
    Config { background_bytes_per_second: u64::MAX, ..Config::new(dir) }
}

fn percentiles(micros: &Histogram<u64>) -> String {
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|share| Duration::from_micros(micros.value_at_quantile(share)));
    format!("p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}")
}

fn report(name: &str, Figures { calls_per_second, cpu_per_call, waits }: Figures) {
    println!(
        "{name}: {calls_per_second:.0} calls/s, {cpu_per_call:.2?} CPU a call, {}",
        percentiles(&waits)
    );
}

/// `load` numbered the first epoch's records from zero.
fn first_epoch_records(driver: &Driver, shards: u32) -> u64 {
    let filed = (0..shards).flat_map(|shard| driver.disk.filed(ShardId(shard.into())));
    filed.filter(|&(epoch, _)| epoch == 1).map(|(_, filed)| filed.all.count).sum()
}

fn load(dir: &Path, shards: u32, records: u64) -> Result<()> {
    // A settlement is a quarter of a call's log, so this makes tables of the size that calls make.
    let config = Config { log_bytes: Config::new(dir).log_bytes / 4, ..unthrottled(dir) };
    let mut driver = Driver::open(config, shards, 0)?;
    ensure!(driver.disk.load().is_empty(), "{} already holds records", dir.display());
    let start = Instant::now();
    for epoch in [1, 2] {
        driver.load(epoch, records / 2)?;
    }
    println!(
        "loaded in {:.0?}: {} bytes written a record, peak memory {} MiB",
        start.elapsed(),
        measure::bytes_written()? / records,
        measure::peak_resident_bytes()? >> 20,
    );
    Ok(())
}

fn live(dir: &Path, shards: u32, rounds: u32, seconds: u64, rate: u32) -> Result<()> {
    measure::empty_cache(dir)?;
    // Far above any loaded record's number, and different in each run.
    let fresh = getrandom::u64()? >> 4 | 1 << 59;
    let start = Instant::now();
    let mut full = Driver::open(Config::new(dir), shards, fresh)?;
    let (opened, usage) = (start.elapsed(), full.disk.usage());
    let per_record = |bytes: u64| bytes as f64 / usage.live_records as f64;
    println!(
        "{} live records, at most {} tables a shard: opened in {opened:.2?}; a record takes {:.1} bytes of disk and {:.2} of index; resident {} MiB, {:.2} bytes a record",
        usage.live_records,
        usage.most_tables,
        per_record(usage.table_bytes),
        per_record(usage.index_bytes),
        measure::resident_bytes()? >> 20,
        per_record(measure::resident_bytes()?),
    );
    full.rest()?;
    let read = measure::bytes_read()?;
    let miss = full.miss(1..=2, 1_000_000)?;
    let blocks = (measure::bytes_read()? - read) / 4096;
    println!("a fresh key takes {miss:.2?} to miss; {blocks} in a million read the disk");
    let loaded = first_epoch_records(&full, shards);
    println!("cold look-ups of spent keys: {}", percentiles(&full.look_up(1, 0..loaded, SAMPLES)?));

    for (name, calls, rate) in
        [("paced", seconds * u64::from(rate), Some(rate)), ("flat out", 1_000_000, None)]
    {
        for _ in 0..rounds {
            let scratch = tempfile::tempdir_in(dir)?;
            let mut empty = Driver::open(Config::new(scratch.path()), shards, fresh)?;
            report(&format!("{name}, empty"), empty.serve(2, calls, rate)?);
            drop((empty, scratch));
            full.rest()?;
            let written = measure::bytes_written()?;
            report(&format!("{name}, full "), full.serve(2, calls, rate)?);
            full.rest()?;
            println!("  {} bytes written a call", (measure::bytes_written()? - written) / calls);
        }
    }
    println!("peak memory of both disks: {} MiB", measure::peak_resident_bytes()? >> 20);
    Ok(())
}

fn seal(dir: &Path, shards: u32) -> Result<()> {
    let mut driver = Driver::open(unthrottled(dir), shards, 0)?;
    let (start, cpu) = (Instant::now(), measure::cpu_time());
    driver.disk.seal_below(2);
    driver.rest()?;
    let usage = driver.disk.usage();
    println!(
        "{} records sealed in {:.1?}: {:.2?} CPU and {:.2} bytes a record",
        usage.sealed_records,
        start.elapsed(),
        (measure::cpu_time() - cpu).div_f64(usage.sealed_records as f64),
        usage.sealed_bytes as f64 / usage.sealed_records as f64,
    );

    measure::empty_cache(dir)?;
    let read = measure::bytes_read()?;
    let waits = driver.look_up(1, 0..usage.sealed_records, SAMPLES)?;
    let bytes = (measure::bytes_read()? - read) / waits.len();
    println!("cold look-ups: {}, {bytes} bytes read each", percentiles(&waits));
    let waits = driver.look_up(1, 0..usage.sealed_records, SAMPLES)?;
    println!("warm look-ups: {}", percentiles(&waits));

    let (scratch, shard) = (tempfile::tempdir_in(dir)?, ShardId(0));
    let mut peer = Driver::open(Config::new(scratch.path()), shards, 0)?;
    let (start, mut offset) = (Instant::now(), 0);
    loop {
        let piece = driver.disk.export(shard, 1, offset, 512 << 10)?;
        if piece.is_empty() {
            break;
        }
        peer.disk.import(shard, 1, offset, &piece);
        peer.disk.poll()?;
        offset += piece.len() as u64;
    }
    ensure!(
        peer.disk.finish_import(shard, 1, driver.disk.filed(shard)[0].1.sealed),
        "the copy was refused"
    );
    peer.rest()?;
    println!("copied a file of {} MiB in {:.2?}", offset >> 20, start.elapsed());
    Ok(())
}

fn main() -> Result<()> {
    let Arguments { dir, shards, step } = Arguments::parse();
    match step {
        Step::Load { records } => load(&dir, shards, records),
        Step::Live { rounds, seconds, rate } => live(&dir, shards, rounds, seconds, rate),
        Step::Seal => seal(&dir, shards),
    }
}
