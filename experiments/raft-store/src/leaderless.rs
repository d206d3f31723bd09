//! The product's store, unchanged, behind the same relays.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use quietmeter_ledger_client::{LedgerClient, Peer};
use quietmeter_protocol::{Claim, Deployment, HeadKey, Money};
use quietmeter_shardmap::{Command, ShardMap};
use quietmeter_store_client::{ClaimOutcome, StoreClient};
use quietmeter_transport::{Authority, Role};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::traffic::{Gateway, Outcome};
use crate::wan::{Place, Wan, free_address};
use crate::{Options, STORE_KEY};

const DAY: Duration = Duration::from_secs(86_400);
const PATIENCE: Duration = Duration::from_secs(60);
const HEAD_SEED: [u8; 32] = [1; 32];

pub async fn start(
    options: &Options,
    wan: &Wan,
    directory: &Path,
) -> Result<Vec<Arc<dyn Gateway>>> {
    let authority = Authority::generate()?;
    let deployment = Deployment {
        version: Deployment::VERSION,
        refund_key: [0; 32],
        head_key: HeadKey::from_seed(&HEAD_SEED).public(),
        verifying_key: Vec::new(),
        proving_key_sha256: [0; 32],
        reserve_tiers: vec![Money::MAX],
        lookbacks: vec![1, 365],
        epoch_ms: DAY.as_millis() as u64,
    };
    let peers = start_ledger(&authority, &deployment, directory)?;
    let operator = authority.credentials("operator", Role::Operator)?;
    let ledger = LedgerClient::new(operator, peers.clone()).with_patience(PATIENCE);

    // A node has one address for all its peers, so they all reach it as if from the next region. No
    // call waits for these links.
    let listens: Vec<String> =
        (0..options.stores).map(|_| free_address()).collect::<Result<_>>()?;
    let routes = |from: &dyn Fn(usize) -> Place| -> Result<Vec<String>> {
        listens.iter().enumerate().map(|(node, to)| wan.route(from(node), node, to)).collect()
    };
    ledger.found(options.topology(&routes(&|node| Place::gateway(node + 1))?)).await?;
    for (index, listen) in listens.iter().enumerate() {
        let name = format!("store-{index}");
        let credentials = authority.credentials(&name, Role::Store)?;
        let config = quietmeter_store::Config {
            ledger: LedgerClient::new(credentials.clone(), peers.clone()),
            credentials,
            listen: listen.clone(),
            deployment: deployment.id(),
            data_dir: directory.join(name),
            scrub_interval: Duration::from_hours(24),
        };
        tokio::spawn(quietmeter_store::run(config, watch::Sender::new(false), wan.killed(index)));
    }
    let mut maps = ledger.watch_map().await;
    let caught_up = maps.wait_for(|map| map.shards().all(|(_, shard)| shard.is_caught_up()));
    let map = tokio::time::timeout(PATIENCE, caught_up).await.context("a node is not up")??.clone();

    let mut gateways: Vec<Arc<dyn Gateway>> = Vec::new();
    for index in 0..options.gateways {
        // No seat moves during a run, so each gateway can have a fixed map with its own addresses.
        let mut map = ShardMap::clone(&map);
        for spec in options.topology(&routes(&|_| Place::gateway(index))?).nodes {
            map.apply(&Command::Add(spec))?;
        }
        let (publisher, maps) = watch::channel(Arc::new(map));
        tokio::spawn(async move { publisher.closed().await });
        let credentials = authority.credentials("gateway", Role::Gateway)?;
        let config = quietmeter_store_client::Config { credentials, maps, store_key: STORE_KEY };
        let client = StoreClient::start(config)?;
        client.ready().await;
        gateways.push(Arc::new(client));
    }
    Ok(gateways)
}

fn start_ledger(
    authority: &Authority,
    deployment: &Deployment,
    directory: &Path,
) -> Result<Vec<Peer>> {
    let peer = |index| Ok(Peer { name: format!("ledger-{index}"), address: free_address()? });
    let peers: Vec<Peer> = (0..3).map(peer).collect::<Result<_>>()?;
    for peer in &peers {
        let config = quietmeter_ledger::Config {
            credentials: authority.credentials(&peer.name, Role::Ledger)?,
            listen: peer.address.clone(),
            billing_listen: None,
            peers: peers.clone(),
            data_dir: directory.join(&peer.name),
            deployment: deployment.clone(),
            head_key: HeadKey::from_seed(&HEAD_SEED),
            root_interval: Duration::from_secs(1),
            replace_after: DAY,
            deposits: Money::ZERO..=Money::MAX,
            scrub_interval: Duration::from_hours(1),
            threads: 1,
        };
        let (ready, shutdown) = (watch::Sender::new(false), CancellationToken::new());
        tokio::spawn(quietmeter_ledger::run(config, ready, shutdown));
    }
    Ok(peers)
}

impl Gateway for StoreClient {
    fn claim_all(&self, claims: &[Claim]) -> Vec<BoxFuture<'static, Outcome>> {
        let outcome = |claimed| match claimed {
            Ok(ClaimOutcome::Won(claimed)) => {
                Outcome::Won(Box::new(|charge| claimed.settle(charge).map(Result::ok).boxed()))
            }
            Ok(ClaimOutcome::InProgress | ClaimOutcome::PaidOut(_)) => Outcome::InProgress,
            Ok(ClaimOutcome::Settled(refund)) => Outcome::Settled(refund),
            Err(_) => Outcome::Refused,
        };
        let pending = StoreClient::claim_all(self, claims.iter().copied());
        pending.into_iter().map(|claiming| claiming.map(outcome).boxed()).collect()
    }
}
