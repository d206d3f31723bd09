//! Seeded faults on a local cluster, kept within the budget of docs/spec/faults.md.
//!
//! Faults come in episodes: a few at once, which are then undone. One that damages seats opens an
//! episode only on a cluster that is at rest. All others are free, and also strike nodes that are
//! still catching up from the episode before.

mod backends;
pub mod regions;
mod relays;
mod reopen;
mod restore;
mod revoke;
mod rotate;
mod survived;

use std::collections::HashSet;
use std::process;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quietmeter::local::{LocalCluster, Signal};
use quietmeter_deploy::NodeRole::{self, Backend, Gateway, Ledger, Relay, Store};
use quietmeter_shardmap::Command;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use super::history::{Event, Recorder};
use super::kinds::{Deck, Kind};
use super::network::Network;
use super::watch::Watch;
use super::{disk, until_at_rest_after_rot};

/// Longer than two episodes, or a seat could move beside a damaged one, which is over the budget.
pub const REPLACE_AFTER: Duration = Duration::from_secs(30);
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(2);
/// Time for a signal to reach every thread of a busy process.
const TAKES_EFFECT: Duration = Duration::from_millis(300);

/// What a run strikes.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Scope {
    /// Every fault that is within the budget
    All,
    /// One fault at a time, of those that must refuse no call and cost no charge
    Survived,
    /// One relay at a time. No call through another may fail
    Relays,
    /// One backend of the pool at a time. Only the calls that it was running may fail
    Backends,
    /// Certificates of gateways and store nodes, amid free faults
    Revocations,
    /// The refund key, in each round, amid free faults, revocations and restores of the ledger
    Rotations,
    /// A majority of a shard's disks, once, amid free faults. `reopen` must report what is lost
    Reopen,
    /// One region at a time is cut off or lost, or its home is closed. It needs --homes
    Regions,
}

/// Leaves running only the nodes that have lost their disks and those that were away just before.
/// Together they are a majority that knows nothing of the last few seconds, and it must not serve.
struct Ambush {
    behind: Vec<String>,
    current: Vec<String>,
}

pub struct Faults {
    pub cluster: LocalCluster,
    network: Network,
    random: StdRng,
    free: Deck,
    damaging: Deck,
    relays: relays::RelayFaults,
    /// Apart from `random`, which therefore gives the same faults with or without these.
    for_backends: StdRng,
    leaked: Vec<revoke::Leaked>,
    /// The nodes that were meant to stop, or that may.
    struck: HashSet<String>,
    /// Told to stop. Any that is still draining when the episode ends is killed.
    terminated: Vec<String>,
    /// The nodes whose disks have been touched since the cluster was last at rest.
    damaged: HashSet<String>,
    /// The nodes whose bits have ever been flipped.
    flipped: HashSet<String>,
    has_grown: bool,
    rotates: bool,
}

impl Faults {
    pub fn new(cluster: LocalCluster, network: Network, seed: u64, scope: Scope) -> Self {
        let (random, free) = (StdRng::seed_from_u64(seed), Deck::free());
        let damaging = match scope {
            Scope::Revocations => Deck::revoking(),
            Scope::Rotations => Deck::around_switches(),
            _ => Deck::damaging(),
        };
        let (struck, terminated, damaged, flipped) = Default::default();
        Self {
            cluster,
            network,
            random,
            free,
            damaging,
            relays: relays::RelayFaults::new(seed),
            for_backends: StdRng::seed_from_u64(!seed ^ 1),
            leaked: Vec::new(),
            struck,
            terminated,
            damaged,
            flipped,
            has_grown: false,
            rotates: matches!(scope, Scope::Rotations),
        }
    }

    /// Leaves the cluster at rest. An error is a cluster that did not get there by itself.
    pub async fn run(&mut self, history: &Recorder, watch: &Watch, end: Instant) -> Result<()> {
        for name in self.names(&[Store, Ledger]) {
            self.cluster.process(&name).signal(Signal::STOP);
            sleep(TAKES_EFFECT).await;
            self.back_up(&name)?;
            self.cluster.process(&name).signal(Signal::CONT);
        }
        until_at_rest_after_rot(&self.cluster.operator, &self.flipped).await?;
        self.back_up_ledger().await?;
        while Instant::now() < end {
            self.stay_calm(history).await;
            let damage =
                self.random.random_ratio(4, 5).then(|| self.damaging.deal(&mut self.random));
            let (mut drained, mut revoked) = (None, None);
            match damage {
                Some(Kind::Restore) => drained = Some(self.restore(history).await?),
                Some(Kind::Revoke(role)) => revoked = Some(self.revoke(role, history).await?),
                Some(kind) => drained = self.damage(kind, history).await?,
                None => {}
            }
            if self.rotates {
                self.rotate_amid_faults(history, watch).await?;
            }
            for _ in 0..self.random.random_range(1..=2) {
                self.episode(history, watch).await?;
                self.try_leaked(history).await?;
            }
            if let Some(revoked) = revoked {
                self.readmit(revoked, history, watch).await?;
            }
            if matches!(damage, Some(Kind::FlipBits(_))) {
                // Rot counts as damage, though `status` cannot know of it until a scrub has come by.
                until_at_rest_after_rot(&self.cluster.operator, &self.flipped).await?;
                sleep(3 * SCRUB_INTERVAL).await;
            }
            if let Some(name) = drained {
                until_at_rest_after_rot(&self.cluster.operator, &self.flipped).await?;
                self.add(&name).await?;
            }
            let rest = until_at_rest_after_rot(&self.cluster.operator, &self.flipped).await;
            self.note_crashes(history);
            self.note_needless_mends(history);
            rest?;
            self.try_leaked(history).await?;
        }
        Ok(())
    }

    /// Leaves a cluster that is at rest alone for a while.
    async fn stay_calm(&mut self, history: &Recorder) {
        let calm = history.now();
        self.wait(0.5, 5.0).await;
        history.record(Event::Calm(history.since(calm)));
    }

    /// Returns the node that it drained, if it did.
    async fn damage(&mut self, kind: Kind, history: &Recorder) -> Result<Option<String>> {
        let replicas = usize::from(self.cluster.operator.cluster.topology.store.replicas);
        let nodes = match kind {
            Kind::Wipe(Store) | Kind::RollBack(Store) | Kind::FlipBits(Store) => {
                self.pick(&[Store], replicas / 2)
            }
            Kind::Wipe(role) | Kind::RollBack(role) | Kind::FlipBits(role) => self.pick(&[role], 1),
            // A node that is added has no proxy, and two such would be a majority that no cut reaches.
            Kind::Grow if std::mem::replace(&mut self.has_grown, true) => return Ok(None),
            Kind::Grow => vec![self.cluster.grow(Store)?],
            _ => self.pick(&[Store], 1),
        };
        let ambush = match kind {
            Kind::Wipe(role) | Kind::RollBack(role) if self.random.random_ratio(2, 3) => {
                Some(self.leave_behind(role, &nodes, history).await?)
            }
            _ => None,
        };
        record(history, kind, &nodes);
        self.damaged.extend(nodes.iter().cloned());
        for name in &nodes {
            let data = self.cluster.process(name).data_dir.clone();
            match kind {
                Kind::Wipe(_) => {
                    self.kill(name);
                    disk::empty(&data)?;
                }
                Kind::RollBack(_) => {
                    self.kill(name);
                    disk::replace(&data, &data.with_extension("old"))?;
                }
                // It stays up, and must find the damage and mend it by itself.
                Kind::FlipBits(Ledger) => {
                    disk::flip_bits(&data, &mut self.random)?;
                    self.flipped.insert(name.clone());
                    self.wait(0.0, 4.0 * SCRUB_INTERVAL.as_secs_f64()).await;
                }
                Kind::FlipBits(_) => {
                    self.struck.insert(name.clone());
                    disk::flip_bits(&data, &mut self.random)?;
                    self.flipped.insert(name.clone());
                    self.wait(0.0, 3.0).await;
                    if self.random.random() {
                        self.kill(name);
                    }
                }
                Kind::Abandon => {
                    self.kill(name);
                    sleep(REPLACE_AFTER + Duration::from_secs(5)).await;
                }
                Kind::Drain => {
                    self.drain(name).await?;
                    return Ok(Some(name.clone()));
                }
                _ => {
                    disk::empty(&data.with_extension("old"))?;
                    self.add(name).await?;
                }
            }
        }
        let was_ambushed = ambush.is_some();
        if let Some(Ambush { behind, current }) = ambush {
            record(history, Kind::Ambush, &current);
            current.iter().for_each(|name| self.cluster.process(name).signal(Signal::STOP));
            for name in behind.iter().chain(&nodes) {
                self.revive(name)?;
            }
            self.wait(3.0, 6.0).await;
        }
        if was_ambushed || self.random.random() {
            self.undo().await?;
        }
        Ok(None)
    }

    /// Pauses a minority beside the nodes that are about to be damaged, so that it misses what follows.
    async fn leave_behind(
        &mut self,
        role: NodeRole,
        damaged: &[String],
        history: &Recorder,
    ) -> Result<Ambush> {
        let mut behind = self.names(&[role]);
        behind.retain(|name| !damaged.contains(name));
        behind.shuffle(&mut self.random);
        // Among many store nodes, most would make a majority of no shard with the damaged ones.
        let map = self.cluster.operator.ledger.status().await?.map;
        let shared_seat = |one: &str, other: &str| {
            let (one, other) = (map.node_named(one)?, map.node_named(other)?);
            map.shards_of(one).find_map(|(_, shard)| shard.seat_of(other)).map(drop)
        };
        behind.sort_by_key(|name| damaged.iter().any(|it| shared_seat(it, name).is_none()));
        let current = behind.split_off(damaged.len());
        record(history, Kind::Pause, &behind);
        behind.iter().for_each(|name| self.cluster.process(name).signal(Signal::STOP));
        self.wait(3.0, 5.0).await;
        Ok(Ambush { behind, current })
    }

    async fn episode(&mut self, history: &Recorder, watch: &Watch) -> Result<()> {
        let mut outages = Vec::new();
        for _ in 0..self.random.random_range(1..=3) {
            self.wait(0.0, 1.0).await;
            self.note_crashes(history);
            let kind = self.free.deal(&mut self.random);
            let nodes = self.strike(kind)?;
            record(history, kind, &nodes);
            self.perhaps_strike_relay(history);
            self.perhaps_kill_backend(history).await;
            if matches!(kind, Kind::MajorityDown | Kind::IsolateGateway) {
                sleep(TAKES_EFFECT).await;
                let gateway = (kind == Kind::IsolateGateway).then(|| nodes[0].clone());
                outages.push((history.now(), gateway));
            }
        }
        self.wait(0.5, 7.0).await;
        if !outages.is_empty() {
            watch.read_backends().await?;
        }
        for (from, gateway) in outages {
            history.record(Event::Outage { span: history.since(from), gateway });
        }
        self.note_crashes(history);
        self.undo().await
    }

    fn strike(&mut self, kind: Kind) -> Result<Vec<String>> {
        let everyone = self.names(&[Gateway, Store, Ledger]);
        let replicas = usize::from(self.cluster.operator.cluster.topology.store.replicas);
        let count = match kind {
            Kind::Partition | Kind::OneWayPartition => self.random.random_range(1..everyone.len()),
            _ => 1,
        };
        let nodes = match kind {
            Kind::KillAll => everyone.clone(),
            Kind::FillDisks(role) if self.random.random() => self.names(&[role]),
            Kind::FillDisks(role) => self.pick(&[role], 1),
            Kind::IsolateGateway => self.pick(&[Gateway], 1),
            Kind::MajorityDown => self.pick(&[Store], self.names(&[Store]).len() - replicas / 2),
            _ => self.pick(&[Gateway, Store, Ledger], count),
        };
        let by_pausing = kind == Kind::Pause || kind == Kind::MajorityDown && self.random.random();
        for name in &nodes {
            match kind {
                Kind::Partition | Kind::OneWayPartition | Kind::IsolateGateway => {
                    self.network.cuts.send_modify(|cuts| {
                        for other in everyone.iter().filter(|other| !nodes.contains(other)) {
                            cuts.insert((name.clone(), other.clone()));
                            if kind != Kind::OneWayPartition {
                                cuts.insert((other.clone(), name.clone()));
                            }
                        }
                    });
                }
                Kind::FillDisks(_) => disk::set_full(self.cluster.process(name), true)?,
                Kind::Terminate => self.terminate(name),
                _ if by_pausing => self.cluster.process(name).signal(Signal::STOP),
                _ => self.kill(name),
            }
        }
        if kind == Kind::Kill {
            self.back_up(&nodes[0])?;
        }
        Ok(nodes)
    }

    /// Wakes and starts every node, in any order, and mends the network somewhere among them.
    async fn undo(&mut self) -> Result<()> {
        for name in std::mem::take(&mut self.terminated) {
            self.kill(&name);
        }
        let mut nodes = self.names(&[Gateway, Store, Ledger]);
        nodes.shuffle(&mut self.random);
        let mend_at = self.random.random_range(0..nodes.len());
        for (index, name) in nodes.iter().enumerate() {
            if index == mend_at {
                self.network.cuts.send_modify(HashSet::clear);
            }
            self.revive(name)?;
            self.wait(0.0, 0.2).await;
        }
        self.network.closed.send_modify(HashSet::clear);
        self.revive_relays()
    }

    fn revive(&mut self, name: &str) -> Result<()> {
        self.cluster.process(name).signal(Signal::CONT);
        disk::set_full(self.cluster.process(name), false)?;
        if self.struck.remove(name) { self.cluster.process(name).start() } else { Ok(()) }
    }

    pub fn note_crashes(&mut self, history: &Recorder) {
        for name in self.names(&[Gateway, Store, Ledger, Relay, Backend]) {
            let process = self.cluster.process(&name);
            if !self.struck.contains(&name) && process.pid().is_none() {
                let line = process.last_log_line();
                history.record(Event::Trouble(format!("{name} stopped by itself: {line}")));
                self.struck.insert(name);
            }
        }
    }

    /// A ledger node that gives way does not exit, so only its files show it.
    fn note_needless_mends(&mut self, history: &Recorder) {
        let damaged = std::mem::take(&mut self.damaged);
        for name in self.names(&[Ledger]) {
            let gave_way = disk::take_ledger_set_aside(&self.cluster.process(&name).data_dir);
            if gave_way && !damaged.contains(&name) {
                history.record(Event::Trouble(format!("{name} gave up an intact file")));
            }
        }
    }

    async fn drain(&self, name: &str) -> Result<()> {
        let ledger = &self.cluster.operator.ledger;
        let node = ledger.status().await?.map.node_named(name).context("not a member")?;
        Ok(ledger.change_map(Command::Drain(node)).await.map(drop)?)
    }

    async fn add(&self, name: &str) -> Result<()> {
        let operator = &self.cluster.operator;
        let spec = operator.cluster.topology.node(name)?.spec();
        Ok(operator.ledger.change_map(Command::Add(spec)).await.map(drop)?)
    }

    fn kill(&mut self, name: &str) {
        self.struck.insert(name.to_owned());
        self.cluster.process(name).kill();
    }

    fn terminate(&mut self, name: &str) {
        self.struck.insert(name.to_owned());
        self.terminated.push(name.to_owned());
        self.cluster.process(name).signal(Signal::TERM);
    }

    fn back_up(&mut self, name: &str) -> Result<()> {
        let data = &self.cluster.process(name).data_dir;
        disk::replace(&data.with_extension("old"), data)
    }

    fn names(&self, roles: &[NodeRole]) -> Vec<String> {
        let nodes = self.cluster.processes.iter().map(|process| &process.node);
        nodes.filter(|node| roles.contains(&node.role)).map(|node| node.name.to_string()).collect()
    }

    fn pick(&mut self, roles: &[NodeRole], count: usize) -> Vec<String> {
        self.names(roles).sample(&mut self.random, count).cloned().collect()
    }

    async fn wait(&mut self, least_seconds: f64, most_seconds: f64) {
        sleep(Duration::from_secs_f64(self.random.random_range(least_seconds..most_seconds))).await;
    }

    /// The program that the nodes run, with another subcommand.
    fn quietmeter(&self, subcommand: &str) -> process::Command {
        let mut program = self.cluster.processes[0].argv.iter().take_while(|word| *word != "run");
        let mut command = process::Command::new(program.next().expect("a command has a program"));
        command.args(program).arg(subcommand);
        command
    }
}

/// Returns what the command printed, or its complaint as the error.
async fn run(mut command: process::Command) -> Result<String> {
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn record(history: &Recorder, kind: Kind, nodes: &[String]) {
    let (at, kind, nodes) = (history.now(), format!("{kind:?}"), nodes.to_vec());
    history.record(Event::Fault { at, kind, nodes });
}
