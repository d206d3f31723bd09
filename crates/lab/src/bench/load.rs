//! Funded wallets and their threads, ready to offer any rate to a running cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use quietmeter::operator::Operator;
use quietmeter::process;
use quietmeter_deploy::{NodeRole, files};
use quietmeter_meter::PriceTable;
use tempfile::TempDir;

use super::arrivals::Plan;
use super::balancer::Balancer;
use super::client::Sockets;
use super::cpu::Cpu;
use super::distance::Distances;
use super::events::Clock;
use super::helpers::{Helper, Run};
use super::honest::HonestWallet;
use super::measurement::Measurement;
use super::report::Report;
use super::tally::Tally;
use super::wallets::{Funding, Origins};
use super::wire::Wire;
use super::worker::{self, Handle, Shared};
use super::workload::{Connections, Workload};
use crate::Mint;
use crate::caller::Relays;

/// Many machines may be funding at once, and one that gives up spoils the run for all.
const LEDGER_PATIENCE: Duration = Duration::from_secs(120);

pub struct Load {
    operator: Operator,
    shared: Arc<Shared>,
    options: Options,
    workers: Vec<Handle>,
    /// Each offers as much as this process does.
    pub(super) helpers: Vec<Helper>,
    wallets: Origins,
    honest: Vec<HonestWallet>,
    _wallet_files: TempDir,
    /// What all runs so far were charged, in nano-dollars, and what they found wrong.
    charged: u128,
    wrong: BTreeMap<String, u64>,
}

#[derive(Default)]
pub(super) struct Options {
    pub threads: usize,
    /// If given, only its gateways are called.
    pub region: Option<String>,
    /// A round trip that is added between forged wallets and the servers.
    pub client_distance: Duration,
    pub funding: Funding,
    /// Others may be loading the cluster too.
    pub is_shared: bool,
}

impl Load {
    /// With a `region`, only its gateways are called.
    pub async fn prepare(
        operator: &Operator,
        mint: Arc<Mint>,
        workload: Workload,
        threads: usize,
        region: Option<&str>,
    ) -> Result<Self> {
        let options = Options { threads, region: region.map(Into::into), ..Options::default() };
        Self::with_options(operator, mint, workload, options).await
    }

    pub(super) async fn with_options(
        operator: &Operator,
        mint: Arc<Mint>,
        workload: Workload,
        options: Options,
    ) -> Result<Self> {
        let ledger = operator.ledger.clone().with_patience(LEDGER_PATIENCE);
        let operator = Operator { ledger, ..operator.clone() };
        let (topology, threads) = (&operator.cluster.topology, options.threads);
        let balancer = Balancer::start(topology, options.region.as_deref(), workload.gateway_skew)?;
        let gateways: Vec<_> = balancer.near().iter().map(|near| near.node.clone()).collect();

        let wallet_files = tempfile::tempdir()?;
        let honest = try_join_all((0..workload.real_wallets).map(async |index| {
            let directory = wallet_files.path().join(index.to_string());
            let direct = workload.connections != Connections::Sealed;
            HonestWallet::fund(&operator, &gateways, direct, &directory).await
        }));
        let forged = options.funding.wallets(&operator, workload.wallets.max(threads));
        let distances = Distances::find(&operator, &balancer.gateways);
        let (honest, (mut forged, wallets), distances) =
            tokio::try_join!(honest, forged, distances)?;

        let deployment = operator.cluster.deployment.clone();
        let relays = match workload.connections {
            Connections::Sealed if workload.past_relays => {
                Some(Relays::among(NodeRole::Gateway, &operator.cluster).await?)
            }
            Connections::Sealed => Some(Relays::start(&operator.cluster).await?),
            Connections::Kept | Connections::New => None,
        };
        let shared = Arc::new(Shared {
            relays,
            homes: (crate::Homes::follow(&operator).await, options.region.clone()),
            clock: Clock::of(topology),
            head: worker::follow_heads(
                operator.ledger.watch_heads(&deployment).await,
                mint.clone(),
            )?,
            prices: PriceTable::from_toml(&files::read_text(&topology.prices)?)?,
            distances,
            client_distance: options.client_distance,
            balancer,
            workload,
            mint,
            deployment,
        });
        let workers = (1..=threads).rev().map(|left| {
            let Shared { relays, balancer, workload, .. } = &*shared;
            let routes: Vec<_> = match relays {
                Some(relays) => relays.all.iter().map(|it| &it.route).collect(),
                None => balancer.gateways.iter().map(|it| &it.route).collect(),
            };
            let routes = routes.into_iter().map(|route| route.at(options.client_distance));
            let routes = routes.map(|it| if workload.persistent { it.watched() } else { it });
            let sockets = Sockets::share(threads, workload);
            let wire = Wire::spawn(routes.collect(), workload.connections, sockets)?;
            Handle::spawn(shared.clone(), wire, forged.drain(..forged.len() / left).collect())
        });
        Ok(Self {
            workers: workers.collect::<Result<_>>()?,
            helpers: Vec::new(),
            operator,
            shared,
            options,
            wallets,
            honest,
            _wallet_files: wallet_files,
            charged: 0,
            wrong: BTreeMap::new(),
        })
    }

    /// Offers `rate` calls a second for `length`, after a warm-up, and waits for every ticket.
    pub async fn run(&mut self, rate: f64, length: Duration) -> Result<Report> {
        Ok(Report::new(&self.measure(rate, length, Duration::ZERO).await?))
    }

    /// Streams must have reached their steady number before CPU time is set against calls.
    pub(super) fn lead_in(&self) -> Duration {
        self.shared.workload.warm_up + self.shared.workload.longest_call()
    }

    /// A run that is `late` joins the one that began that long ago, and ends with it.
    pub(super) async fn measure(
        &mut self,
        rate: f64,
        length: Duration,
        late: Duration,
    ) -> Result<Measurement> {
        let lead_in = self.lead_in();
        ensure!(late < lead_in + length, "by --start-at, this run is already over");
        let run = Run { rate: rate / (1 + self.helpers.len()) as f64, length };
        let plan = self.plan(run, late);
        let (start, end) = (plan.start.into(), (plan.start + length).into());
        let helped = try_join_all(self.helpers.iter_mut().map(|helper| helper.run(run)));
        let honest = try_join_all(self.honest.iter_mut().map(|wallet| wallet.run(start, end)));
        let cpu = async { Ok(Cpu::between(&self.operator.cluster.topology, start, end).await) };
        let own = offer(&self.workers, self.wallets, plan);
        let (mut whole, helped, honest, cpu) = tokio::try_join!(own, helped, honest, cpu)?;

        helped.into_iter().for_each(|part| whole += part);
        whole.tally += Tally { wrong: std::mem::take(&mut self.wrong), ..Tally::default() };
        honest.into_iter().for_each(|part| whole.tally += part);
        self.charged += whole.tally.charged;
        self.wrong.clone_from(&whole.tally.wrong);
        let region = self.options.region.iter();
        Ok(Measurement {
            regions: region.map(|it| (it.clone(), whole.tally.measured())).collect(),
            length,
            cpu,
            latency_limit: self.shared.workload.latency_limit,
            is_shared: self.options.is_shared,
            missed: late.saturating_sub(lead_in),
            ..whole
        })
    }

    /// A helper's part of a run.
    pub(super) async fn help(&mut self, run: Run) -> Result<Measurement> {
        offer(&self.workers, self.wallets, self.plan(run, Duration::ZERO)).await
    }

    fn plan(&self, Run { rate, length }: Run, late: Duration) -> Plan {
        let warm_up = Instant::now();
        let start = warm_up + self.lead_in() - late;
        Plan { rate: rate / self.workers.len() as f64, warm_up, start, length }
    }

    /// What every ticket so far has charged, in nano-dollars.
    pub fn charged(&self) -> u128 {
        self.charged
    }

    /// Counts the fees that real wallets have paid for upkeep since they were last asked, and returns them.
    pub async fn count_late_fees(&mut self) -> Result<u128> {
        let (before, now) = (self.charged, tokio::time::Instant::now());
        for wallet in &mut self.honest {
            self.charged += wallet.run(now, now).await?.charged;
        }
        Ok(self.charged - before)
    }

    /// Ends the threads, and keeps their wallets if there is a file for them.
    pub(super) async fn finish(self) -> Result<()> {
        let wallets = try_join_all(self.workers.into_iter().map(Handle::finish)).await?;
        self.options.funding.keep(&self.operator, wallets.into_iter().flatten().collect()).await
    }
}

/// What this process's forged wallets did, and what that cost it.
async fn offer(workers: &[Handle], wallets: Origins, plan: Plan) -> Result<Measurement> {
    let forged = try_join_all(workers.iter().map(|worker| worker.run(plan)));
    let own_cpu = async {
        tokio::time::sleep_until(plan.start.into()).await;
        let before = process::cpu_time();
        tokio::time::sleep_until((plan.start + plan.length).into()).await;
        Ok(process::cpu_time() - before)
    };
    let (forged, load_cpu) = tokio::try_join!(forged, own_cpu)?;
    let mut part = Measurement { load_cpu, wallets, ..Measurement::default() };
    forged.into_iter().for_each(|tally| part.tally += tally);
    Ok(part)
}
