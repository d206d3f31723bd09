//! Sealed calls against a CONNECT tunnel with TLS inside, on one real cluster and over one link.

mod client;
mod proxy;

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use quietmeter::local::{Program, Shape};
use quietmeter_deploy::{NodeRole, Tls};
use quietmeter_lab::{CHAT, Lane, Terms, Testbed, chat};
use quietmeter_protocol::api;
use quietmeter_seal::SealingKey;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;

use client::{Client, Design};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Args {
    /// Run in the servers' network namespace
    Trial(Trial),
    #[command(hide = true)]
    Proxy { listen: String, gateway: String, chain: PathBuf, key: PathBuf },
}

#[derive(clap::Args)]
struct Trial {
    #[arg(long)]
    quietmeter: PathBuf,
    /// The name of the clients' network namespace
    #[arg(long)]
    clients: String,
    /// This namespace's address, as the clients reach it
    #[arg(long)]
    host: String,
    /// Each keeps one connection
    #[arg(long, default_value_t = 200)]
    wallets: usize,
    /// Between one wallet's calls
    #[arg(long, default_value_t = 1000)]
    gap_ms: u64,
    /// By each wallet, in each round
    #[arg(long, default_value_t = 5)]
    calls: u32,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Time one real `wallet serve` against a plain connection, and not the two designs
    #[arg(long)]
    real_wallet: bool,
}

fn main() -> Result<()> {
    quietmeter::process::raise_file_limit();
    match Args::parse() {
        Args::Proxy { listen, gateway, chain, key } => {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(proxy::run(&listen, gateway.leak(), &chain, &key))
        }
        Args::Trial(trial) => {
            let namespace = File::open(Path::new("/run/netns").join(&trial.clients))?;
            let enter = move || rustix::thread::move_into_link_name_space(namespace.as_fd(), None);
            let mut far = Builder::new_multi_thread();
            let far = far.on_thread_start(move || enter().expect("it is root"));
            let far = far.enable_all().build()?;
            Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()?
                .block_on(trial.run(&far))
        }
    }
}

/// One design's place in the trial, and what has been measured of it.
struct Entry {
    name: &'static str,
    url: String,
    design: Design,
    is_paid: bool,
    relay: Option<Child>,
    waits: Vec<Duration>,
    /// In each round, the µs for a call at the gateway and at the relay.
    costs: Vec<[f64; 2]>,
}

impl Entry {
    fn new(name: &'static str, url: String, design: Design, relay: Option<Child>) -> Self {
        let is_paid = !matches!(design, Design::Plain);
        Self { name, url, design, is_paid, relay, waits: Vec::new(), costs: Vec::new() }
    }
}

impl Trial {
    async fn run(self, far: &Runtime) -> Result<()> {
        let names = ["localhost", "127.0.0.1", &self.host].map(String::from);
        let (made, scratch) = (rcgen::generate_simple_self_signed(names)?, tempfile::tempdir()?);
        let [chain, key] = ["chain.pem", "key.pem"].map(|name| scratch.path().join(name));
        fs::write(&chain, made.cert.pem())?;
        fs::write(&key, made.signing_key.serialize_pem())?;
        let (tls, threads) = (Some(Tls { chain: chain.clone(), key: key.clone() }), 2.try_into()?);
        let shape = Shape { gateways: 1, relays: 0, tls, threads, ..Shape::default() };
        let mut testbed = Testbed::start(Program::at(&self.quietmeter), shape).await?;
        let gateway = testbed.urls(NodeRole::Gateway).remove(0);
        let [outer, inner] = ["h2", "http/1.1"].map(|it| client::connector(made.cert.der(), it));

        let relay = |listen: &str| {
            let mut relay = Command::new(&self.quietmeter);
            relay.args([
                "relay",
                "--threads",
                "1",
                "--calls-per-address",
                "9999",
                "--listen",
                listen,
            ]);
            relay.arg(&gateway).arg("--ca").arg(&chain).env("QUIETMETER_LOG", "off");
            relay
        };
        let (_keys, plain_relay) = serve(&mut relay("127.0.0.1:0")).await?;
        let document =
            quietmeter::fetch::get(&format!("{plain_relay}{}", api::SEALING_KEYS_PATH)).await?;
        drop(_keys);
        let deployment = &testbed.operator.cluster.deployment;
        let sealing_key =
            SealingKey::verify(document.body(), &deployment.id(), &deployment.head_key)?;
        let listen = format!("{}:0", self.host);
        let (relay, relay_url) =
            serve(relay(&listen).arg("--tls-chain").arg(&chain).arg("--tls-key").arg(&key)).await?;

        let mut entries = vec![Entry::new("plain", self.start_backend(), Design::Plain, None)];
        let mut _wallet = None;
        if self.real_wallet {
            let (wallet, url) = self.wallet(&testbed, &gateway, &relay_url, &chain).await?;
            entries.push(Entry::new("wallet", url, Design::Plain, Some(relay)));
            _wallet = Some(wallet);
        } else {
            let mut proxy = Command::new(std::env::current_exe()?);
            proxy
                .args(["proxy", &listen, gateway.trim_start_matches("https://")])
                .args([&chain, &key]);
            let (proxy, proxy_url) = serve(&mut proxy).await?;
            entries.push(Entry::new("sealed", relay_url, Design::Sealed(sealing_key), Some(relay)));
            entries.push(Entry::new("tunnel", proxy_url, Design::Tunnel(inner?), Some(proxy)));
        }

        let (mut lanes, outer) = (testbed.lanes(self.wallets).await?, outer?);
        for _ in 0..self.rounds {
            for entry in &mut entries {
                lanes = self.round(far, &mut testbed, entry, lanes, &outer).await?;
            }
        }
        for Entry { name, waits, costs, .. } in &mut entries {
            waits.sort();
            let [p50, p90, p99] =
                [50, 90, 99].map(|at| waits[waits.len() * at / 100].as_secs_f64() * 1e3);
            let [gateway, relay] =
                [0, 1].map(|at| costs.iter().map(|cost| cost[at] as u32).collect::<Vec<_>>());
            print!("{name:7} {} calls, first byte {p50:.1} / {p90:.1} / {p99:.1} ms", waits.len());
            println!(", gateway {gateway:?} µs, relay {relay:?} µs");
        }
        Ok(())
    }

    async fn round(
        &self,
        far: &Runtime,
        testbed: &mut Testbed,
        entry: &mut Entry,
        lanes: Vec<Lane>,
        outer: &TlsConnector,
    ) -> Result<Vec<Lane>> {
        let clients = lanes.iter().map(|_| {
            let (url, design, outer) = (entry.url.clone(), entry.design.clone(), outer.clone());
            far.spawn(async move { Client::connect(&url, design, &outer).await })
        });
        let clients = try_join_all(clients).await?;
        let (head, gap) = (testbed.head().await?, Duration::from_millis(self.gap_ms));
        let (start, calls, is_paid) = (Instant::now() + gap, self.calls, entry.is_paid);
        let wallets =
            lanes.into_iter().zip(clients).enumerate().map(|(number, (mut lane, client))| {
                let (mint, offset) =
                    (testbed.mint.clone(), gap.mul_f64(number as f64 / self.wallets as f64));
                far.spawn(async move {
                    let (mut client, mut waits) = (client?, Vec::new());
                    let body = chat(&format!("[sim tokens=100] {}", "word ".repeat(180)));
                    for call in 0..calls {
                        let terms = Terms { head, reserve: "1".parse()?, split: false };
                        let spend =
                            is_paid.then(|| lane.spend(&mint, terms, CHAT, body.as_bytes()));
                        let authorization =
                            spend.map_or("Bearer any".into(), |it| it.to_authorization());
                        sleep_until(start + offset + gap * call).await;
                        let (wait, ticket) = client.call(&authorization, &body).await?;
                        if is_paid {
                            lane.redeem(&mint, &ticket.context("no ticket")?)?;
                        }
                        waits.push(wait);
                    }
                    anyhow::Ok((lane, waits))
                })
            });
        let wallets = try_join_all(wallets.collect::<Vec<_>>());
        let servers =
            [testbed.process("gateway-0").pid(), entry.relay.as_ref().and_then(Child::id)];
        sleep_until(start).await;
        let before = servers.map(cpu_micros);
        let (wallets, after) = (wallets.await?, servers.map(cpu_micros));
        let made = f64::from(calls) * self.wallets as f64;
        entry.costs.push([0, 1].map(|at| (after[at] - before[at]) / made));
        let (lanes, waits): (Vec<_>, Vec<_>) = wallets.into_iter().collect::<Result<_>>()?;
        entry.waits.extend(waits.concat());
        Ok(lanes)
    }

    /// The same model that the gateway calls, with nothing in front of it.
    fn start_backend(&self) -> String {
        let listen = format!("{}:8000", self.host);
        let (behaviour, url) = (Default::default(), format!("http://{listen}"));
        let config = quietmeter_simulated_backend::Config { listen, api_key: None, threads: 2, behaviour };
        let (ready, stop) = (tokio::sync::watch::Sender::default(), Default::default());
        tokio::spawn(quietmeter_simulated_backend::run(config, ready, stop));
        url
    }

    /// A funded wallet that serves in the clients' namespace.
    async fn wallet(
        &self,
        testbed: &Testbed,
        gateway: &str,
        relay: &str,
        ca: &Path,
    ) -> Result<(Child, String)> {
        let directory = testbed.scratch("wallet");
        let run = async |words: &[&str]| {
            let mut command = Command::new(&self.quietmeter);
            let output =
                command.args(["wallet", "--dir"]).arg(&directory).args(words).output().await?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            anyhow::Ok(String::from_utf8(output.stdout)?)
        };
        run(&["init", gateway, "--relay", relay, "--ca", &ca.to_string_lossy()]).await?;
        testbed
            .operator
            .deposit(run(&["deposit-code"]).await?.trim().parse()?, "20".parse()?)
            .await?;
        let mut wallet = Command::new("ip");
        wallet
            .args(["netns", "exec", &self.clients])
            .arg(&self.quietmeter)
            .args(["wallet", "--dir"]);
        serve(wallet.arg(&directory).args(["serve", "--listen", "127.0.0.1:0"])).await
    }
}

/// Starts a server, and returns it with the URL that it prints when it is ready.
async fn serve(command: &mut Command) -> Result<(Child, String)> {
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let line = BufReader::new(child.stdout.take().context("no pipe")?).lines().next_line().await?;
    Ok((child, line.context("a server ended")?.trim_start_matches("ready ").into()))
}

fn cpu_micros(process: Option<u32>) -> f64 {
    let threads = process.and_then(|id| fs::read_dir(format!("/proc/{id}/task")).ok());
    let nanos = threads.into_iter().flatten().filter_map(|thread| {
        let figures = fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        figures.split(' ').next()?.parse::<f64>().ok()
    });
    nanos.sum::<f64>() / 1e3
}
