//! The product's leaderless store against one Raft group for each shard. See the README.

mod leaderless;
mod raft;
mod traffic;
mod wan;

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use quietmeter_shardmap::{Layout, NodeSpec, Topology};
use quietmeter_store_core::Locator;
use tokio::time::{Instant, sleep, sleep_until};

use crate::traffic::{Call, Ending};
use crate::wan::{Fault, Place, Wan};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STORE_KEY: [u8; 32] = [2; 32];
const WARM_UP: Duration = Duration::from_secs(1);
/// The fault strikes this far into a burst.
const INTO_BURST: Duration = Duration::from_millis(125);
/// Longer than two of the longest round trips, so a claim that takes this long was held up.
const STALLED: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Store {
    Leaderless,
    /// Leaders spread over the regions.
    Raft,
    /// Every leader in the central region.
    RaftCentral,
}

#[derive(Parser)]
struct Options {
    #[arg(long, value_delimiter = ',', default_value = "leaderless,raft,raft-central")]
    compare: Vec<Store>,
    #[arg(long, value_delimiter = ',', default_value = "kill,cut")]
    faults: Vec<Fault>,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// A multiple of three.
    #[arg(long, default_value_t = 3)]
    stores: usize,
    #[arg(long, default_value_t = 3)]
    gateways: usize,
    /// [default: the product's, twelve seats on each node]
    #[arg(long)]
    shards: Option<u32>,
    /// The mean of calls a second, over all gateways.
    #[arg(long, default_value_t = 15_000.0)]
    rate: f64,
    /// The most claims that a gateway hands over together.
    #[arg(long, default_value_t = 48)]
    batch: usize,
    /// Before the fault, and again after it.
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// Raft's shortest election timeout. The longest is twice that.
    #[arg(long, default_value_t = 150)]
    election_ms: u64,
    /// A Raft node's longest cycle, which halves under load.
    #[arg(long, default_value_t = 6)]
    cycle_ms: u64,
    /// Makes only this run, in this process.
    #[arg(long, hide = true)]
    run: Option<usize>,
}

impl Options {
    fn topology(&self, addresses: &[String]) -> Topology {
        let spec = |(index, address): (usize, &String)| NodeSpec {
            name: format!("store-{index}"),
            region: format!("region-{}", Place::node(index).region),
            address: address.clone(),
        };
        let nodes = addresses.iter().enumerate().map(spec).collect();
        Topology { nodes, replicas: 3, shards: self.shards, round_trips: Vec::new() }
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    ensure!(options.stores > 0 && options.stores % 3 == 0, "--stores must be a multiple of three");
    let (stores, faults) = (options.compare.len(), options.faults.len());
    let Some(run) = options.run else {
        println!(
            "store fault | CPU µs: nodes client all | before ms: p50 p99 | after ms: p50 p99 max | stalled refused | recovered ms"
        );
        for run in 0..options.rounds * faults * stores {
            let mut child = Command::new(std::env::current_exe()?);
            child.args(std::env::args().skip(1)).arg(format!("--run={run}"));
            ensure!(child.status()?.success(), "run {run} failed");
        }
        return Ok(());
    };
    // The stores take turns, and each gets the same seed.
    let (store, seed) = (options.compare[run % stores], run / stores);
    let fault = options.faults[seed % faults];
    let (directory, wan) = (tempfile::tempdir()?, Wan::new(fault)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let figures = runtime.block_on(measure(&options, store, &wan, directory.path(), seed as u64));
    directory.close()?;
    println!("{store:?} {fault:?} | {}", figures?);
    // The nodes' threads are still running.
    std::process::exit(0)
}

async fn measure(
    options: &Options,
    store: Store,
    wan: &Wan,
    directory: &Path,
    seed: u64,
) -> Result<String> {
    let gateways = match store {
        Store::Leaderless => leaderless::start(options, wan, directory).await?,
        _ => raft::start(options, wan, directory, store == Store::RaftCentral).await?,
    };
    // The product's links measure their round trips first.
    sleep(Duration::from_secs(1)).await;

    let (start, half) = (Instant::now(), Duration::from_secs(options.seconds));
    let (steady, struck) = (WARM_UP..WARM_UP + half, WARM_UP + half + INTO_BURST);
    let watch = async {
        sleep_until(start + steady.start).await;
        let before = cpu_nanos();
        sleep_until(start + steady.end).await;
        let after = cpu_nanos();
        sleep_until(start + struck).await;
        wan.strike();
        [0, 1].map(|side| after[side] - before[side])
    };
    let (calls, cpu) =
        tokio::join!(traffic::offer(&gateways, options, seed, start, struck + half), watch);
    let calls = calls?;
    traffic::check(&gateways, &calls).await?;
    let has_won = |call: &&Call| matches!(call.ending, Ending::Won { .. });
    if store != Store::Leaderless {
        sleep(Duration::from_millis(500)).await;
        let locator = Locator::new(&STORE_KEY);
        let keys = calls
            .iter()
            .filter(has_won)
            .map(|call| locator.slot(&call.claim.nullifier, Layout::of(1)).key);
        raft::check_logs(options, directory, &keys.collect::<Vec<_>>())?;
    }

    let served = calls.iter().filter(has_won).filter(|call| steady.contains(&call.due)).count();
    let [nodes, client] = cpu.map(|nanos| nanos as f64 / 1e3 / served as f64);
    // A race's loser waits for no backend, and its winner may have waited for a release.
    let alone = || calls.iter().filter(|call| !call.raced);
    let after = || alone().filter(|call| call.due + call.claim_took >= struck);
    let [p50, p99, _] = waits(alone().filter(|call| steady.contains(&call.due)));
    let [p50_after, p99_after, longest] = waits(after());
    let stalled = after().filter(|call| call.claim_took > STALLED);
    let ends: Vec<_> = stalled.map(|call| call.due + call.claim_took - struck).collect();
    let is_refused =
        |call: &&Call| matches!(call.ending, Ending::Refused | Ending::Won { refund: None, .. });
    Ok(format!(
        "{nodes:.0} {client:.0} {:.0} | {p50} {p99} | {p50_after} {p99_after} {longest} | {} {} | {}",
        nodes + client,
        ends.len(),
        calls.iter().filter(is_refused).count(),
        ends.iter().max().map_or(0, Duration::as_millis),
    ))
}

/// The median, p99 and longest wait for a claim, in milliseconds.
fn waits<'a>(calls: impl Iterator<Item = &'a Call>) -> [u128; 3] {
    let mut waits: Vec<u128> = calls.map(|call| call.claim_took.as_millis()).collect();
    waits.sort_unstable();
    [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100])
}

/// Processor time so far of the nodes' threads and of the clients'. Relays and traffic are left out.
fn cpu_nanos() -> [u64; 2] {
    let mut totals = [0; 2];
    for thread in std::fs::read_dir("/proc/self/task").expect("this needs Linux").flatten() {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).unwrap_or_default();
        let nanos = read("schedstat").split(' ').next().and_then(|field| field.parse().ok());
        let name = read("comm");
        if name.starts_with("store") || name.starts_with("disk") {
            totals[usize::from(name.starts_with("store-client"))] += nanos.unwrap_or(0);
        }
    }
    totals
}
