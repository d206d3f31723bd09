//! A relay's settings: from the command line for anyone, or from a bundle for the provider's own.

use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use quietmeter_deploy::{Bundle, Memory, NodeRole, files};
use quietmeter_gateway::PublicTls;
use quietmeter_protocol::DeploymentId;
use quietmeter_relay::{Certificate, Config, GatewayTrust};
use tokio::sync::watch;

use super::{admin, reload, roles};
use crate::output::print;
use crate::process;

#[derive(clap::Args)]
pub struct Args {
    /// Where wallets connect, such as 0.0.0.0:443
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// The provider's gateways. Spends are shared among them by sector, in this order
    #[arg(value_name = "URL", required = true)]
    gateways: Vec<String>,
    /// A gateway that takes calls only when none of those can. May be repeated
    #[arg(long = "spare", value_name = "URL")]
    spares: Vec<String>,
    /// Serve this deployment and no other [default: that of the first gateway to answer]
    #[arg(long, value_name = "ID")]
    deployment: Option<DeploymentId>,
    /// Serve TLS with this PEM certificate chain. A renewed one is read within a second
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_chain: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_chain")]
    tls_key: Option<PathBuf>,
    /// Also trust these PEM certificates in gateways. A changed file is read within a second
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Serve /metrics here, in plain HTTP. Keep it off the internet
    #[arg(long, value_name = "ADDR")]
    admin: Option<String>,
    /// How many new calls one address may have at the gateways at once
    #[arg(long, value_name = "N", default_value_t = Config::CALLS_PER_ADDRESS)]
    calls_per_address: NonZeroUsize,
    /// The memory to keep within, whatever callers do [default: 2GiB]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| Memory::try_from(text.to_owned()))]
    memory: Option<Memory>,
    /// [default: one for each core, up to 4]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

/// `quietmeter relay`. It prints `ready URL` once it has all that wallets will ask for.
pub async fn run(args: Args) -> Result<()> {
    process::forbid_core_files()?;
    let stop = process::stop_signal()?;
    crate::log::start()?;
    let (ready, mut readiness) = watch::channel(false);
    if let Some(address) = &args.admin {
        admin::start(address, NodeRole::Relay, "", readiness.clone(), stop.clone()).await?;
    }
    let tls = args.tls_chain.zip(args.tls_key).map(|(chain, key)| roles::follow_tls(chain, key));
    let config = Config {
        tls: tls.transpose()?.map(certificate),
        trust: follow_trust(args.ca)?,
        listener: bind(&args.listen)?,
        gateways: args.gateways,
        spares: args.spares,
        deployment: args.deployment,
        threads: args.threads.unwrap_or_else(default_threads),
        calls_per_address: args.calls_per_address,
        memory: args.memory.map_or(Config::MEMORY, Memory::bytes),
    };
    let scheme = if config.tls.is_some() { "https" } else { "http" };
    let url = format!("{scheme}://{}", config.listener.local_addr()?);
    tokio::spawn(async move {
        readiness.wait_for(|is_ready| *is_ready).await?;
        print(format_args!("ready {url}"))
    });
    quietmeter_relay::run(config, ready, stop).await
}

pub(super) fn of_bundle(bundle: &Bundle) -> Result<Config> {
    let node = &bundle.settings.node;
    let upstream =
        bundle.settings.upstream.clone().context("a relay's settings need `upstream`")?;
    let tls = node.tls.as_ref().map(|tls| roles::public_tls(bundle, tls));
    Ok(Config {
        tls: tls.transpose()?.map(certificate),
        trust: follow_trust(upstream.ca.map(|file| bundle.path(&file)))?,
        listener: bind(&roles::listen(bundle))?,
        gateways: upstream.gateways,
        spares: upstream.spares,
        deployment: Some(bundle.deployment()?.id()),
        threads: node.threads.unwrap_or_else(default_threads),
        calls_per_address: node.calls_per_address.unwrap_or(Config::CALLS_PER_ADDRESS),
        memory: node.memory.map_or(Config::MEMORY, Memory::bytes),
    })
}

/// The file may hold the gateways' own certificates, which are renewed while the relay runs.
fn follow_trust(file: Option<PathBuf>) -> Result<GatewayTrust> {
    let trust = GatewayTrust::new(file.as_deref().map(files::read_filled).transpose()?.as_deref())?;
    if let Some(file) = file {
        let followed = trust.clone();
        reload::follow("ca", vec![file.clone()], move || {
            followed.renew(&files::read_filled(&file)?)
        });
    }
    Ok(trust)
}

fn bind(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}

fn certificate(tls: PublicTls) -> Certificate {
    Arc::new(move || tls.for_relay())
}

fn default_threads() -> NonZeroUsize {
    NonZeroUsize::new(process::cores().min(Config::MOST_USEFUL_THREADS)).expect("there is a core")
}
