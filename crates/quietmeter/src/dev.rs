//! `quietmeter dev`: a whole cluster on this machine, in the foreground.

use std::collections::HashSet;
use std::fs::File;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quietmeter_deploy::{
    Cluster, NodeRole, Stablecoin, Topology, files, parse_duration, parse_scheme,
};
use quietmeter_protocol::{Checkout, Epoch, Provider, Scheme};

use crate::local::web_wallet::Site;
use crate::local::{self, LocalCluster, Program, Shape};
use crate::output::{note, print};
use crate::process;

/// An empty file that is there until a new cluster has had its payouts turned on.
const FIRST_START: &str = ".first-start";

#[derive(clap::Args)]
pub struct Args {
    /// Keys, data and logs go here. The same directory resumes the cluster
    #[arg(long)]
    dir: PathBuf,
    /// [default: 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    gateways: Option<u16>,
    /// [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(3..=1000))]
    stores: Option<u16>,
    /// [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=32))]
    regions: Option<u16>,
    /// Replicas of each shard, 3 or 5 [default: 3]
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
    /// The length of an epoch [default: 1d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    epoch: Option<Duration>,
    /// How long unused credit lasts [default: 365]
    #[arg(long, value_name = "EPOCHS")]
    lifetime: Option<Epoch>,
    /// The least time between two roots [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    root_interval: Option<Duration>,
    /// Earlier releases had a choice
    #[arg(long, hide = true, value_parser = parse_scheme)]
    scheme: Option<Scheme>,
    // A call starts after a near round trip. Off because on one machine nothing is far.
    // Turn it on to try homes. See journal/homes-by-default.md.
    /// Give each region a home. A new cluster then has enough nodes in each region
    #[arg(long)]
    homes: bool,
    /// How long a store node is silent before its shards move [default: 5m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    replace_after: Option<Duration>,
    /// An OpenAI-compatible server in place of the simulated one. Repeat it for a pool
    #[arg(long, value_name = "URL")]
    backend: Vec<String>,
    /// A file that holds those servers' API key
    #[arg(long, value_name = "FILE", requires = "backend")]
    backend_key_file: Option<PathBuf>,
    // Cuts a light caller's wait beside a heavy one from twelve calls to under one. Off because only the operator knows
    // the number. Turn it on if the servers can be full. See journal/fair-turns.md.
    /// How many calls each server runs at once, as llama.cpp's --parallel. Callers then take fair turns
    #[arg(long, value_name = "N")]
    max_calls: Option<NonZeroU32>,
    /// How the simulated backend behaves, such as 'delay=200ms tokens=100 pace=20ms'
    #[arg(long, value_name = "SETTINGS", conflicts_with = "backend")]
    simulate: Option<String>,
    /// Where customers pay. {code} stands for a deposit code
    #[arg(long, value_name = "URL")]
    checkout: Option<Checkout>,
    /// Add a billing node, at which wallets claim gifts
    #[arg(long)]
    billing: bool,
    /// Have that node take stablecoin too. The file holds a topology's [stablecoin] settings
    #[arg(long, value_name = "FILE")]
    stablecoin: Option<PathBuf>,
    /// The name that wallets show for this provider
    #[arg(long, value_name = "NAME")]
    provider: Option<String>,
    /// Threads of each gateway [default: an eighth of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The web wallet to serve, as `web/build` makes it [default: web/dist, if it is there]
    #[arg(long, value_name = "DIR")]
    web_wallet: Option<PathBuf>,
}

pub async fn run(args: Args, program: Program) -> Result<()> {
    let stop = process::stop_signal()?;
    let directory = std::path::absolute(&args.dir)?;
    ensure!(directory.to_str().is_some(), "the directory's name must be UTF-8");
    let built = Some(PathBuf::from("web/dist")).filter(|it| it.join("quietmeter").is_dir());
    let site = args.web_wallet.clone().or(built).map(|it| Site::read(&it)).transpose()?;
    let stablecoin = args.stablecoin.as_deref().map(Stablecoin::read).transpose()?;
    let _lock = lock(&directory)?;
    let topology = Cluster::topology_path(&directory);
    // Keys without a topology are a cluster that has lost it, and a new one would orphan its nodes.
    if topology.exists() || Cluster::is_begun(&directory)? {
        note(format_args!("resuming the cluster in {}", directory.display()));
        args.amend(&directory).await?;
    } else {
        note(format_args!("making keys in {}", directory.display()));
        let mut shape = args.shape()?;
        shape.meet_backend(&directory).await;
        shape.write(&directory)?;
        // A wrong flag must not leave a topology behind for the next try to resume.
        Topology::read(&topology).inspect_err(|_| drop(std::fs::remove_file(&topology)))?;
    }
    if args.billing || stablecoin.is_some() {
        add_billing(&directory, stablecoin)?;
    }

    let first_start = directory.join(FIRST_START);
    if !Cluster::open(&directory).is_ok_and(|it| it.is_founded()) {
        files::write(&first_start, "")?;
    }
    match Cluster::check_declarations(&directory) {
        Ok(questions) => questions.iter().for_each(|it| note(format_args!("{it}"))),
        Err(lack) => note(format_args!("{lack:#}. Until then the cheaper one holds")),
    }
    let mut cluster = LocalCluster::launch(&directory, program)?;
    if let Some(started) = stop.run_until_cancelled(cluster.until_serving()).await {
        started?;
        cluster.operator.send_home_policy().await?;
        if first_start.exists() {
            cluster.operator.open_payouts().await?;
            std::fs::remove_file(first_start)?;
        }
        let relays = cluster.urls(NodeRole::Relay);
        for relay in &relays {
            note(format_args!("wallets will call through the relay at {relay}"));
        }
        for billing in cluster.urls(NodeRole::Billing) {
            note(format_args!("billing is at {billing}"));
        }
        if let Some(site) = site {
            let link = site.serve(&cluster.operator.cluster, &relays).await?;
            note(format_args!("a web wallet is at {link}"));
        }
        print(format_args!("ready {}", cluster.urls(NodeRole::Gateway).join(" ")))?;
        stop.run_until_cancelled(report_exits(&mut cluster)).await;
    }
    cluster.stop().await;
    Ok(())
}

fn add_billing(directory: &Path, stablecoin: Option<Stablecoin>) -> Result<()> {
    let before = Cluster::read_topology(directory)?;
    let mut after =
        Topology { stablecoin: stablecoin.or(before.stablecoin.clone()), ..before.clone() };
    if after.with_role(NodeRole::Billing).count() == 0 {
        local::grow(&mut after, directory, NodeRole::Billing, None)?;
    }
    if after == before { Ok(()) } else { after.write(&Cluster::topology_path(directory)) }
}

fn lock(directory: &Path) -> Result<File> {
    let shown = directory.display();
    quietmeter_files::make_private_dir(directory)
        .with_context(|| format!("cannot make {shown}"))?;
    let lock = File::open(directory)?;
    lock.try_lock().ok().with_context(|| format!("another `dev` is running in {shown}"))?;
    Ok(lock)
}

async fn report_exits(cluster: &mut LocalCluster) {
    loop {
        for process in &mut cluster.processes {
            if process.has_exited() {
                note(format_args!(
                    "{} has stopped; its argv in cluster.json starts it",
                    process.node.name
                ));
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

impl Args {
    fn shape(&self) -> Result<Shape> {
        let mut shape = Shape::default();
        set(&mut shape.gateways, self.gateways.map(usize::from));
        set(&mut shape.store.replicas, self.replicas);
        shape.stores = self.stores.map_or(shape.store.replicas.into(), usize::from);
        set(&mut shape.regions, self.regions.map(usize::from));
        if self.homes {
            shape = shape.with_homes();
            set(&mut shape.gateways, self.gateways.map(usize::from));
            set(&mut shape.stores, self.stores.map(usize::from));
        }
        set(&mut shape.credit.epoch, self.epoch);
        set(&mut shape.credit.lifetime, self.lifetime);
        shape.credit.scheme = self.scheme;
        set(&mut shape.credit.root_interval, self.root_interval);
        set(&mut shape.store.replace_after, self.replace_after);
        set(&mut shape.threads, self.threads);
        shape.backend_url = self.backend.first().cloned();
        shape.more_backend_urls = self.backend.iter().skip(1).cloned().collect();
        shape.backend_key_file = self.key_file()?;
        shape.max_calls = self.max_calls;
        shape.simulate = self.simulate.clone();
        shape.provider = Provider { name: self.provider.clone(), checkout: self.checkout.clone() };
        Ok(shape)
    }

    /// Applies the flags that may change between runs, and refuses a change to any other.
    async fn amend(&self, directory: &Path) -> Result<()> {
        let path = &Cluster::topology_path(directory);
        let before = Cluster::read_topology(directory)?;
        let count = |role| before.with_role(role).count() as u16;
        let regions = before.nodes.iter().map(|node| &node.region).collect::<HashSet<_>>().len();
        // Regions beyond the number of nodes stay empty, so the topology cannot show them.
        let most_regions = count(NodeRole::Gateway).max(count(NodeRole::Store)).max(3);
        for (flag, is_same) in [
            ("gateways", agrees(self.gateways, count(NodeRole::Gateway))),
            ("stores", agrees(self.stores, count(NodeRole::Store))),
            ("regions", agrees(self.regions.map(|n| n.min(most_regions).into()), regions)),
            ("replicas", agrees(self.replicas, before.store.replicas)),
            ("epoch", agrees(self.epoch, before.credit.epoch)),
            ("lifetime", agrees(self.lifetime, before.credit.lifetime)),
        ] {
            ensure!(
                is_same,
                "this cluster was made with another --{flag}: drop the flag, or use a new --dir"
            );
        }
        let mut after = before.clone();
        set(&mut after.credit.root_interval, self.root_interval);
        set(&mut after.store.homes, self.homes.then_some(Some(true)));
        set(&mut after.store.replace_after, self.replace_after);
        set(&mut after.backend.url.0, Some(self.backend.clone()).filter(|urls| !urls.is_empty()));
        let is_known = |url| before.backend.url.0.contains(url);
        if !self.backend.iter().all(is_known)
            && after.backend.key_file.take().is_some()
            && self.backend_key_file.is_none()
        {
            note(
                "the earlier backend's key is not sent to this one: give --backend-key-file if it needs a key",
            );
        }
        set(&mut after.backend.key_file, self.key_file()?.map(Some));
        let mut simulated =
            before.with_role(NodeRole::Backend).map(|node| node.address.to_string());
        ensure!(
            self.simulate.is_none()
                || simulated.any(|at| before.backend.url.0.iter().any(|url| url.ends_with(&at))),
            "this cluster sells a real backend, so --simulate would change nothing: use a new --dir"
        );
        set(&mut after.backend.simulate, self.simulate.clone().map(Some));
        set(&mut after.backend.max_calls, self.max_calls.map(Some));
        set(&mut after.provider, self.provider.clone().map(Some));
        set(&mut after.checkout, self.checkout.clone().map(Some));
        for node in after.nodes.iter_mut().filter(|node| node.role == NodeRole::Gateway) {
            set(&mut node.threads, self.threads.map(Some));
        }
        // A cluster from before there were relays gets one, since wallets now need it.
        if after.listed_relays().is_empty() {
            local::grow(&mut after, directory, NodeRole::Relay, None)?;
        }
        if after != before {
            after.write(path)?;
            Topology::read(path).inspect_err(|_| drop(before.write(path)))?;
        }
        if !self.backend.is_empty()
            && !local::reprice(&after).await?
            && after.backend.url != before.backend.url
        {
            note(format_args!(
                "{} was kept, and may not suit this backend: edit it, or delete it and run this again",
                after.prices.display()
            ));
        }
        Ok(())
    }

    fn key_file(&self) -> Result<Option<PathBuf>> {
        Ok(self.backend_key_file.as_ref().map(std::path::absolute).transpose()?)
    }
}

fn set<T>(setting: &mut T, flag: Option<T>) {
    if let Some(value) = flag {
        *setting = value;
    }
}

fn agrees<T: PartialEq>(flag: Option<T>, setting: T) -> bool {
    flag.is_none_or(|value| value == setting)
}
