//! `quietmeter-lab bench`: open-loop load, with every answer and ticket checked.

mod alarm;
mod arrivals;
mod balancer;
mod batch;
mod call;
mod client;
mod cores;
mod cpu;
mod distance;
mod events;
mod fault;
pub mod helpers;
pub(crate) mod honest;
mod load;
mod measurement;
pub mod merge;
mod order;
mod outcome;
mod pursuit;
mod report;
mod shape;
mod tally;
mod text;
mod transcript;
mod wallets;
mod wire;
mod worker;
mod workload;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use quietmeter::local::{LocalCluster, Program, Server, Shape};
use quietmeter::operator::Operator;
use quietmeter::process;
use quietmeter_deploy::{Credit, Memory, NodeRole, Store, Tls, Topology, files};

use crate::{Mint, Testbed, eventually};
use client::Sockets;
use cores::Pinning;
use fault::{Effect, Fault};
use helpers::{Helper, Job};
pub use load::Load;
use load::Options;
pub use report::Report;
use wallets::Funding;
use workload::Connections;
pub use workload::Workload;

const TRIAL: Duration = Duration::from_secs(2);
const FIRST_RATE_PER_CORE: f64 = 100.0;
const LEAST_RATE: f64 = 20.0;
/// A search ends once the rates that held and failed are within this ratio.
const CLOSE_ENOUGH: f64 = 1.12;
/// How often a full run is tried again at a lower rate, when a short trial promised too much.
const RETREATS: usize = 3;
/// A thread that keeps time waits milliseconds for its turn if it wakes and finds no core free.
const PROVER_THREADS: usize = 1;
/// A run has a wallet for each call that arrives in this time and half of its longest call, whatever
/// its workload says.
const WALLETS_COVER: Duration = Duration::from_secs(3);
const MOST_EXTRA_WALLETS: usize = 150_000;
/// No more processes of load are started unasked.
const MOST_LOADS: usize = 16;
/// Funding stops this long before `--start-at`, to let the last deposits reach a root.
const FUNDED_BEFORE: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Args {
    /// What load to offer [default: 1 KiB each way on kept connections]
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// Replaces one of its settings, such as `persistent=true`. It can be given many times
    #[arg(long, value_name = "SETTING")]
    set: Vec<String>,
    /// Stretches the workload's phases to this length
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Calls a second [default: the highest that keeps the latency limit]
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// Search for that highest rate, and then offer this multiple of it
    #[arg(long, value_name = "X", conflicts_with = "rate")]
    of_peak: Option<f64>,
    #[command(flatten)]
    fault: Fault,
    #[arg(long)]
    json: bool,
    /// Load this running cluster, made by `quietmeter-lab provision`, instead of starting one
    #[arg(long, value_name = "DIR", conflicts_with_all = ["gateways", "relays", "relay_threads", "stores", "regions", "threads"])]
    cluster: Option<PathBuf>,
    /// Put the forged wallets this far from the relays and gateways, as a round trip
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration, default_value = "0s")]
    client_distance: Duration,
    /// Call only the gateways of this region
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Begin at this time, such as 2027-01-05T09:30:00Z, together with other machines
    #[arg(long, value_name = "TIME", requires = "rate", value_parser = humantime::parse_rfc3339)]
    start_at: Option<SystemTime>,
    /// Keep the raw counts, for `merge`
    #[arg(long, value_name = "FILE", requires = "rate")]
    save: Option<PathBuf>,
    /// Take funded wallets from this file if it exists, and leave them in it for the next run
    #[arg(long, value_name = "FILE", requires = "cluster")]
    keep_wallets: Option<PathBuf>,
    /// Threads that make load, each with another that sends it [default: half of the cores, or
    /// all for new TLS connections to a --cluster]
    #[arg(long, value_name = "N")]
    load_threads: Option<NonZeroUsize>,
    /// Processes that share those threads [default: as many as --rate needs for its sockets]
    #[arg(long, value_name = "N", conflicts_with_all = ["cluster", "region", "start_at"])]
    loads: Option<NonZeroUsize>,
    /// Cores of their own for the provider and for the relays, as in 12,8, or `off`. The load and the
    /// backend get the rest [default: 3/8 and 5/16, with several --loads on 24 cores or more]
    #[arg(long, value_name = "N,N", conflicts_with = "cluster")]
    pin: Option<cores::Choice>,
    /// Run the servers and relays of this `quietmeter`, such as another release's. The backend is the lab's
    #[arg(long, value_name = "PROGRAM", conflicts_with = "cluster")]
    servers: Option<PathBuf>,
    /// [default: 1, or 2 if calls are repeated or skewed, or a node is lost]
    #[arg(long, value_name = "N")]
    gateways: Option<NonZeroUsize>,
    /// For sealed calls [default: 1, or 2 if a node is lost]
    #[arg(long, value_name = "N")]
    relays: Option<NonZeroUsize>,
    /// Threads of each relay [default: a quarter of the cores, up to 4]
    #[arg(long, value_name = "N")]
    relay_threads: Option<NonZeroUsize>,
    #[arg(long, value_name = "N", default_value_t = 3)]
    stores: usize,
    #[arg(long, value_name = "N", default_value_t = 3)]
    regions: usize,
    /// Give each region a home, and each ticket one of those. It needs 3 --stores in each of 3 --regions
    #[arg(long, conflicts_with = "cluster")]
    homes: bool,
    /// With notes, only a deposit's first spend proves anything against the tree
    #[arg(long, conflicts_with = "cluster")]
    proves_entries_only: bool,
    /// Threads of each gateway [default: half of the cores, shared among the gateways]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The memory of each gateway and relay [default: their own]
    #[arg(long, value_name = "SIZE", value_parser = |it: &str| Memory::try_from(it.to_owned()), conflicts_with = "cluster")]
    memory: Option<Memory>,
}

pub fn run(args: Args, program: Program) -> Result<()> {
    ensure!(args.duration != Some(Duration::ZERO), "the duration must be above 0");
    let is_in_range = |multiple| (0.01..=100.0).contains(&multiple);
    ensure!(args.of_peak.is_none_or(is_in_range), "--of-peak must be from 0.01 to 100");
    rayon::ThreadPoolBuilder::new().num_threads(PROVER_THREADS).build_global()?;
    let report = runtime()?.block_on(async {
        let stop = process::stop_signal()?;
        stop.run_until_cancelled(args.bench(program))
            .await
            .unwrap_or(Err(anyhow::anyhow!("interrupted")))
    })?;
    report.conclude(args.json)
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}

/// How the load is spread.
#[derive(Clone, Copy)]
struct Spread {
    processes: usize,
    /// In each.
    threads: usize,
}

impl Args {
    async fn bench(&self, program: Program) -> Result<Report> {
        let workload = Workload::read(self.workload.as_deref(), &self.set)?;
        if let Some(directory) = &self.cluster {
            let operator = Operator::open(directory)?;
            let mint = Arc::new(Mint::open(&operator.cluster)?);
            // Handshakes fall on the threads that keep time, so they get any cores that servers do not need.
            let is_wide = workload.tls && workload.connections == Connections::New;
            let spread = self.spread(1, process::cores().div_ceil(if is_wide { 1 } else { 2 }));
            return Ok(self.measure(&operator, mint, workload, spread, None).await?.0);
        }
        let (cores, certificate) = (process::cores(), tempfile::tempdir()?);
        let needed = self.rate(&workload).map_or(1, |rate| Sockets::processes(rate, &workload));
        let is_alone = self.region.is_some() || self.start_at.is_some();
        let loads =
            self.loads.map_or(needed.min(if is_alone { 1 } else { MOST_LOADS }), usize::from);
        let has_relays = workload.connections == Connections::Sealed;
        let usual = || Pinning::usual(cores, has_relays).filter(|_| loads > 1);
        let pinning = self.pin.map_or_else(usual, |choice| choice.0);
        let rest = pinning.map(|it| it.rest(cores)).transpose()?;
        let mut shape = self.shape(&workload, pinning.map_or(cores / 2, |it| it.provider));
        shape.tls = workload.tls.then(|| self_signed(certificate.path())).transpose()?;
        eprintln!("starting {} gateways and {} store nodes", shape.gateways, shape.stores);
        let for_relays = pinning.map(|it| it.relays.div_ceil(shape.relays.max(1)));
        let threads = NonZeroUsize::new(for_relays.unwrap_or(cores / 4).clamp(1, 4));
        let of_all_gateways = shape.threads.get() * shape.gateways;
        let for_backend = rest.map_or(of_all_gateways, |rest| rest.div_ceil(2));
        let widen = |topology: &mut Topology| {
            let gateways = topology.with_role(NodeRole::Gateway);
            let served = Vec::from_iter(gateways.map(|node| node.region.clone()));
            for (node, region) in topology.nodes.iter_mut().zip(served.iter().cycle()) {
                match node.role {
                    NodeRole::Relay => node.threads = self.relay_threads.or(threads),
                    NodeRole::Backend => node.threads = NonZeroUsize::new(for_backend),
                    _ => {}
                }
                // Calls go to the relays of their gateway's region, so any other would stand idle.
                if node.role == NodeRole::Relay && !served.contains(&node.region) {
                    node.region = region.clone();
                }
            }
        };
        let servers = self.servers.as_ref().map_or_else(|| program.clone(), Program::at);
        let mut testbed = Testbed::start_with(servers, shape, widen).await?;
        if self.servers.is_some() {
            testbed.run_backends_with(&program).await?;
        }
        pinning.iter().try_for_each(|it| it.apply(&mut testbed))?;
        let spread = self.spread(loads, rest.unwrap_or(cores.div_ceil(2)));
        let (operator, mint) = (testbed.operator.clone(), testbed.mint.clone());
        let (mut report, charged) =
            self.measure(&operator, mint, workload, spread, Some(&mut testbed)).await?;

        // Nobody else has used this cluster, so its books must match the tickets.
        let audit = eventually("no claim is open", async || {
            Ok(Some(testbed.operator.audit().await?).filter(|audit| audit.open_claims == 0))
        });
        let books = audit.await?.charged;
        if books != charged {
            report.wrong += 1;
            report
                .wrong_causes
                .insert(format!("the audit has {books} charged, the tickets {charged}"), 1);
        }
        Ok(report)
    }

    fn rate(&self, workload: &Workload) -> Option<f64> {
        self.rate.map(|rate| rate.get().into()).or(workload.rate)
    }

    fn spread(&self, processes: usize, threads: usize) -> Spread {
        let threads = self.load_threads.map_or(threads, usize::from).div_ceil(processes);
        Spread { processes, threads }
    }

    /// Gateways on one machine only split its batches, so there are as few as the run needs.
    fn shape(&self, workload: &Workload, cores: usize) -> Shape {
        let needs_another = workload.shares.has_repeats()
            || workload.gateway_skew.is_some()
            || self.fault.is_planned();
        let gateways = self.gateways.map_or(1 + usize::from(needs_another), usize::from);
        let relays = self.relays.map_or(1 + usize::from(self.fault.is_planned()), usize::from);
        let share = NonZeroUsize::new(cores / gateways);
        Shape {
            gateways,
            stores: self.stores,
            regions: self.regions,
            store: Store { homes: self.homes.then_some(true), ..Shape::default().store },
            credit: Credit { proves_entries_only: self.proves_entries_only, ..Credit::default() },
            simulate_http2: workload.backend_http2,
            // Without running counts, which most servers do not keep.
            server: Server::Other,
            relays: if workload.connections == Connections::Sealed { relays } else { 0 },
            memory: self.memory,
            threads: self.threads.or(share).unwrap_or(NonZeroUsize::MIN),
            ..Shape::default()
        }
    }

    /// Also returns what was charged in all.
    async fn measure(
        &self,
        operator: &Operator,
        mint: Arc<Mint>,
        workload: Workload,
        Spread { processes, threads }: Spread,
        own: Option<&mut LocalCluster>,
    ) -> Result<(Report, u128)> {
        let rate = self.rate(&workload);
        let length = self.duration.unwrap_or(workload.duration());
        if let Some(cluster) = &own {
            self.fault.check(cluster, length)?;
        }
        let least = rate.map_or(0, |rate| least_wallets(rate / processes as f64, &workload));
        let job = Job {
            cluster: operator.cluster.directory.clone(),
            workload: self.workload.clone(),
            changes: self.set.clone(),
            wallets: workload.wallets.div_ceil(processes),
            least_wallets: least.max(threads),
            threads,
            client_distance: self.client_distance,
        };
        let workload = Workload { wallets: job.wallets, ..workload };
        let funding = Funding {
            least: job.least_wallets,
            until: self.start_at.map(|start| start - FUNDED_BEFORE),
            file: self.keep_wallets.clone(),
        };
        eprintln!("funding wallets");
        let options = Options {
            threads,
            region: self.region.clone(),
            client_distance: self.client_distance,
            funding,
            is_shared: own.is_none(),
        };
        let helpers = try_join_all((1..processes).map(|_| Helper::start(&job)));
        let (mut load, helpers) =
            tokio::try_join!(Load::with_options(operator, mint, workload, options), helpers)?;
        load.helpers = helpers;
        let report = self.offer(&mut load, rate, length, own).await?;
        let charged = load.charged();
        load.finish().await?;
        Ok((report, charged))
    }

    async fn offer(
        &self,
        load: &mut Load,
        rate: Option<f64>,
        length: Duration,
        own: Option<&mut LocalCluster>,
    ) -> Result<Report> {
        let late = match self.start_at {
            Some(start) => wait_until(start).await,
            None => Duration::ZERO,
        };
        let (rate, peak_per_s) = match rate.filter(|_| self.of_peak.is_none()) {
            Some(rate) => (rate, None),
            None => {
                let peak = search(load, length).await?;
                if self.of_peak.is_none() && !self.fault.is_planned() {
                    return Ok(peak);
                }
                ensure!(peak.held, "no rate kept the latency limit, so there is no peak");
                (self.of_peak.unwrap_or(1.0) * peak.paid_per_s, Some(peak.paid_per_s))
            }
        };
        let lead_in = load.lead_in().saturating_sub(late);
        let strike = async { self.fault.strike(own?, lead_in, length).await };
        let (measurement, struck) = tokio::join!(load.measure(rate, length, late), strike);
        let measurement = measurement?;
        if let Some(file) = &self.save {
            files::write(&std::path::absolute(file)?, serde_json::to_vec(&measurement)?)?;
        }
        let fault = struck.and_then(|second| Effect::new(&measurement.tally, second));
        Ok(Report { peak_per_s, fault, ..Report::new(&measurement) })
    }
}

/// Calls hold their lanes while servers are slow, and a run that has none left is void. No more can
/// be held than there are sockets, besides the calls that are being made ready or checked.
fn least_wallets(rate: f64, workload: &Workload) -> usize {
    let arriving = (rate * (WALLETS_COVER + workload.longest_call() / 2).as_secs_f64()) as usize;
    let held = Sockets::share(1, workload).calls().saturating_add(arriving / 10);
    arriving.min(held).min(MOST_EXTRA_WALLETS)
}

/// Returns how long ago `start` was.
async fn wait_until(start: SystemTime) -> Duration {
    match start.duration_since(SystemTime::now()) {
        Ok(wait) => {
            eprintln!("starting in {} s", wait.as_secs());
            tokio::time::sleep(wait).await;
        }
        Err(late) => eprintln!("joining {:.1} s late", late.duration().as_secs_f64()),
    }
    start.elapsed().unwrap_or_default()
}

/// Finds the highest rate that holds by short trials, and reports a full run at that rate.
async fn search(load: &mut Load, length: Duration) -> Result<Report> {
    let mut trials = Vec::new();
    let mut attempt = async |rate: f64, length: Duration| -> Result<Report> {
        let report = load.run(rate, length).await?;
        eprintln!("{}", report.as_trial());
        trials.push(report.as_trial());
        Ok(report)
    };
    let (mut held, mut failed) = (None::<f64>, None::<f64>);
    let mut rate = loop {
        let rate = match (held, failed) {
            (None, None) => FIRST_RATE_PER_CORE * process::cores() as f64,
            (Some(held), None) => held * 2.0,
            (None, Some(failed)) if failed / 2.0 < LEAST_RATE => break failed,
            (None, Some(failed)) => failed / 2.0,
            (Some(held), Some(failed)) if failed / held < CLOSE_ENOUGH => break held,
            (Some(held), Some(failed)) => (held * failed).sqrt(),
        };
        // One stall of the machine spoils a short trial, and would cap the whole search below it.
        let mut trial = attempt(rate, TRIAL.min(length)).await?;
        if !trial.held && !trial.void && trial.failed == 0 {
            trial = attempt(rate, TRIAL.min(length)).await?;
        }
        let bound = if trial.held { &mut held } else { &mut failed };
        *bound = Some(rate);
    };
    let mut report = attempt(rate, length).await?;
    for _ in 0..RETREATS {
        if !report.held {
            rate *= 0.8;
            report = attempt(rate, length).await?;
        }
    }
    trials.pop();
    Ok(Report { trials, ..report })
}

/// A P-256 certificate for loopback, as most public sites have.
pub fn self_signed(directory: &Path) -> Result<Tls> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate = rcgen::CertificateParams::new(["127.0.0.1".to_owned()])?.self_signed(&key)?;
    let tls = Tls { chain: directory.join("chain.pem"), key: directory.join("key.pem") };
    files::write(&tls.chain, certificate.pem())?;
    files::write(&tls.key, key.serialize_pem())?;
    Ok(tls)
}
