//! One simulated cluster: the production cores and shard map, a network, and a queue of events.

mod cuts;
mod faults;
mod healing;
mod homes;
mod keepers;
mod ledger;
mod marks;
mod moves;
mod network;
mod pages;
mod process;
mod reopening;
mod restores;
mod wallets;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{
    Command, DiskMark, MarkReport, Marks, Mover, NodeId, ShardId, ShardMap, Topology, Version,
};
use quietmeter_store_core::{Job, Tenancy, Tick};
use rustc_hash::FxHasher;

use self::homes::Homes;
pub use self::keepers::Kept;
use self::keepers::{KeeperEvent, Keepers, Kid};
use self::ledger::Ledger;
pub use self::ledger::LedgerDisk;
use self::network::Network;
use self::pages::Name;
use self::process::{Input, Pid, Process};
use self::restores::Restores;
use self::wallets::{Call, Errand};
use crate::checker::{Checker, Verdict};
use crate::dice::Dice;
use crate::disk::SimDisk;
use crate::profile::{Fault, Profile, Weather};
use crate::report::Counts;

#[derive(Debug)]
enum Event {
    Input(Pid, Input),
    Ledger(Command),
    Mark(Pid, MarkReport),
    Keeper(Kid, KeeperEvent),
    StartStore(NodeId),
    /// The process has heard of a restored ledger.
    Exit(Pid, NodeId),
    EndCall(Box<Call>),
    /// The process's transport notices which links are up.
    Redial(Pid),
    /// One more fault, at a moment chosen to hurt.
    Ambush,
    /// A wallet offers this ticket once more.
    Spend(usize),
    Cancel(usize),
    RollRegionBack,
    ConfirmMaps,
    /// These three come again and again, until healing begins.
    Work,
    Fault,
    NextEpoch,
    /// Sealing, scrubbing, backups and link reports, which never stop.
    Upkeep,
}

/// A store node's machine.
struct Machine {
    /// The process, or else the disk that the next one will find.
    running: Result<Pid, SimDisk>,
    /// That of a process whose disk has failed, and which will open it again.
    tenancy: Option<Tenancy>,
    /// Copies of its disk, and when each was taken.
    backups: Vec<(Tick, SimDisk)>,
    /// When the ledger recorded its last mark, and the one before.
    marked_at: [Tick; 2],
    /// The highest that has gone to any gateway (S28).
    gateways_mark: Option<DiskMark>,
    /// Until then every sync fails, which ends the process.
    full_until: Tick,
    /// Until then no sync returns, and no portion finds room.
    hung_until: Tick,
    cramped_until: Tick,
    /// No process starts on it until the others have been seen to serve without it.
    is_dead: bool,
    /// The shards in which its disk is damaged, until an incarnation after `damaged_at` catches up.
    damaged: BTreeSet<ShardId>,
    damaged_at: Version,
}

pub struct World {
    profile: Profile,
    dice: Dice,
    now: Tick,
    /// By time, then by place in `events`.
    queue: BinaryHeap<Reverse<(Tick, usize)>>,
    events: Vec<Option<Event>>,
    network: Network,
    map: Arc<ShardMap>,
    /// Without it, the ledger is only its map and marks, and nothing waits to be kept.
    ledger: Option<Ledger>,
    keepers: Keepers,
    /// A seat's move has been announced, and a rollback could still make it or make it anew.
    has_unkept_move: bool,
    marks: Marks,
    mover: Mover,
    restores: Restores,
    homes: Homes,
    epoch: Epoch,
    processes: Vec<Option<Process>>,
    machines: Vec<Machine>,
    gateways: Vec<Pid>,
    zombies: BTreeSet<Pid>,
    /// The shards in which a seat has waived a cover that the ledger has yet to end.
    waived: BTreeSet<ShardId>,
    /// Whether each gateway that has answered a node's roll call is sure of it (S29).
    present: BTreeMap<(Pid, NodeId), bool>,
    errands: BTreeMap<Job, (Pid, Errand)>,
    calls: BTreeMap<(usize, u64), Pid>,
    checker: Checker,
    has_pages: bool,
    names: Vec<Name>,
    healing: bool,
    trace: bool,
    history: FxHasher,
    pub counts: Counts,
}

impl World {
    pub fn new(profile: Profile, mut dice: Dice, trace: bool) -> Self {
        // Where there are restores, the spare nodes join later, and so are missing from some backups.
        let has_restores = profile.faults.contains(&Fault::LedgerRestore);
        let founders =
            if has_restores && !profile.has_homes() { profile.replicas } else { profile.nodes };
        let topology = Topology {
            nodes: (0..founders).map(|number| restores::spec(&profile, number)).collect(),
            replicas: profile.replicas as u8,
            shards: Some(profile.shards),
            round_trips: Vec::new(),
        };
        let machine = |_| Machine {
            running: Err(SimDisk::blank(dice.fork())),
            tenancy: None,
            backups: Vec::new(),
            marked_at: [0; 2],
            gateways_mark: None,
            full_until: 0,
            hung_until: 0,
            cramped_until: 0,
            is_dead: false,
            damaged: BTreeSet::new(),
            damaged_at: 0,
        };
        let map = ShardMap::found(&topology).expect("profiles are valid topologies");
        let ledger = profile.has_whole_ledger().then(|| Ledger::found(map.clone()));
        let map = ledger.as_ref().map_or(Arc::new(map), |it| it.disk.state.map.clone());
        Self {
            machines: (0..profile.nodes).map(machine).collect(),
            restores: Restores::new(&map),
            homes: Homes::new(&profile),
            map,
            ledger,
            keepers: Keepers::default(),
            has_unkept_move: false,
            marks: Marks::default(),
            mover: Mover::default(),
            // A reopening gives pages up as it does spends, and only the spends are followed there.
            has_pages: !matches!(profile.weather, Weather::Ruin | Weather::Collapse)
                && dice.clone().percent(30),
            names: Vec::new(),
            profile,
            dice,
            now: 0,
            queue: BinaryHeap::new(),
            events: Vec::new(),
            network: Network::default(),
            epoch: 10,
            processes: Vec::new(),
            gateways: Vec::new(),
            zombies: BTreeSet::new(),
            waived: BTreeSet::new(),
            present: BTreeMap::new(),
            errands: BTreeMap::new(),
            calls: BTreeMap::new(),
            checker: Checker::default(),
            healing: false,
            trace,
            history: FxHasher::default(),
            counts: Counts::default(),
        }
    }

    /// Founds the cluster, lets work and faults loose on it, heals it, and sees everything finish.
    pub fn run(&mut self) -> Verdict {
        for node in self.nodes() {
            self.start_store(node)?;
        }
        self.gateways = (0..self.profile.gateways).map(|_| self.start_gateway()).collect();
        self.schedule(0, Event::Upkeep);
        // In other runs, founding gets its share of the faults.
        if self.profile.has_homes() {
            self.schedule(0, Event::ConfirmMaps);
            self.wait_for("the homes to open", Self::has_all_homes)?;
        } else if self.profile.weather == Weather::Moving {
            let heeds = |world: &mut Self| world.map.nodes().all(|(_, node)| node.heeds_benching);
            self.wait_for("the shards to open", |world| world.serves() && heeds(world))?;
        } else if self.profile.is_mild() || self.ledger.is_some() || self.dice.percent(80) {
            self.wait_for("the shards to open", Self::serves)?;
        }
        self.ledger.iter_mut().for_each(Ledger::forget_the_founding);
        self.schedule(0, Event::Work);
        self.schedule(0, Event::Fault);
        // A rising horizon has every replica make a full round, which leaves a survivor nothing to miss.
        if self.profile.weather != Weather::Collapse {
            self.schedule(0, Event::NextEpoch);
        }
        let end = self.now + self.profile.duration;
        while self.now < end {
            self.step()?;
        }
        self.heal()
    }

    /// Differs between two runs unless the same things happened at the same times.
    pub fn history(&self) -> u64 {
        self.history.finish()
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.profile.nodes as u32).map(NodeId)
    }

    fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize]
    }

    fn schedule(&mut self, after: Tick, event: Event) {
        self.queue.push(Reverse((self.now + after, self.events.len())));
        self.events.push(Some(event));
    }

    fn repeat(&mut self, longest: Tick, event: Event) {
        let after = self.dice.between(1..=longest);
        self.schedule(after, event);
    }

    fn note(&self, what: std::fmt::Arguments) {
        if self.trace {
            println!("{:>7} {what}", self.now);
        }
    }

    fn step(&mut self) -> Verdict {
        let Reverse((at, index)) = self.queue.pop().expect("upkeep never stops");
        let event = self.events[index].take().expect("an event is queued once");
        self.now = at;
        self.counts.events += 1;
        (at, index).hash(&mut self.history);
        if !matches!(
            event,
            Event::Input(_, Input::Tick) | Event::Upkeep | Event::Work | Event::Fault
        ) {
            self.note(format_args!("{event:?}"));
        }
        match event {
            Event::Input(pid, input) => self.deliver(pid, input)?,
            Event::Ledger(command) => self.apply(&command),
            Event::Mark(pid, report) => self.answer_mark(pid, report),
            Event::Keeper(kid, event) => _ = self.on_keeper(kid, event),
            Event::StartStore(node) => self.start_store(node)?,
            Event::Exit(pid, node) => {
                if self.machine(node).running.as_ref().is_ok_and(|running| *running == pid) {
                    let outage = self.dice.between(0..=self.profile.outage);
                    self.kill_store(node, outage);
                }
            }
            Event::EndCall(call) => self.end_call(*call)?,
            Event::Redial(pid) if self.processes[pid].is_some() => self.report_links(pid),
            Event::Redial(_) => {}
            Event::Upkeep => {
                self.upkeep()?;
                self.repeat(600, Event::Upkeep);
            }
            Event::ConfirmMaps => self.confirm_maps(),
            _ if self.healing => {}
            Event::Spend(ticket) => self.spend(ticket)?,
            Event::Cancel(ticket) => self.cancel(ticket)?,
            Event::RollRegionBack => self.roll_region_back(),
            Event::Work => {
                self.work()?;
                if self.ledger.is_some() && self.dice.below(800) < self.profile.work_gap as usize {
                    self.call_ledger();
                }
                self.repeat(self.profile.work_gap, Event::Work);
            }
            Event::Ambush => self.inject(),
            Event::Fault => {
                self.inject();
                self.repeat(self.profile.fault_gap, Event::Fault);
            }
            Event::NextEpoch => {
                self.epoch += 1;
                if self.profile.has_homes() {
                    self.perhaps_rotate();
                }
                self.apply(&Command::AnnounceHorizon(self.epoch - self.profile.lifetime));
                self.schedule(self.profile.epoch, Event::NextEpoch);
            }
        }
        Ok(())
    }

    /// The ledger is one map here. Its own replication has its own model.
    fn apply(&mut self, command: &Command) {
        if self.ledger.is_some() {
            return self.change_map(command);
        }
        let mut map = ShardMap::clone(&self.map);
        let command = match *command {
            Command::Show { node, nonce, after, .. }
                if !self.profile.benching && !map.wants_showing(node) =>
            {
                &Command::Start { node, nonce, after }
            }
            _ => command,
        };
        if self.network.ledger_down_until > self.now
            || (!self.profile.benching && matches!(command, Command::Observe { .. }))
            || map.apply(command).is_err()
            || map.version() == self.map.version()
        {
            return;
        }
        self.install(map);
    }

    fn install(&mut self, map: ShardMap) {
        self.counts.horizons += map
            .shards()
            .zip(self.map.shards())
            .filter(|((_, new), (_, old))| new.horizon > old.horizon)
            .count() as u64;
        self.counts.covers += map
            .shards()
            .zip(self.map.shards())
            .filter(|((_, new), (_, old))| {
                old.awaits_cover() && new.has_benched() && !new.awaits_cover()
            })
            .count() as u64;
        self.map = Arc::new(map);
        self.note_seatings();
        if self.profile.has_homes() {
            self.note_homes();
        }
        self.note_repairs();
        self.note_ended_covers();
        self.publish_map();
    }
}
