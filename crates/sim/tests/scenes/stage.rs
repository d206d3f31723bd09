//! Production nodes on one shard, with every message delivered by hand.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_protocol::{Element, Epoch, Money};
use quietmeter_shardmap::{Command, Marks, NodeId, NodeSpec, ShardId, ShardMap, Topology};
use quietmeter_sim::{Dice, SimDisk};
use quietmeter_store_core::wide::WideSearch;
use quietmeter_store_core::{
    Accepted, Ballot, Coordinator, Effect, Fetched, Key, Kind, Node, Outcome, Output, PeerMessage,
    Question, ReplicaAnswer, Reply, Request, Settlement, ShardAudit, Slot, Storage, Tag, Tenancy,
    Terms, Tick,
};

pub const SHARD: ShardId = ShardId(0);
pub const A: Tag = 1;
pub const B: Tag = 2;

/// A place in `Stage::processes`.
pub type Pid = usize;

pub struct Stage {
    pub now: Tick,
    pub map: ShardMap,
    pub marks: Marks,
    pub processes: Vec<(NodeId, Node<SimDisk>)>,
    /// Settlements that have gone between replicas one by one, and sealed files.
    pub copied: (usize, usize),
    /// The audits that have been answered while processes talked.
    pub audits: Vec<ShardAudit>,
    /// The processes that have been told to end.
    pub superseded: Vec<Pid>,
    /// A process that answers its peers, but never hears their answers.
    pub deaf: Option<Pid>,
    /// While set, no portion of settlements arrives.
    pub loses_portions: bool,
    /// That of each process that starts (S28).
    pub wait_for_gateways: Tick,
    dice: Dice,
}

/// A new process, at the address that the map has for every node.
pub fn newcomer() -> Tenancy {
    Tenancy::at("-".into())
}

pub fn slot(number: u64) -> Slot {
    let mut bytes = [0; Key::BYTES];
    bytes.copy_from_slice(&Dice::new(number).seed()[..Key::BYTES]);
    Slot { shard: SHARD, key: bytes.into() }
}

pub fn terms(salt: u64, epoch: Epoch, floor: Epoch) -> Terms {
    Terms {
        salt,
        state: Element::from(salt).into(),
        reserve: Money::MAX,
        epoch,
        floor,
        kind: Kind::Call,
    }
}

/// Each attempt has a proof of its own.
pub fn proof(attempt: Tag) -> Terms {
    terms(attempt, 5, 4)
}

pub fn charged(terms: Terms) -> Settlement {
    terms.charged(Money::from_nanos(7).unwrap())
}

/// The same as it is filed once its charge has gone to a till (S27).
pub fn posted(terms: Terms) -> Settlement {
    Settlement { charge: Money::ZERO, ..charged(terms) }
}

pub fn accept(round: u32, terms: Terms, settlement: Settlement) -> Question {
    Question::Accept { terms, accepted: Accepted { ballot: Ballot { round, draw: 0 }, settlement } }
}

pub fn prepare(round: u32, terms: Terms) -> Question {
    Question::Prepare { ballot: Ballot { round, draw: 0 }, terms, finishing: true }
}

impl Stage {
    /// An open shard, whose seats are held by processes 0, 1, 2 and so on. Nodes beyond them are
    /// spare, and run too.
    pub fn new(replicas: u8, spares: u8) -> Self {
        Self::with_shards(replicas, spares, 1)
    }

    pub fn with_shards(replicas: u8, spares: u8, shards: u32) -> Self {
        let spec = |n: u8| NodeSpec {
            name: format!("s{n}"),
            region: format!("r{n}"),
            address: "-".into(),
        };
        let nodes = (0..replicas).map(spec).collect();
        let topology = Topology { nodes, replicas, shards: Some(shards), round_trips: Vec::new() };
        let mut map = ShardMap::found(&topology).unwrap();
        (replicas..replicas + spares).for_each(|n| map.apply(&Command::Add(spec(n))).unwrap());
        let mut stage = Self {
            now: 0,
            map,
            marks: Marks::default(),
            processes: Vec::new(),
            copied: (0, 0),
            audits: Vec::new(),
            superseded: Vec::new(),
            deaf: None,
            loses_portions: false,
            wait_for_gateways: 0,
            dice: Dice::new(0),
        };
        let all: Vec<Pid> =
            (0..replicas + spares).map(|n| stage.start_blank(NodeId(n.into()))).collect();
        stage.talk(&all, 500);
        assert!(all.iter().all(|pid| stage.node(*pid).is_ready()));
        stage
    }

    pub fn node(&mut self, pid: Pid) -> &mut Node<SimDisk> {
        &mut self.processes[pid].1
    }

    /// The disk as a power cut would leave it.
    pub fn backup(&mut self, pid: Pid) -> SimDisk {
        let mut disk = self.node(pid).storage().clone();
        disk.kill();
        disk
    }

    /// Starts a process and gets it its incarnation. The node's earlier processes live on, for as
    /// long as a scene lets them talk.
    pub fn start(&mut self, node: NodeId, disk: SimDisk) -> Pid {
        self.start_as(node, disk, newcomer())
    }

    pub fn start_as(&mut self, node: NodeId, mut disk: SimDisk, tenancy: Tenancy) -> Pid {
        // As in a real cluster, a batch outlasts the pause between two rounds.
        disk.batch = 25;
        let mut process =
            Node::new(self.now, node, self.dice.seed(), Arc::new(self.map.clone()), disk, tenancy);
        process.await_gateways(self.wait_for_gateways);
        self.processes.push((node, process));
        self.talk(&[self.processes.len() - 1], 0);
        self.processes.len() - 1
    }

    pub fn start_blank(&mut self, node: NodeId) -> Pid {
        let disk = SimDisk::blank(self.dice.fork());
        self.start(node, disk)
    }

    pub fn restart(&mut self, pid: Pid) -> Pid {
        let disk = self.backup(pid);
        self.start(self.processes[pid].0, disk)
    }

    /// A clean stop, which leaves a process with no seat in its place.
    pub fn stop(&mut self, pid: Pid) -> SimDisk {
        let (map, disk) = (Arc::new(self.map.clone()), SimDisk::blank(self.dice.fork()));
        let idle =
            Node::new(self.now, self.processes[pid].0, self.dice.seed(), map, disk, newcomer());
        std::mem::replace(self.node(pid), idle).stop()
    }

    pub fn wipe(&mut self, pid: Pid) -> Pid {
        self.start_blank(self.processes[pid].0)
    }

    pub fn restore(&mut self, pid: Pid, backup: &SimDisk) -> Pid {
        self.start(self.processes[pid].0, backup.clone())
    }

    /// Finishes any sync or wide search, and takes what the process has to say.
    pub fn outputs(&mut self, pid: Pid) -> Vec<Output> {
        let mut outputs = Vec::new();
        for output in self.raw_outputs(pid) {
            if let Output::Search(search) = output {
                self.search(pid, &search);
                outputs.extend(self.outputs(pid));
            } else {
                outputs.push(output);
            }
        }
        outputs
    }

    pub fn search(&mut self, pid: Pid, search: &WideSearch) {
        let (now, node) = (self.now, self.node(pid));
        let findings = node.storage().search(search.slot, search.epochs.clone());
        node.on_searched(now, search, Duration::ZERO, Some(findings));
    }

    /// As `outputs`, but wide searches are left to the scene.
    pub fn raw_outputs(&mut self, pid: Pid) -> Vec<Output> {
        let (now, node) = (self.now, self.node(pid));
        while let Some(barrier) = node.wants_sync() {
            let writes = node.storage().writes();
            node.storage().sync(writes);
            node.synced(now, barrier);
        }
        node.outputs().collect()
    }

    /// For `time`, these processes hear each other and the ledger, and nobody else.
    pub fn talk(&mut self, pids: &[Pid], time: Tick) {
        self.talk_without_ledger(pids, &[], time);
    }

    /// For `time`, every process runs and none is heard.
    pub fn idle(&mut self, time: Tick) {
        let end = self.now + time;
        while self.now < end {
            self.now = end.min(self.now + 250);
            for (_, node) in &mut self.processes {
                node.tick(self.now);
                node.outputs();
            }
        }
    }

    /// As `talk`, but `cut_off` take part without hearing the ledger.
    pub fn talk_without_ledger(&mut self, pids: &[Pid], cut_off: &[Pid], time: Tick) {
        let (end, all) = (self.now + time, [pids, cut_off].concat());
        loop {
            let (mut busy, now) = (false, self.now);
            for &pid in &all {
                if pids.contains(&pid) {
                    let map = Arc::new(self.map.clone());
                    self.node(pid).on_map(now, map);
                }
                self.node(pid).tick(now);
                for output in self.outputs(pid) {
                    busy = true;
                    match output {
                        Output::Peer(to, message) => self.carry(pid, to, &all, message),
                        Output::Ledger(command) if pids.contains(&pid) => {
                            _ = self.map.apply(&command)
                        }
                        Output::Mark(report) if pids.contains(&pid) => {
                            self.marks.record(&self.map, &report);
                            let latest = self.marks.of(&self.map, report.member.node);
                            self.node(pid).on_mark(now, report.member, latest);
                        }
                        Output::Reply(_, reply) => {
                            self.audits.extend(ShardAudit::from_answer(reply.answer))
                        }
                        Output::Superseded => self.superseded.push(pid),
                        _ => {}
                    }
                }
            }
            if !busy && now >= end {
                return;
            }
            self.now += if busy { 0 } else { 25 };
        }
    }

    fn carry(&mut self, from: Pid, to: NodeId, among: &[Pid], message: PeerMessage) {
        let Some(&pid) = among.iter().find(|pid| self.processes[**pid].0 == to) else { return };
        match &message {
            PeerMessage::Fetched { .. } if self.deaf == Some(pid) => return,
            PeerMessage::Fetched { fetched: Fetched::Settled(_), .. } if self.loses_portions => {
                return;
            }
            PeerMessage::Fetched { fetched: Fetched::Settled(portion), .. } => {
                self.copied.0 += portion.settlements.len()
            }
            PeerMessage::Fetched { fetched: Fetched::Sealed(bytes), .. } => {
                self.copied.1 += usize::from(bytes.is_empty())
            }
            _ => {}
        }
        let (now, from) = (self.now, self.processes[from].0);
        self.node(pid).on_peer(now, from, message);
    }

    pub fn tell(&mut self, pid: Pid, request: Request) -> Option<Reply> {
        let now = self.now;
        self.node(pid).on_request(now, 0, request);
        self.outputs(pid).into_iter().find_map(|output| match output {
            Output::Reply(_, reply) => Some(reply),
            _ => None,
        })
    }

    /// As a peer's sweep asks, whose wide searches a node makes on its serving thread.
    pub fn ask_as_peer(
        &mut self,
        pid: Pid,
        tag: Tag,
        slot: Slot,
        question: Question,
    ) -> ReplicaAnswer {
        let (now, peer) = (self.now, NodeId((self.processes[pid].0.0 + 1) % 3));
        let request = PeerMessage::Request(Request::Ask { tag, slot, question });
        self.node(pid).on_peer(now, peer, request);
        let answer = self.outputs(pid).into_iter().find_map(|output| match output {
            Output::Peer(_, PeerMessage::Reply(reply)) => Some(reply.answer),
            _ => None,
        });
        answer.unwrap()
    }

    /// About slot 0, which is the one that most scenes use.
    pub fn ask(&mut self, pid: Pid, tag: Tag, question: Question) -> Reply {
        self.tell(pid, Request::Ask { tag, slot: slot(0), question }).unwrap()
    }

    pub fn grants(&mut self, pid: Pid, attempt: Tag) -> bool {
        self.ask(pid, attempt, Question::Claim(proof(attempt))).answer == ReplicaAnswer::Yes
    }

    pub fn release(&mut self, pid: Pid, attempt: Tag) {
        self.tell(pid, Request::Release { slot: slot(0), attempt });
    }

    pub fn votes(&mut self, pid: Pid) -> bool {
        self.ask(pid, 0, Question::LookUp(0..=0)).answer != ReplicaAnswer::NotVoting
    }

    pub fn holds(&mut self, pid: Pid, slot: Slot) -> Option<Settlement> {
        self.node(pid).storage().find(slot, 0..=Epoch::MAX).unwrap()
    }

    pub fn coordinator(&mut self) -> Coordinator {
        Coordinator::new(self.dice.seed(), Arc::new(self.map.clone()))
    }

    /// Carries a coordinator's requests to those of `pids` that they are for, until it has an outcome.
    pub fn serve(&mut self, coordinator: &mut Coordinator, pids: &[Pid]) -> Outcome {
        loop {
            let effects: Vec<Effect> = coordinator.effects().collect();
            if effects.is_empty() {
                self.now = coordinator.next_tick().unwrap().max(self.now);
                coordinator.tick(self.now);
            }
            for effect in effects {
                match effect {
                    Effect::Done { outcome, .. } => return outcome,
                    Effect::Send { to, request, .. } => {
                        let pid = pids.iter().find(|pid| self.processes[**pid].0 == to);
                        if let Some(reply) = pid.and_then(|pid| self.tell(*pid, request)) {
                            coordinator.on_reply(self.now, to, reply);
                        }
                    }
                }
            }
        }
    }

    /// A fresh gateway that can reach only `pids` asks for slot 0's refund.
    pub fn refund(&mut self, pids: &[Pid]) -> Option<Settlement> {
        let mut coordinator = self.coordinator();
        coordinator.look_up(self.now, 0, slot(0), 0..=Epoch::MAX);
        match self.serve(&mut coordinator, pids) {
            Outcome::Settled(settlement) => Some(settlement),
            _ => None,
        }
    }
}
