//! A store with one Raft group for each shard.

mod client;
mod cycle;
mod log;
mod machine;
mod network;
mod node;
mod wal;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use openraft::type_config::alias;
use openraft::{EmptyNode, EntryPayload};
use quietmeter_protocol::Money;
use quietmeter_shardmap::{NodeId, ShardMap};
use quietmeter_store_core::{Attempt, Key, Settlement, Terms};
use quietmeter_transport::{Authority, Endpoint, Protocol, Rest, Role};
use serde::{Deserialize, Serialize};

use crate::Options;
use crate::traffic::Gateway;
use crate::wan::{Place, Wan, free_address};

openraft::declare_raft_types!(pub Types: D = Batch, R = Vec<Answer>, Node = EmptyNode);

type Raft = openraft::Raft<Types, machine::Machine>;
type Entry = alias::EntryOf<Types>;
type LogId = alias::LogIdOf<Types>;
type Vote = alias::VoteOf<Types>;
type Shard = u32;
type Term = u64;

/// For a request that a leader dropped without losing its term.
const RESEND: Duration = Duration::from_millis(500);
const PROTOCOL: Protocol = Protocol {
    name: "raft-store",
    version: 1,
    oldest_version: 1,
    max_message: 64 << 20,
    max_queued: 64 << 20,
    heartbeat: Duration::from_millis(500),
};

/// Repeating either changes nothing, so a gateway may send it to each new leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation {
    Claim(Key, Attempt, Terms),
    Settle(Key, Money),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Answer {
    Won,
    InProgress,
    Settled(Settlement),
    NotClaimed,
}

/// One log entry: all that reached a shard's leader in one cycle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch(Arc<[Operation]>);

impl std::fmt::Display for Batch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} operations", self.0.len())
    }
}

#[derive(Serialize, Deserialize)]
struct FromGateway {
    id: u64,
    shard: Shard,
    operation: Operation,
}

#[derive(Serialize, Deserialize)]
enum ToGateway {
    Answer(u64, Answer),
    /// Pushed at once, so that a gateway never searches for a new leader.
    Leading(Shard, Term),
}

/// Starts the nodes, on the same placement as the product's. With `central`, every shard's first
/// leader is in the central region. Otherwise they are spread evenly.
pub async fn start(
    options: &Options,
    wan: &Wan,
    directory: &Path,
    central: bool,
) -> Result<Vec<Arc<dyn Gateway>>> {
    let authority = Authority::generate()?;
    let listens: Vec<String> =
        (0..options.stores).map(|_| free_address()).collect::<Result<_>>()?;
    let map = ShardMap::found(&options.topology(&listens))?;
    let endpoints_from = |from: Place| -> Result<Vec<Endpoint>> {
        let endpoint = |(node, listen): (usize, &String)| {
            let address = wan.route(from, node, listen)?;
            Ok(Endpoint { name: format!("store-{node}"), role: Role::Store, address })
        };
        listens.iter().enumerate().map(endpoint).collect()
    };

    for (index, listen) in listens.iter().enumerate() {
        let groups = map.shards_of(NodeId(index as u32)).map(|(shard, seats)| {
            let members: Vec<u64> = seats.nodes().map(|node| node.0.into()).collect();
            let region = if central { Place::CENTRE } else { shard.0 as usize % Place::REGIONS };
            node::Group { shard: shard.0, members, leads: Place::node(index).region == region }
        });
        let config = node::Config {
            id: index as u64,
            credentials: authority.credentials(&format!("store-{index}"), Role::Store)?,
            listen: listen.clone(),
            peers: endpoints_from(Place::node(index))?,
            groups: groups.collect(),
            log: log_path(directory, index),
            election_ms: options.election_ms,
            cycle: Duration::from_millis(options.cycle_ms),
        };
        let killed = wan.killed(index);
        spawn_thread("store", move |rest| async move {
            killed.run_until_cancelled(node::run(config, rest)).await.unwrap_or(Ok(()))
        })?;
    }

    let mut gateways: Vec<Arc<dyn Gateway>> = Vec::new();
    for index in 0..options.gateways {
        let credentials = authority.credentials("gateway", Role::Gateway)?;
        let nodes = endpoints_from(Place::gateway(index))?;
        gateways
            .push(Arc::new(client::Client::start(credentials, nodes, map.shard_count()).await?));
    }
    Ok(gateways)
}

/// Reads every node's log back, and checks that each claim that won is in a majority of them.
pub fn check_logs(options: &Options, directory: &Path, won: &[Key]) -> Result<()> {
    let mut holders = HashMap::<Key, Vec<usize>>::new();
    for node in 0..options.stores {
        for record in wal::read(&log_path(directory, node))? {
            let wal::Record::Entry(_, Entry { payload: EntryPayload::Normal(batch), .. }) = record
            else {
                continue;
            };
            for operation in batch.0.iter() {
                if let Operation::Claim(key, ..) = operation {
                    let holders = holders.entry(*key).or_default();
                    holders.push(node);
                    holders.dedup();
                }
            }
        }
    }
    let is_saved = |key| holders.get(key).is_some_and(|holders| holders.len() >= 2);
    ensure!(won.iter().all(is_saved), "a claim won without being in a majority of logs");
    Ok(())
}

fn log_path(directory: &Path, node: usize) -> PathBuf {
    directory.join(format!("store-{node}.log"))
}

/// Runs `work` on the kind of runtime that the product's nodes and clients have.
fn spawn_thread<F>(name: &str, work: impl FnOnce(Rest) -> F) -> Result<Rest>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let rest = Rest::default();
    let runtime = rest.runtime()?;
    let task = runtime.spawn(work(rest.clone()));
    let run = move || runtime.block_on(task).expect("it is never aborted").expect("a node failed");
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(rest)
}
