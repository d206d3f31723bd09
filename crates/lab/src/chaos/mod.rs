//! `quietmeter-lab chaos`: load and faults on real processes, and a check of what clients saw.

mod check;
mod client;
mod disk;
mod faults;
mod history;
mod kinds;
mod load;
mod network;
mod payouts;
mod report;
mod search;
mod stalls;
mod watch;
mod ways;

use std::collections::HashSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use quietmeter::local::{LocalCluster, Program, Shape};
use quietmeter::operator::Operator;
use quietmeter_deploy::{Cluster, Credit, Store, Topology};
use quietmeter_wallet::{Entry, Error as WalletError, Event as WalletEvent};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::bench::honest::{self, Failure, HonestWallet};
use crate::bench::self_signed;
use crate::{Lane, Mint, eventually};
use client::Client;
pub use disk::set_full as set_disk_full;
use faults::{Faults, Scope};
use history::{Event, Failing, Recorder};
use load::Load;
use network::Network;
use payouts::Payouts;
use report::Report;
use watch::Watch;

const HISTORY: &str = "history.jsonl";
/// How long a cluster may take to heal, and then its callers to get their last tickets.
const HEALS_WITHIN: Duration = Duration::from_secs(120);
/// Each lane and each replayer rests this long between calls, on average.
const GAP: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Chooses the faults. Their timing against the load differs from run to run
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration, default_value = "2m")]
    duration: Duration,
    /// Lanes that pay side by side, each about once a second. A third as many replay old spends
    #[arg(long, default_value_t = 150)]
    lanes: usize,
    /// Replicas of each shard: 3 or 5
    #[arg(long, default_value_t = 3, conflicts_with = "cluster")]
    replicas: u8,
    /// Store nodes, with the usual number of shards, so six make two cells. Otherwise there are 8
    /// shards, on one node more than the replicas
    #[arg(long, value_name = "N", conflicts_with = "cluster")]
    stores: Option<usize>,
    /// Each region's store nodes answer this much later than those of the region before
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration, default_value = "0s")]
    #[arg(conflicts_with = "cluster")]
    distance: Duration,
    /// Put the forged wallets this far from the relays and gateways, as a round trip
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration, default_value = "0s")]
    client_distance: Duration,
    /// Three regions with a home each. Most tickets get a home
    #[arg(long, conflicts_with_all = ["cluster", "stores"], required_if_eq("faults", "regions"))]
    homes: bool,
    /// What is struck
    #[arg(long, value_enum, default_value_t = Scope::All, conflicts_with = "cluster")]
    faults: Scope,
    /// Nothing else runs on this machine, so every deadline is checked, and no call may be `overloaded`
    #[arg(long)]
    alone: bool,
    /// Gateways and relays serve TLS
    #[arg(long, conflicts_with = "cluster")]
    tls: bool,
    /// Gateways speak HTTP/2 to the backend
    #[arg(long, conflicts_with = "cluster")]
    backend_http2: bool,
    /// Of each gateway, and of the backend. From 3 on, connections move between I/O threads
    #[arg(long, value_name = "N", default_value = "2", conflicts_with = "cluster")]
    threads: NonZeroUsize,
    /// Load this running cluster, made by `quietmeter-lab provision`. Faults must come from outside
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// Keep the history, logs and data in this new directory. A failed run's are kept in any case
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Run nothing, and check this saved history
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "keep"])]
    check: Option<PathBuf>,
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args, program: Program) -> Result<()> {
    if let Some(file) = &args.check {
        return judge(file, args.json);
    }
    let directory = match &args.keep {
        Some(directory) => {
            let made = std::fs::create_dir(directory);
            made.with_context(|| format!("cannot make {}", directory.display()))?;
            directory.canonicalize()?
        }
        None => tempfile::TempDir::with_prefix("quietmeter-chaos-")?.keep(),
    };
    rayon::ThreadPoolBuilder::new().num_threads(2).build_global()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    let outcome = runtime?.block_on(record(&args, program, &directory));
    let outcome = outcome.and_then(|()| judge(&directory.join(HISTORY), args.json));
    outcome.with_context(|| format!("the run's files are in {}", directory.display()))?;
    if args.keep.is_none() {
        std::fs::remove_dir_all(directory)?;
    }
    Ok(())
}

fn judge(file: &Path, json: bool) -> Result<()> {
    let report = Report::of(&history::read(file)?);
    println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
    ensure!(report.violations == 0, "a promise was broken");
    ensure!(report.accepted > 0, "no call was accepted, so the run shows nothing");
    Ok(())
}

async fn record(args: &Args, program: Program, directory: &Path) -> Result<()> {
    let mut faults = match args.cluster {
        Some(_) => None,
        None => Some(launch(args, program, &directory.join("cluster")).await?),
    };
    let operator = Operator::open(args.cluster.as_ref().unwrap_or(&directory.join("cluster")))?;
    let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
    let history = Arc::new(Recorder::create(&directory.join(HISTORY))?);
    let client =
        Arc::new(Client::new(operator.clone(), history.clone(), args.client_distance).await?);
    let wallet = directory.join("wallet");
    let direct = client.ways.relays.is_none();
    let mut wallet = HonestWallet::fund(&operator, &client.ways.gateways, direct, &wallet).await?;
    let lanes = Lane::funded(&operator, args.lanes, "1000".parse()?).await?;
    // A reopened shard may rightly forget a payout.
    let has_none = matches!(args.faults, Scope::Reopen);
    let cashing = if has_none { 0 } else { args.lanes.div_ceil(10) };
    let cashing = Lane::funded(&operator, cashing, "1000".parse()?).await?;
    let (lifetime, before) =
        (operator.cluster.deployment.lifetime(), watch::audit(&operator).await?);
    let (version, base_fee) = (history::VERSION, client.base_fee.nanos());
    history.record(Event::Begin { version, unix_ms, lifetime, base_fee, before });
    if args.alone {
        history.record(Event::Alone);
    }

    let (stop, watch) = (CancellationToken::new(), Arc::new(Watch::new(client.clone())));
    // Only a call that outlasts its lease can lose its charge to a survived fault.
    let long_calls = if matches!(args.faults, Scope::Survived) { 0.2 } else { 0.01 };
    let load = Arc::new(Load {
        client: client.clone(),
        long_calls,
        stop: stop.clone(),
        spent: <_>::default(),
    });
    let (mut watchers, mut callers) = (JoinSet::new(), JoinSet::new());
    watch.read_ledger().await;
    watchers.spawn(watch.clone().follow_ledger());
    watchers.spawn(client.clone().record_closings());
    if args.homes {
        watchers.spawn(faults::regions::replace_closed_homes(operator.clone()));
    }
    watchers.spawn(stalls::watch(history.clone(), &directory.join("probe"))?);
    for gateway in 0..client.ways.gateways.len() {
        watchers.spawn(watch.clone().follow_gateway(gateway));
    }
    let depositing = watch.clone().deposit(stop.clone());
    callers.spawn(futures_util::FutureExt::map(depositing, Ok));
    if !cashing.is_empty() {
        let payouts = Arc::new(Payouts::open(client.clone()).await?);
        watchers.spawn(payouts.clone().resume_when_paused());
        for lane in cashing {
            callers.spawn(payouts.clone().withdraw(lane, stop.clone()));
        }
    }
    for (index, lane) in lanes.into_iter().enumerate() {
        callers.spawn(load.clone().pay(lane, GAP));
        if index % 3 == 0 {
            callers.spawn(load.clone().replay(GAP));
        }
    }

    let end = Instant::now() + args.duration;
    let healed = CancellationToken::new();
    let striking = async {
        let _on_return = healed.drop_guard_ref();
        let Some(faults) = &mut faults else {
            tokio::time::sleep_until(end).await;
            return until_at_rest(&operator).await;
        };
        match args.faults {
            Scope::All | Scope::Revocations | Scope::Rotations => {
                faults.run(&history, &watch, end).await
            }
            Scope::Reopen => faults.run_with_reopening(&history, &watch, &load, end).await,
            Scope::Survived => faults.run_survived(&history, args.seed, end).await,
            Scope::Regions => faults.run_on_regions(&history, args.seed, end).await,
            Scope::Backends => faults.run_on_backends(&history, end).await,
            Scope::Relays => faults.run_on_relays(&history, end).await,
        }
    };
    let paying = async {
        pay_honestly(&mut wallet, end, &history).await?;
        // The last faults can outlast `end` by most of a lifetime, and unused credit rightly expires.
        while !healed.is_cancelled() {
            pay_honestly(&mut wallet, Instant::now() + 3 * GAP, &history).await?;
        }
        anyhow::Ok(())
    };
    let (struck, paid) = tokio::join!(striking, paying);
    let calm = history.now();
    stop.cancel();
    let wallet_ends = async |wallet: &mut HonestWallet| {
        paid?;
        let paid = pay_honestly(wallet, Instant::now() + 3 * GAP, &history).await?;
        ensure!(paid > 0, "the real wallet cannot pay after healing");
        for Entry { at, event, amount, .. } in wallet.history().await? {
            if matches!(event, WalletEvent::Call { .. } | WalletEvent::Fee { .. }) {
                history.record(Event::WalletCharge { unix_ms: at, amount });
            }
        }
        anyhow::Ok(())
    };
    let finishing = async {
        struck?;
        // The other callers go on to their ends, or each would seem to have lost its refund.
        if let Err(cause) = wallet_ends(&mut wallet).await {
            history.record(Event::Trouble(format!("{cause:#}")));
        }
        let callers = timeout(HEALS_WITHIN, callers.join_all()).await;
        callers.context("a caller never got its answer")?.into_iter().collect::<Result<()>>()?;
        load.replay_all().await;
        watch.check_all_codes().await;
        history.record(last_audit(&operator, &mut wallet, &history).await?);
        history.record(Event::Calm(history.since(calm)));
        anyhow::Ok(())
    };
    if let Err(cause) = finishing.await {
        history.record(Event::Trouble(format!("{cause:#}")));
    }
    watch.read_backends().await?;
    watchers.shutdown().await;
    watch.read_ledger().await;
    if let Some(faults) = &mut faults {
        faults.note_crashes(&history);
        history.flush()?;
        search::search_files(
            &mut faults.cluster,
            &history,
            &history::read(&directory.join(HISTORY))?,
            &watch,
        )?;
    }
    history.flush()
}

async fn launch(args: &Args, program: Program, directory: &Path) -> Result<Faults> {
    // Spends are sealed within seconds, and pruned after a little over a minute.
    let (epoch, root_interval) = (Duration::from_secs(2), Duration::from_millis(200));
    let replicas = usize::from(args.replicas);
    // A region keeps its home through a drain only if it has a node to spare.
    let spare = usize::from(!matches!(args.faults, Scope::Regions));
    let (regions, stores) =
        if args.homes { (3, 3 * (replicas + spare)) } else { (replicas + 1, replicas + 1) };
    let shape = Shape {
        gateways: 3,
        relays: 2,
        backends: 2,
        // Every caller reaches a relay through its proxy, and so from one address.
        calls_per_address: NonZeroUsize::new(1 << 20),
        tls: args.tls.then(|| self_signed(&directory.with_file_name(""))).transpose()?,
        simulate_http2: args.backend_http2,
        stores: args.stores.unwrap_or(stores),
        regions,
        credit: Credit { epoch, lifetime: 30, root_interval, ..Credit::default() },
        store: Store {
            homes: args.homes.then_some(true),
            replicas: args.replicas,
            shards: NonZeroU32::new(8).filter(|_| args.stores.is_none()),
            replace_after: faults::REPLACE_AFTER,
            scrub_interval: faults::SCRUB_INTERVAL,
        },
        threads: args.threads,
        ..Shape::default()
    };
    shape.write(directory)?;
    let path = Cluster::topology_path(directory);
    let mut topology = Topology::read(&path)?;
    let network = Network::interpose(&mut topology, &directory.join("logs"), args.distance).await?;
    topology.write(&path)?;
    Mint::provision(directory)?;
    let mut cluster = LocalCluster::launch(directory, program)?;
    cluster.until_serving().await?;
    Ok(Faults::new(cluster, network, args.seed, args.faults))
}

/// Returns how many calls the wallet paid for.
async fn pay_honestly(wallet: &mut HonestWallet, end: Instant, history: &Recorder) -> Result<u64> {
    let running = tokio::time::timeout_at(end + 2 * HEALS_WITHIN, wallet.run(end, end));
    let tally = running.await.context("a call of the real wallet never ended")??;
    let paid = tally.events.get(honest::PAID).copied().unwrap_or(0);
    history.record(Event::Wallet { paid, charged: tally.charged, expired: wallet.expired });
    for Failure { began, ended, cause } in wallet.failures.drain(..) {
        let span = history.between(began.into_std(), ended.into_std());
        let failing = failing(&cause);
        history.record(Event::WalletFailed { span, cause: cause.to_string(), failing });
    }
    tally.wrong.into_keys().for_each(|wrong| history.record(Event::Trouble(wrong)));
    Ok(paid)
}

/// A wallet with purses pays for its upkeep at any time. So an audit counts only if the wallet's
/// balance was the same before and after it, with nothing pending.
async fn last_audit(
    operator: &Operator,
    wallet: &mut HonestWallet,
    history: &Recorder,
) -> Result<Event> {
    eventually("an audit has no open claim and overlaps no fee", async || {
        let totals = watch::audit(operator).await.ok().filter(|it| it.open_claims == 0);
        let now = Instant::now();
        let charged = wallet.run(now, now).await?.charged;
        history.record(Event::Wallet { paid: 0, charged, expired: wallet.expired });
        Ok(totals.filter(|_| charged == 0).map(Event::Audit))
    })
    .await
}

fn failing(cause: &anyhow::Error) -> Failing {
    use WalletError::{AnswerLost, InDoubt, Interrupted, MayHaveRun, Unsettled};
    match cause.downcast_ref::<WalletError>() {
        Some(error) if error.is_transient() => Failing::Transient,
        // Any error but the wallet's own is the backend's.
        Some(AnswerLost(_) | InDoubt(_) | Interrupted(_) | MayHaveRun | Unsettled) | None => {
            Failing::Lost
        }
        Some(_) => Failing::Final,
    }
}

/// Waits until `status` is healthy and no seat is about to move.
async fn until_at_rest(operator: &Operator) -> Result<()> {
    until_at_rest_after_rot(operator, &HashSet::new()).await
}

/// `status` rightly goes on advising new disks for nodes in which bits were `flipped`.
async fn until_at_rest_after_rot(operator: &Operator, flipped: &HashSet<String>) -> Result<()> {
    let is_earned = |problem: &str| {
        let nodes = problem.strip_prefix("damaged files keep turning up at ");
        nodes.is_some_and(|nodes| nodes.split(", ").all(|node| flipped.contains(node)))
    };
    let (deadline, mut in_a_row) = (Instant::now() + HEALS_WITHIN, 0);
    while in_a_row < 3 {
        sleep(Duration::from_millis(500)).await;
        let status = operator.status().await;
        let is_quiet = status.attention.iter().all(|concern| is_earned(&concern.problem));
        in_a_row = if status.healthy && is_quiet { in_a_row + 1 } else { 0 };
        ensure!(in_a_row > 0 || Instant::now() < deadline, "the cluster did not heal: {status}");
    }
    Ok(())
}
