//! Measures what a call costs the store and its client, with no proofs or HTTP in the way.
//!
//! `cargo run --release -p quietmeter-store --example call_cost -- --help`
//!
//! Every node and gateway has its own threads, sockets and files, as it would in its own process.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cluster/support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use quietmeter_disk::Disk;
use quietmeter_protocol::Refund;
use quietmeter_store_client::{ClaimOutcome, Pending, StoreClient};
use quietmeter_store_core::Storage;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::support::calls::{fresh_claim, money};
use crate::support::{Cluster, Plan};

/// The one that the shipped binary uses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Starts three stores with the records that quietmeter-disk's `capacity` example loaded here.
    /// They are hard-linked, so this must be on the file system of the temporary directory.
    #[arg(long, conflicts_with = "stores")]
    records: Option<PathBuf>,
    /// Gives each shard of three stores a sealed file for so many epochs.
    #[arg(long, default_value_t = 0, conflicts_with_all = ["stores", "records"])]
    sealed_epochs: u32,
    /// The records in each of those files.
    #[arg(long, default_value_t = 1)]
    sealed_records: u64,
    /// Adds a store as the calls begin, and times the move of its seats.
    #[arg(long)]
    grow: bool,
    /// Spreads the stores over regions that are this many milliseconds away, such as `0,60,80`.
    #[arg(long, value_delimiter = ',')]
    round_trips: Vec<u64>,
}

#[derive(Clone, Copy, clap::Args)]
struct Options {
    #[arg(long, default_value_t = 3)]
    stores: usize,
    /// Of each shard: 3 or 5.
    #[arg(long, default_value_t = 3)]
    replicas: u8,
    #[arg(long, default_value_t = 12)]
    shards: u32,
    #[arg(long, default_value_t = 2)]
    gateways: usize,
    /// Calls a second, over all gateways.
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    /// Instead of a rate, each gateway keeps this many batches under way, to find the most it can do.
    #[arg(long, conflicts_with = "rate")]
    flat_out: Option<usize>,
    /// Claims that a gateway's verifier hands over together.
    #[arg(long, default_value_t = 16)]
    batch: usize,
    /// The longest that a call runs, in milliseconds. The shortest is a tenth of it.
    #[arg(long, default_value_t = 200)]
    backend: u64,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
}

/// How long the claim and the settlement took, unless the call was refused.
type Took = Option<[Duration; 2]>;

async fn call(claiming: Pending<ClaimOutcome>, begun: Instant, backend: Duration) -> Took {
    let ClaimOutcome::Won(claimed) = claiming.await.ok()? else { panic!("a fresh claim lost") };
    let claim_took = begun.elapsed();
    sleep(backend).await;
    let (charge, begun) = (money(rand::random_range(1..1000)), Instant::now());
    let expected = Refund::after(claimed.claim(), charge);
    assert_eq!(Some(claimed.settle(charge).await.ok()?.refund), expected);
    Some([claim_took, begun.elapsed()])
}

/// Batches arrive at random, whether or not earlier ones have been answered.
async fn offer(gateway: StoreClient, options: Options) -> Vec<Took> {
    let mean_gap = (options.batch * options.gateways) as f64 / options.rate;
    let (mut next, mut calls, mut took) = (Instant::now(), JoinSet::new(), Vec::new());
    let end = next + Duration::from_secs(options.seconds);
    while next < end {
        sleep_until(next).await;
        let begun = Instant::now();
        for claiming in gateway.claim_all((0..options.batch).map(|_| fresh_claim(1))) {
            let backend = rand::random_range(options.backend / 10..=options.backend);
            calls.spawn(call(claiming, begun, Duration::from_millis(backend)));
        }
        took.extend(std::iter::from_fn(|| calls.try_join_next()).map(Result::unwrap));
        next += Duration::from_secs_f64(-mean_gap * (1.0 - rand::random::<f64>()).ln());
    }
    took.extend(calls.join_all().await);
    took
}

/// Each batch follows the one before at once.
async fn press(gateway: StoreClient, options: Options) -> Vec<Took> {
    let (end, mut took) = (Instant::now() + Duration::from_secs(options.seconds), Vec::new());
    while Instant::now() < end {
        let begun = Instant::now();
        let claims = gateway.claim_all((0..options.batch).map(|_| fresh_claim(1)));
        let calls = claims.into_iter().map(|claiming| call(claiming, begun, Duration::ZERO));
        took.extend(JoinSet::from_iter(calls).join_all().await);
    }
    took
}

/// Nanoseconds on a processor so far, and how often it went to sleep, by thread name.
fn cpu_by_thread() -> BTreeMap<String, [u64; 2]> {
    let mut totals = BTreeMap::new();
    for thread in fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read = |file| fs::read_to_string(thread.path().join(file)).unwrap_or_default();
        let nanos = read("schedstat").split(' ').next().and_then(|field| field.parse().ok());
        let status = read("status");
        let sleeps = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        let total: &mut [u64; 2] = totals.entry(read("comm").trim().to_owned()).or_default();
        total[0] += nanos.unwrap_or(0);
        total[1] += sleeps.and_then(|count| count.trim().parse().ok()).unwrap_or(0);
    }
    totals.retain(|name, _| {
        name.as_str() == "store" || name == "store-client" || name.starts_with("disk")
    });
    totals
}

/// TCP segments sent so far in this network namespace, bare acknowledgements included.
fn packets() -> u64 {
    let table = fs::read_to_string("/proc/net/snmp").unwrap();
    let mut rows = table.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let mut columns = rows.next().unwrap().zip(rows.next().unwrap());
    columns.find(|(name, _)| *name == "OutSegs").unwrap().1.parse().unwrap()
}

/// Swaps the records under every store, keeps its standing, and times a restart of one.
async fn preload(cluster: &mut Cluster, records: &Path) {
    let open = |dir: &Path| Disk::open(quietmeter_disk::Config::new(dir), Arc::new(|| ())).unwrap();
    for index in 0..cluster.stores.len() {
        cluster.stop_store(index).await;
        let dir = cluster.data_dir(index);
        let saved = open(&dir).load();
        fs::remove_dir_all(&dir).and_then(|()| fs::create_dir(&dir)).unwrap();
        for file in fs::read_dir(records).unwrap().map(Result::unwrap) {
            fs::hard_link(file.path(), dir.join(file.file_name())).unwrap();
        }
        let mut disk = open(&dir);
        saved.iter().for_each(|(&shard, saved)| disk.put_progress(shard, &saved.progress));
    }
    (0..cluster.stores.len()).for_each(|index| cluster.start_store(index));
    cluster.until_caught_up().await;

    cluster.stop_store(0).await;
    let begun = Instant::now();
    cluster.start_store(0);
    cluster.until_caught_up().await;
    print!("ready {:.1?} after a restart; ", begun.elapsed());
}

/// The bytes that a new store has taken once nothing moves any more, and how long that took.
async fn add_store(cluster: &mut Cluster) -> (u64, Duration) {
    let (begun, index) = (Instant::now(), cluster.add_store().await);
    while cluster.seats(index) == 0 || !cluster.ledger.status().await.unwrap().store_is_healthy() {
        sleep(Duration::from_millis(200)).await;
    }
    let files = fs::read_dir(cluster.data_dir(index)).unwrap();
    (files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum(), begun.elapsed())
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    // As the shipped binary does.
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    let Arguments { options, records, round_trips, sealed_epochs, sealed_records, grow } =
        Arguments::parse();
    let round_trips = round_trips.into_iter().map(Duration::from_millis).collect();
    let scrub_interval = Duration::from_hours(24);
    let plan = Plan {
        stores: options.stores,
        replicas: options.replicas,
        shards: Some(options.shards),
        scrub_interval,
        round_trips,
        devices: sealed_epochs > 2,
        epochs_ahead: sealed_epochs.max(1),
        ..Plan::default()
    };
    let mut cluster = Cluster::start(plan).await;
    if let Some(records) = records {
        preload(&mut cluster, &records).await;
    }
    if sealed_epochs > 0 {
        cluster.give_sealed_files(sealed_epochs, sealed_records).await;
        // The first rounds compare every file.
        sleep(Duration::from_secs(20)).await;
    }
    let mut gateways = Vec::new();
    for _ in 0..options.gateways {
        gateways.push(cluster.gateway().await);
    }
    // The links measure their round trips first.
    sleep(Duration::from_secs(2)).await;

    let (before, packets_before, begun) = (cpu_by_thread(), packets(), Instant::now());
    let offers: JoinSet<_> = match options.flat_out {
        Some(batches) => {
            let callers = gateways.iter().flat_map(|gateway| std::iter::repeat_n(gateway, batches));
            callers.map(|gateway| press(gateway.clone(), options)).collect()
        }
        None => gateways.iter().map(|gateway| offer(gateway.clone(), options)).collect(),
    };
    if grow {
        let (bytes, took) = add_store(&mut cluster).await;
        print!("{} MB moved in {took:.1?}; ", bytes / 1_000_000);
    }
    let offered = offers.join_all().await.concat();
    let (after, seconds) = (cpu_by_thread(), begun.elapsed().as_secs_f64());

    let served: Vec<_> = offered.iter().flatten().collect();
    let (rate, refused) = (served.len() as f64 / seconds, offered.len() - served.len());
    print!("{rate:.0} served a second, {refused} refused;");
    for (step, name) in ["claim", "settle"].into_iter().enumerate() {
        let mut times: Vec<f64> =
            served.iter().map(|took| took[step].as_secs_f64() * 1e3).collect();
        times.sort_by(f64::total_cmp);
        let [p50, p99, p999] = [500, 990, 999].map(|share| times[times.len() * share / 1000]);
        print!(" {name} p50 {p50:.1} p99 {p99:.1} p99.9 {p999:.1} ms;");
    }
    print!(" {:.2} packets a call;", (packets() - packets_before) as f64 / served.len() as f64);
    let mut total = 0.0;
    for (name, after) in after {
        let before = before.get(&name).copied().unwrap_or_default();
        let [nanos, sleeps] =
            [0, 1].map(|at| after[at].saturating_sub(before[at]) as f64 / served.len() as f64);
        total += nanos / 1e3;
        if nanos >= 50.0 {
            print!(" {name} {:.1} µs in {sleeps:.2} wake-ups,", nanos / 1e3);
        }
    }
    let cores = total * rate / 1e6;
    println!(" together {total:.1} µs a call, or {cores:.3} cores");
}
