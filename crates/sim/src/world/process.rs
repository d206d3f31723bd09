//! Drives the production cores as the real runtimes do, on simulated clocks and disks.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use quietmeter_shardmap::{Command, DiskMark, Member, NodeId, ShardMap, Version};
use quietmeter_store_core::limits::SEARCH_WAIT;
use quietmeter_store_core::wide::WideSearch;
use quietmeter_store_core::{
    Barrier, Coordinator, Effect, Fetched, Node, Output, PeerMessage, Reply, Request, Tenancy,
    Tick, noted_milestone,
};

use super::wallets::is_of_till;
use super::{Event, World};
use crate::checker::Verdict;
use crate::disk::{Findings, SimDisk};

/// A place in `World::processes`. Never used twice.
pub(super) type Pid = usize;

/// A map that prints as its version.
#[derive(Clone)]
pub(super) struct Published(Arc<ShardMap>);

#[derive(Clone, Debug)]
pub(super) enum Input {
    Request(Pid, Request),
    Reply(NodeId, Reply),
    Peer(NodeId, PeerMessage),
    Map(Published),
    /// The answer to a process that showed the milestone of this version.
    MapAfter(Version, Published),
    /// The ledger had no later version at this true time.
    Confirmed(Version, Tick),
    Mark(Member, Option<DiskMark>),
    Link(NodeId, Option<Tick>),
    /// The sync of so many writes has finished.
    Synced(Barrier, usize),
    /// It has no findings if it waited too long to begin.
    Searched(WideSearch, Duration, Option<Findings>),
    Overloaded(bool),
    Tick,
}

pub(super) enum Core {
    Store(NodeId, Box<Node<SimDisk>>),
    Gateway(Box<Coordinator>),
}

pub(super) struct Process {
    pub core: Core,
    pub paused_until: Tick,
    /// The newest that has reached it.
    pub map: Arc<ShardMap>,
    /// Its clock reads `offset` plus `rate` percent of the true time.
    pub offset: Tick,
    pub rate: u64,
    /// The true time of its next tick, if one is queued.
    alarm: Option<Tick>,
    /// That of its latest request for an incarnation.
    pub nonce: Option<u64>,
    /// The latest incarnation that it knows to be its own.
    held: Option<Version>,
}

impl From<Arc<ShardMap>> for Published {
    fn from(map: Arc<ShardMap>) -> Self {
        Self(map)
    }
}

impl fmt::Debug for Published {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "version {}", self.0.version())
    }
}

impl Process {
    pub fn clock(&self, now: Tick) -> Tick {
        self.offset + now * self.rate / 100
    }
}

impl World {
    pub(super) fn pids(&self) -> Vec<Pid> {
        let stores = self.machines.iter().filter_map(|machine| machine.running.as_ref().ok());
        stores.chain(&self.zombies).chain(&self.gateways).copied().collect()
    }

    pub(super) fn process(&mut self, pid: Pid) -> &mut Process {
        self.processes[pid].as_mut().expect("the process runs")
    }

    pub(super) fn node_of(&self, pid: Pid) -> Option<NodeId> {
        match self.processes[pid].as_ref()?.core {
            Core::Store(node, _) => Some(node),
            Core::Gateway(_) => None,
        }
    }

    pub(super) fn store(&mut self, node: NodeId) -> Option<&mut Node<SimDisk>> {
        let pid = *self.machine(node).running.as_ref().ok()?;
        match &mut self.process(pid).core {
            Core::Store(_, store) => Some(store),
            Core::Gateway(_) => None,
        }
    }

    pub(super) fn disk(&mut self, node: NodeId) -> &mut SimDisk {
        if self.machine(node).running.is_ok() {
            return self.store(node).expect("it runs").storage();
        }
        self.machine(node).running.as_mut().expect_err("it does not run")
    }

    fn spawn(&mut self, core: impl FnOnce(Tick, [u8; 32], Arc<ShardMap>) -> Core) -> Pid {
        let rate = if self.profile.skew { self.dice.between(50..=300) } else { 100 };
        let offset = self.dice.span(1 << 30);
        let map = self.served_map().clone();
        let core = core(offset + self.now * rate / 100, self.dice.seed(), map.clone());
        let process = Process {
            core,
            paused_until: 0,
            map,
            offset,
            rate,
            alarm: None,
            nonce: None,
            held: None,
        };
        self.processes.push(Some(process));
        self.processes.len() - 1
    }

    pub(super) fn start_gateway(&mut self) -> Pid {
        self.spawn(|_, seed, map| {
            let mut gateway = Coordinator::new(seed, map);
            gateway.seek_assurance();
            Core::Gateway(Box::new(gateway))
        })
    }

    pub(super) fn start_store(&mut self, node: NodeId) -> Verdict {
        if self.machine(node).running.is_ok() || self.machine(node).is_dead {
            return Ok(());
        }
        let is_served = self.ledger.is_none() || {
            self.start_keeper(node);
            let is_cut = self.keepers.cuts.get(&node).is_some_and(|until| *until > self.now);
            let (shown, is_slow) = (noted_milestone(self.disk(node)), self.dice.percent(50));
            !(is_cut && is_slow) && self.checks_descent(shown.as_deref())
        };
        // A real node waits until the map that it was given has its name.
        if !is_served || self.map.node(node).and(self.served_map().node(node)).is_none() {
            self.schedule(300, Event::StartStore(node));
            return Ok(());
        }
        let pid = self.processes.len();
        let disk = std::mem::replace(&mut self.machine(node).running, Ok(pid));
        let disk = disk.expect_err("it did not run");
        let fresh = Tenancy::at(super::restores::spec(&self.profile, node.0 as usize).address);
        let tenancy = self.machine(node).tenancy.take().unwrap_or(fresh);
        let shown = self.machine(node).gateways_mark;
        self.spawn(|now, seed, map| {
            let mut store = Node::new(now, node, seed, map, disk, tenancy);
            shown.into_iter().for_each(|mark| store.on_shown_mark(now, mark));
            Core::Store(node, Box::new(store))
        });
        self.note(format_args!("node {node} starts as process {pid}"));
        if self.profile.is_mild() {
            self.pids().into_iter().for_each(|pid| self.report_links(pid));
        }
        self.drain(pid)
    }

    /// Ends a node's process, if it has one, and starts another after `outage`.
    pub(super) fn kill_store(&mut self, node: NodeId, outage: Tick) {
        self.end_store(node, outage, Node::into_storage);
    }

    /// Likewise, by a clean stop. Now and then the process is killed before its last sync.
    pub(super) fn stop_store(&mut self, node: NodeId, outage: Tick) {
        let syncs = self.dice.percent(90) && self.machine(node).full_until <= self.now;
        self.end_store(node, outage, |store| {
            let mut disk = store.stop();
            disk.sync(if syncs { disk.writes() } else { 0 });
            disk
        });
    }

    fn end_store(
        &mut self,
        node: NodeId,
        outage: Tick,
        end: impl FnOnce(Node<SimDisk>) -> SimDisk,
    ) {
        if let Ok(pid) = self.machine(node).running
            && let Some(Process { core: Core::Store(_, store), .. }) = self.processes[pid].take()
        {
            self.note(format_args!("node {node} ends as process {pid}"));
            self.machine(node).running = Err(end(*store));
            self.schedule(outage, Event::StartStore(node));
        }
        self.end_keeper(node);
        self.disk(node).kill();
    }

    pub(super) fn end_zombie(&mut self, pid: Pid) {
        self.zombies.remove(&pid);
        self.processes[pid] = None;
    }

    pub(super) fn deliver(&mut self, pid: Pid, mut input: Input) -> Verdict {
        if let (Input::Synced(..), Some(node)) = (&input, self.node_of(pid))
            && self.machine(node).full_until > self.now
            && !self.zombies.contains(&pid)
        {
            let tenancy = self.store(node).map(|store| store.tenancy().clone());
            self.kill_store(node, 500);
            self.machine(node).tenancy = tenancy;
        }
        let machine = self.node_of(pid).map(|node| &self.machines[node.0 as usize]);
        let Some(process) = &mut self.processes[pid] else { return Ok(()) };
        let mut held_until = process.paused_until;
        match (&mut input, machine) {
            (Input::Synced(..), Some(machine)) => held_until = held_until.max(machine.hung_until),
            (Input::Peer(_, PeerMessage::Fetched { fetched, .. }), Some(machine))
                if machine.cramped_until > self.now =>
            {
                fetched.drop_portion()
            }
            _ => {}
        }
        if held_until > self.now {
            let wait = held_until - self.now + self.dice.between(0..=3);
            self.schedule(wait, Event::Input(pid, input));
            return Ok(());
        }
        let now = process.clock(self.now);
        let input = match input {
            Input::MapAfter(shown, map) if shown == process.map.version() => Input::Map(map),
            input => input,
        };
        if let Input::Map(Published(map)) = &input
            && map.version() > process.map.version()
        {
            process.map = map.clone();
        }
        if let Input::Peer(_, PeerMessage::Fetched { fetched, .. }) = &input {
            match fetched {
                Fetched::Settled(portion) => self.counts.copied += portion.settlements.len() as u64,
                Fetched::Sealed(bytes) => self.counts.files += u64::from(bytes.is_empty()),
                _ => {}
            }
        }
        process.alarm.take_if(|alarm| *alarm <= self.now);
        let asks_again = self.ledger.is_some() && matches!(input, Input::Map(_));
        let (version, offset, rate) = (process.map.version(), process.offset, process.rate);
        match (&mut process.core, input) {
            (Core::Store(_, store), input) => match input {
                Input::Request(from, request) => store.on_request(now, from as u64, request),
                Input::Peer(from, message) => store.on_peer(now, from, message),
                Input::Map(Published(map)) => store.on_map(now, map),
                Input::Mark(member, latest) => store.on_mark(now, member, latest),
                Input::Link(node, round_trip) => store.on_link(now, node, round_trip),
                Input::Searched(search, took, findings) => {
                    store.on_searched(now, &search, took, findings);
                }
                Input::Overloaded(overloaded) => store.set_overloaded(overloaded),
                Input::Synced(barrier, writes) => {
                    store.storage().sync(writes);
                    store.synced(now, barrier);
                }
                Input::Tick | Input::Reply(..) | Input::MapAfter(..) | Input::Confirmed(..) => {
                    store.tick(now)
                }
            },
            (Core::Gateway(gateway), Input::Reply(from, reply)) => {
                gateway.on_reply(now, from, reply)
            }
            (Core::Gateway(gateway), Input::Map(Published(map))) => gateway.on_map(map),
            (Core::Gateway(gateway), Input::Link(node, trip)) => gateway.on_link(now, node, trip),
            (Core::Gateway(gateway), Input::Confirmed(newest, at)) if newest <= version => {
                gateway.on_map_confirmed(now, offset + at * rate / 100);
            }
            (Core::Gateway(gateway), _) => gateway.tick(now),
        }
        if asks_again {
            self.offer_map(pid);
        }
        self.drain(pid)
    }

    /// Carries out what a process has asked for, and sets its alarm.
    pub(super) fn drain(&mut self, pid: Pid) -> Verdict {
        let now = self.now;
        let process = self.process(pid);
        let due = match &process.core {
            Core::Store(_, store) => Some(store.next_tick()),
            Core::Gateway(gateway) => gateway.next_tick(),
        };
        let wait =
            due.map(|due| (due.saturating_sub(process.clock(now)) * 100).div_ceil(process.rate));
        if let Some(wait) = wait.filter(|wait| process.alarm.is_none_or(|alarm| now + wait < alarm))
        {
            process.alarm = Some(now + wait);
            self.schedule(wait, Event::Input(pid, Input::Tick));
        }
        match &mut self.process(pid).core {
            Core::Store(node, store) => {
                let (node, sync) =
                    (*node, store.wants_sync().map(|at| (at, store.storage().writes())));
                let filed = std::mem::take(&mut store.storage().filed);
                let outputs: Vec<Output> = store.outputs().collect();
                if let Some((barrier, writes)) = sync {
                    self.repeat(
                        self.profile.sync,
                        Event::Input(pid, Input::Synced(barrier, writes)),
                    );
                }
                outputs.into_iter().for_each(|output| self.output(pid, node, output));
                filed.into_iter().try_for_each(|(slot, settlement)| self.on_filed(slot, settlement))
            }
            Core::Gateway(gateway) => {
                let (turns, effects) = (gateway.take_turns(), Vec::from_iter(gateway.effects()));
                self.counts.homes.add_turns(turns);
                for effect in effects {
                    match effect {
                        Effect::Send { request: Request::Decided { settlement, .. }, .. }
                            if is_of_till(&settlement) && !self.profile.closes_tills => {}
                        Effect::Send { to, request: Request::Present { is_sure, .. }, .. } => {
                            self.present.insert((pid, to), is_sure);
                        }
                        Effect::Send { to, request, .. } => {
                            self.on_request_sent(&request)?;
                            self.send_to_node(pid, to, Input::Request(pid, request));
                        }
                        Effect::Done { job, outcome } => self.on_outcome(job, outcome)?,
                    }
                }
                Ok(())
            }
        }
    }

    /// Anything may happen to the disk between the reads and the answer.
    fn search(&mut self, pid: Pid, search: WideSearch) {
        let Core::Store(_, store) = &mut self.process(pid).core else { return };
        let findings = store.storage().search(search.slot, search.epochs.clone());
        let is_slow = !self.profile.is_mild() && !self.healing && self.dice.percent(10);
        let took = self.dice.between(1..=if is_slow { 2 * SEARCH_WAIT } else { 20 });
        let findings = (took < SEARCH_WAIT).then_some(findings);
        // A few cold reads. The rest of the time is spent waiting for a thread.
        let reading = Duration::from_micros(self.dice.between(10..=1_000));
        self.counts.searches += 1;
        self.schedule(took, Event::Input(pid, Input::Searched(search, reading, findings)));
    }

    fn output(&mut self, pid: Pid, node: NodeId, output: Output) {
        match output {
            Output::Reply(to, reply) => {
                self.tell_gateways_mark(pid);
                self.send(pid, to as Pid, Input::Reply(node, reply));
            }
            Output::Peer(to, message) => {
                if let PeerMessage::Waived { shard, .. } = message {
                    self.waived.insert(shard);
                    self.counts.waivers += 1;
                }
                self.send_to_node(pid, to, Input::Peer(node, message));
            }
            Output::Search(search) => self.search(pid, search),
            Output::Ledger(command) => {
                if let (
                    Command::Start { nonce, after, .. } | Command::Show { nonce, after, .. },
                    Some(process),
                ) = (&command, &mut self.processes[pid])
                {
                    process.nonce = Some(*nonce);
                    let ousts = process.held.is_some_and(|held| *after > held);
                    assert!(!ousts || self.restores.outlived_its_ledger(pid), "it ousts another");
                }
                self.send_to_ledger(pid, &command);
            }
            Output::Mark(report) => {
                self.process(pid).held = Some(report.member.incarnation);
                self.send_mark(pid, report);
            }
            Output::Forked => {
                assert!(self.counts.rollbacks > 0, "a node refuses a ledger that never went back");
                self.note(format_args!("node {node} refuses a fork's map"));
                self.ledger().is_refused = true;
            }
            Output::Outdated => self.note(format_args!("node {node} finds its disk outdated")),
            Output::Damaged(_) if self.zombies.contains(&pid) => {}
            Output::Damaged(damaged) => {
                self.note(format_args!("node {node} finds that {damaged}"));
                self.mark_damaged(node);
            }
            // A zombie that ignores this must do no harm either.
            Output::Superseded if self.zombies.contains(&pid) => {}
            Output::Superseded => {
                assert!(self.restores.outlived_its_ledger(pid), "a lone process was superseded");
                self.repeat(self.profile.outage.max(1), Event::Exit(pid, node));
            }
        }
    }
}
