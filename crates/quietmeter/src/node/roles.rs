//! Turning a bundle into the settings of its role.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use quietmeter_deploy::{Bundle, Memory, NodeRole, Pool, Tls, files};
use quietmeter_gateway::{Backend, BackendPool, Generations, PublicTls};
use quietmeter_simulated_backend::Behaviour;
use quietmeter_transport::expiry_of;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::standing::{self, credentials};
use super::{billing, relay, reload};
use crate::process;

/// A ledger node is off the request path, and more threads would only sit idle.
const LEDGER_THREADS: usize = 2;

pub async fn run(
    bundle: Bundle,
    data: Option<PathBuf>,
    ready: watch::Sender<bool>,
    stop: CancellationToken,
) -> Result<()> {
    let role = bundle.settings.node.role;
    let data = data.with_context(|| format!("a {role} node needs --data DIR"));
    match role {
        NodeRole::Gateway => {
            quietmeter_gateway::run(gateway(bundle, data.ok())?, ready, stop).await
        }
        NodeRole::Store => quietmeter_store::run(store(&bundle, data?)?, ready, stop).await,
        NodeRole::Ledger => quietmeter_ledger::run(ledger(&bundle, data?)?, ready, stop).await,
        NodeRole::Relay => quietmeter_relay::run(relay::of_bundle(&bundle)?, ready, stop).await,
        NodeRole::Billing => {
            quietmeter_billing::run(billing::of_bundle(&bundle, data?)?, ready, stop).await
        }
        NodeRole::Backend => {
            quietmeter_simulated_backend::run(backend(&bundle)?, ready, stop).await
        }
    }
}

fn gateway(bundle: Bundle, data_dir: Option<PathBuf>) -> Result<quietmeter_gateway::Config> {
    let (node, deployment) = (&bundle.settings.node, bundle.deployment()?);
    let usual = |home: PathBuf| home.join(format!("quietmeter/{}/{}", deployment.id(), node.name));
    let data_dir = data_dir.or_else(|| state_home().map(usual));
    let credentials = credentials(&bundle)?;
    let (new_prices, prices) = watch::channel(Arc::new(bundle.prices()?));
    let (new_relays, relays) = watch::channel(bundle.relays()?.map(Into::into));
    let followed = bundle.clone();
    reload::follow("relays", vec![bundle.relays_path()], move || {
        let list = followed.relays()?;
        new_relays.send_modify(|served| *served = list.map(Into::into).or(served.take()));
        Ok(())
    });
    let ((new_peers, peers), followed) = (watch::channel(bundle.gateways()?), bundle.clone());
    reload::follow("gateways", vec![bundle.gateways_path()], move || {
        followed.gateways().map(|it| drop(new_peers.send_replace(it)))
    });
    let pools = bundle.pools()?;
    let ledger = standing::ledger(&bundle, &credentials);
    tokio::spawn(ledger.clone().bear_witness(watch::Sender::default()));
    let threads = threads(&bundle, process::cores());
    let config = quietmeter_gateway::Config {
        listen: listen(&bundle),
        region: node.region.to_string(),
        tls: node.tls.as_ref().map(|tls| public_tls(&bundle, tls)).transpose()?,
        threads,
        deployment,
        generations: generations(&bundle)?,
        prices,
        relays,
        peers,
        backends: pools.iter().cloned().map(|it| pool(&bundle, it)).collect::<Result<_>>()?,
        memory: node.memory.map_or_else(|| super::memory::of_a_gateway(threads), Memory::bytes),
        data_dir,
        ledger,
        credentials,
    };
    reload::follow("prices", vec![bundle.prices_path()], move || {
        let prices = bundle.prices()?;
        // A new model would go to the default backend, which may be another company's.
        ensure!(
            Pool::route_alike(&pools, &Bundle::open(&bundle.path(Path::new("")))?.pools()?),
            "the backends in node.toml have changed too, so these prices wait for a restart"
        );
        new_prices.send_replace(Arc::new(prices));
        Ok(())
    });
    Ok(config)
}

/// Where the user's programs keep their state, by the XDG base directory rules.
fn state_home() -> Option<PathBuf> {
    let given = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    given.or_else(|| Some(std::env::home_dir()?.join(".local/state")))
}

fn generations(bundle: &Bundle) -> Result<watch::Receiver<Arc<Generations>>> {
    let (paths, bundle) = (bundle.generation_paths(), bundle.clone());
    let read = move || {
        let quietmeter_deploy::Generations { notices, seeds, proving_keys } =
            bundle.generations()?;
        let proving_keys = proving_keys.into_iter().map(|(of, key)| (of, key.into())).collect();
        let (bundle, named) = (bundle.clone(), notices.clone());
        let read_key = Arc::new(move |generation, of| bundle.proving_key(&named, (generation, of)));
        anyhow::Ok(Arc::new(Generations { notices, seeds, proving_keys, read_key }))
    };
    let (arrived, generations) = watch::channel(read()?);
    reload::follow("generations", paths.into(), move || {
        read().map(|it| drop(arrived.send_replace(it)))
    });
    Ok(generations)
}

fn pool(bundle: &Bundle, pool: Pool) -> Result<BackendPool> {
    let server = |url: &String| {
        let mut backend = Backend::new(url, bundle.key_in(pool.key_file.as_deref())?)?;
        if let Some(header) = &pool.key_header {
            backend = backend.with_key_header(header)?;
        }
        match &pool.ca_file {
            Some(file) => backend.trusting(&files::read_filled(&bundle.path(file))?),
            None => Ok(backend),
        }
    };
    let servers = pool.url.0.iter().map(server).collect::<Result<_>>();
    let servers = servers.with_context(|| format!("cannot use the pool {}", pool.name))?;
    Ok(BackendPool {
        models: pool.models,
        routes: pool.routes.into_iter().map(|route| route.0).collect(),
        health: pool.health.map(|route| route.0),
        max_calls: pool.max_calls,
        ..BackendPool::new(&*pool.name, servers)
    })
}

pub(super) fn public_tls(bundle: &Bundle, tls: &Tls) -> Result<PublicTls> {
    follow_tls(bundle.path(&tls.chain), bundle.path(&tls.key))
}

pub(super) fn follow_tls(chain: PathBuf, key: PathBuf) -> Result<PublicTls> {
    let public = PublicTls::from_pem(&files::read_filled(&chain)?, &files::read_filled(&key)?)
        .with_context(|| format!("cannot serve TLS with {}", chain.display()))?;
    let followed = public.clone();
    reload::follow("tls", vec![chain.clone(), key.clone()], move || {
        let chain = files::read_filled(&chain)?;
        followed.renew(&chain, &files::read_filled(&key)?)?;
        if let Some(expiry) = expiry_of(&chain) {
            metrics::gauge!("quietmeter_public_certificate_expiry_timestamp_seconds")
                .set(expiry as f64);
        }
        Ok(())
    });
    Ok(public)
}

fn store(bundle: &Bundle, data_dir: PathBuf) -> Result<quietmeter_store::Config> {
    process::use_small_pages();
    let credentials = credentials(bundle)?;
    let ledger = standing::ledger(bundle, &credentials);
    let (listen, scrub_interval) = (listen(bundle), bundle.settings.scrub_interval);
    let deployment = bundle.deployment()?;
    Ok(quietmeter_store::Config {
        address: bundle.settings.node.spec().address,
        credentials,
        listen,
        ledger,
        deployment,
        data_dir,
        scrub_interval,
    })
}

pub(super) fn ledger(bundle: &Bundle, data_dir: PathBuf) -> Result<quietmeter_ledger::Config> {
    if let Some(owner) = quietmeter_store::owner_of(&data_dir) {
        anyhow::bail!(
            "{} belongs to the store node {owner}: give the ledger node its own directory",
            data_dir.display()
        );
    }
    let (settings, node) = (&bundle.settings, &bundle.settings.node);
    Ok(quietmeter_ledger::Config {
        credentials: credentials(bundle)?,
        listen: listen(bundle),
        billing_listen: node.billing.as_ref().map(|it| it.listen_privately(node.private_bind)),
        peers: settings.ledger.clone(),
        moved: standing::ledger_nodes(bundle),
        data_dir,
        deployment: bundle.deployment()?,
        head_key: bundle.head_key()?,
        root_interval: settings.root_interval,
        replace_after: settings.replace_after,
        deposits: bundle.deposits()?,
        scrub_interval: settings.scrub_interval,
        threads: threads(bundle, LEDGER_THREADS),
    })
}

fn backend(bundle: &Bundle) -> Result<quietmeter_simulated_backend::Config> {
    let directive = format!("[sim {}]", bundle.settings.simulate.as_deref().unwrap_or(""));
    Ok(quietmeter_simulated_backend::Config {
        listen: listen(bundle),
        api_key: bundle.backend_key()?,
        threads: threads(bundle, process::cores()),
        behaviour: Behaviour::default().directed(&directive).map_err(|cause| anyhow!(cause))?,
    })
}

pub(super) fn listen(bundle: &Bundle) -> String {
    bundle.settings.node.address.listen(bundle.settings.node.bind)
}

fn threads(bundle: &Bundle, default: usize) -> usize {
    bundle.settings.node.threads.map_or(default, usize::from)
}
