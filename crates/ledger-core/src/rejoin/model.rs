//! An exhaustive check of [`decide`] inside a small model of Raft.
//!
//! Any request ever sent can reach any node at any later time, also after its sender has died. A survey
//! takes its answers one at a time. A restart keeps the disk, empties it, or returns it to an earlier
//! copy. Membership changes, snapshots and old processes that live on are left out.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_shardmap::majority;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Summary, decide};

/// A term and a node, ordered as openraft orders them.
type Ballot = (u8, u8);
/// Each entry has its leader and a serial number, so that two writes never look alike.
type Log = Vec<(Ballot, u8)>;
/// `None` is an empty disk.
type Answers = BTreeMap<u8, Option<Disk>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    vote: Option<Ballot>,
    log: Log,
}

fn last(log: &Log) -> Option<(Ballot, usize)> {
    log.last().map(|(leader, _)| (*leader, log.len()))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Process {
    Rejoining(Answers),
    Following,
    /// Who has granted this node's vote.
    Standing(BTreeSet<u8>),
    /// How much of the log each other node has acknowledged.
    Leading(BTreeMap<u8, usize>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    disk: Option<Disk>,
    process: Process,
    damaged: bool,
    vouched: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: Vec<Node>,
    canvasses: BTreeSet<(Ballot, Log)>,
    /// The longest log that each leader has offered.
    offers: BTreeMap<Ballot, Log>,
    copy: Option<(u8, Disk)>,
    /// The longest log that was committed, and by whom.
    committed: (Log, Ballot),
    contradiction: bool,
    elections: u8,
    writes: u8,
    restarts: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Stand,
    Grant(Ballot, Log),
    Win,
    Write,
    Accept(Ballot, usize),
    Commit,
    CopyDisk,
    Restart,
    /// A node that votes starts again for a new pace, and vouches for itself.
    ChangePace,
    Wipe,
    RollBack,
    Ask(u8),
    Join,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    TrustsItsDisk,
    ForgetsTheVote,
    ForgetsTheLog,
    /// Goes on once enough nodes with a ledger have answered, as a store replica does.
    SkipsOneMember,
    CountsEmptyDisks,
    /// Vouches for itself though it has not yet rejoined.
    ChangesPaceEarly,
}

#[derive(Clone, Copy, Debug)]
struct Ledger {
    nodes: u8,
    /// Only the first this many nodes stand, and only those and the next one restart.
    candidates: u8,
    elections: u8,
    /// Besides the entry with which each leader begins.
    writes: u8,
    restarts: u8,
    /// How many disks may be empty or rolled back at once.
    damaged: usize,
    roll_backs: bool,
    changes_pace: bool,
    /// Whether to begin with one node founded and the others empty.
    founding: bool,
    bug: Option<Bug>,
}

impl Ledger {
    /// The disk and the process that the production rule leaves `me` with, unless it must wait.
    fn rejoined(
        &self,
        me: u8,
        own: &Option<Disk>,
        answers: &Answers,
        vouched: bool,
    ) -> Option<(Disk, Process)> {
        let mut answers = answers.clone();
        answers.insert(me, own.clone());
        match self.bug {
            Some(Bug::TrustsItsDisk) => {
                return Some((own.clone().unwrap_or_default(), Process::Following));
            }
            Some(Bug::CountsEmptyDisks) => answers.values_mut().for_each(|disk| {
                disk.get_or_insert_default();
            }),
            Some(Bug::SkipsOneMember) if answers.len() + 1 == usize::from(self.nodes) => {
                answers = (0..self.nodes).map(|node| (node, None)).chain(answers).collect();
            }
            _ => {}
        }
        let summary = |disk: &Disk| Summary {
            history: 0,
            vote: disk.vote,
            last: last(&disk.log),
            voters: vec![(0..self.nodes).collect()],
        };
        let summaries = answers.iter().map(|(node, disk)| (*node, disk.as_ref().map(summary)));
        let plan = decide(me, &summaries.collect(), vouched).ok()?;
        let (best, own) = (answers[&plan.best].clone()?, own.clone().unwrap_or_default());
        let disk = match self.bug {
            Some(Bug::ForgetsTheVote) => Disk { vote: own.vote, log: best.log },
            Some(Bug::ForgetsTheLog) => Disk { vote: plan.vote, log: own.log },
            _ => Disk { vote: plan.vote, log: best.log },
        };
        let again = || Process::Rejoining(Answers::new());
        Some((disk, if plan.may_vote { Process::Following } else { again() }))
    }

    /// Whether every node would rejoin if all lost power now.
    fn survives_a_power_cut(&self, world: &World) -> bool {
        let mut disks: Answers = (0..).zip(world.nodes.iter().map(|n| n.disk.clone())).collect();
        let mut waiting: Vec<u8> = (0..self.nodes).collect();
        for _ in 0..2 * self.nodes {
            waiting.retain(|node| {
                let rejoined = self.rejoined(*node, &disks[node], &disks, false);
                let Some((disk, process)) = rejoined else { return true };
                disks.insert(*node, Some(disk));
                process != Process::Following
            });
        }
        waiting.is_empty()
    }

    fn majority(&self) -> usize {
        majority(self.nodes.into())
    }
}

impl World {
    /// `at` takes `ballot` as its vote, unless it has a higher one.
    fn adopt(&mut self, at: u8, ballot: Ballot) -> Option<&mut Disk> {
        let Node { disk, process, .. } = &mut self.nodes[at as usize];
        let disk = disk.as_mut().filter(|disk| disk.vote <= Some(ballot) && ballot.1 != at)?;
        (disk.vote, *process) = (Some(ballot), Process::Following);
        Some(disk)
    }

    /// The process that an answer about `ballot` reaches, if it still cares.
    fn asker(&mut self, ballot: Ballot) -> Option<(&Log, &mut Process)> {
        let Node { disk, process, .. } = &mut self.nodes[ballot.1 as usize];
        Some((&disk.as_ref().filter(|disk| disk.vote == Some(ballot))?.log, process))
    }

    fn write(&mut self, at: u8, serial: u8) -> Option<()> {
        let disk = self.nodes[at as usize].disk.as_mut()?;
        disk.log.push((disk.vote?, serial));
        self.offers.insert(disk.vote?, disk.log.clone());
        Some(())
    }

    fn restart(&mut self, at: u8, damaged_disk: Option<Option<Disk>>) {
        let node = &mut self.nodes[at as usize];
        (node.process, node.vouched) = (Process::Rejoining(Answers::new()), false);
        if let Some(disk) = damaged_disk {
            (node.disk, node.damaged) = (disk, true);
        }
        self.restarts += 1;
    }

    /// Every later leader holds all that was committed, and no ballot wins twice.
    fn is_consistent(&self) -> bool {
        let (log, by) = &self.committed;
        !self.contradiction && self.offers.range(by..).all(|(_, offer)| offer.starts_with(log))
    }
}

impl Model for Ledger {
    type State = World;
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<World> {
        let node = |number| match self.founding {
            false => Node {
                disk: Some(Disk { vote: Some((0, 0)), log: Log::new() }),
                process: Process::Following,
                damaged: false,
                vouched: false,
            },
            true => Node {
                disk: (number == 0).then(Disk::default),
                process: Process::Rejoining(Answers::new()),
                damaged: number != 0,
                vouched: false,
            },
        };
        vec![World { nodes: (0..self.nodes).map(node).collect(), ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<(u8, Step)>) {
        for (at, node) in (0..).zip(&world.nodes) {
            let mut offer = |possible: bool, step| actions.extend(possible.then_some((at, step)));
            let others_damaged =
                world.nodes.iter().filter(|node| node.damaged).count() - usize::from(node.damaged);
            let may_restart = world.restarts < self.restarts && at <= self.candidates;
            let may_damage = may_restart && others_damaged < self.damaged;
            offer(may_restart, Step::Restart);
            let votes = !matches!(node.process, Process::Rejoining(_));
            let is_early = self.bug == Some(Bug::ChangesPaceEarly);
            offer(may_restart && self.changes_pace && (votes || is_early), Step::ChangePace);
            offer(may_damage, Step::Wipe);
            offer(may_restart && self.roll_backs && world.copy.is_none(), Step::CopyDisk);
            offer(
                may_damage && world.copy.as_ref().is_some_and(|copy| copy.0 == at),
                Step::RollBack,
            );
            match &node.process {
                Process::Rejoining(answers) => {
                    for peer in 0..self.nodes {
                        offer(peer != at && !answers.contains_key(&peer), Step::Ask(peer));
                    }
                    offer(true, Step::Join);
                    continue;
                }
                Process::Standing(granted) => offer(granted.len() >= self.majority(), Step::Win),
                Process::Leading(_) => {
                    offer(world.writes < self.writes, Step::Write);
                    offer(true, Step::Commit);
                }
                Process::Following => {}
            }
            offer(world.elections < self.elections && at < self.candidates, Step::Stand);
            for (ballot, log) in &world.canvasses {
                offer(true, Step::Grant(*ballot, log.clone()));
            }
            for (ballot, log) in &world.offers {
                (1..=log.len()).for_each(|length| offer(true, Step::Accept(*ballot, length)));
            }
        }
    }

    fn next_state(&self, before: &World, (at, step): (u8, Step)) -> Option<World> {
        let mut world = before.clone();
        let was = &before.nodes[at as usize];
        let node = &mut world.nodes[at as usize];
        match (step, &was.process) {
            (Step::Stand, _) => {
                let disk = node.disk.as_mut()?;
                let ballot = (disk.vote.map_or(0, |(term, _)| term) + 1, at);
                (disk.vote, node.process) = (Some(ballot), Process::Standing([at].into()));
                world.canvasses.insert((ballot, disk.log.clone()));
                world.elections += 1;
            }
            (Step::Grant(ballot, log), _) => {
                world.adopt(at, ballot).filter(|disk| last(&log) >= last(&disk.log))?;
                if let Some((own, Process::Standing(granted))) = world.asker(ballot) {
                    granted.extend((*own == log).then_some(at));
                }
            }
            (Step::Win, _) => {
                node.process = Process::Leading(BTreeMap::new());
                world.contradiction |= before.offers.contains_key(&was.disk.as_ref()?.vote?);
                world.write(at, 0)?;
            }
            (Step::Write, _) => {
                world.writes += 1;
                world.write(at, world.writes)?;
            }
            (Step::Accept(ballot, length), _) => {
                let (disk, offered) = (world.adopt(at, ballot)?, &before.offers[&ballot][..length]);
                if !disk.log.starts_with(offered) {
                    disk.log = offered.to_vec();
                }
                if let Some((_, Process::Leading(matched))) = world.asker(ballot) {
                    matched.insert(at, length.max(*matched.get(&at).unwrap_or(&0)));
                }
            }
            (Step::Commit, Process::Leading(matched)) => {
                let Disk { vote, log } = was.disk.as_ref()?;
                let mut lengths: Vec<usize> = matched.values().copied().collect();
                lengths.sort_unstable_by(|a, b| b.cmp(a));
                let log = &log[..*lengths.get(self.majority() - 2)?];
                let (by, _) = log.last().filter(|(leader, _)| Some(*leader) == *vote)?;
                if !world.committed.0.starts_with(log) {
                    world.contradiction |= !log.starts_with(&world.committed.0);
                    world.committed = (log.to_vec(), *by);
                }
            }
            (Step::CopyDisk, _) => world.copy = Some((at, was.disk.clone()?)),
            (Step::Restart, _) => world.restart(at, None),
            (Step::ChangePace, _) => {
                world.restart(at, None);
                world.nodes[at as usize].vouched = true;
            }
            (Step::Wipe, _) => world.restart(at, Some(None)),
            (Step::RollBack, _) => {
                let (_, disk) = world.copy.take()?;
                world.restart(at, Some(Some(disk)));
            }
            (Step::Ask(peer), Process::Rejoining(answers)) => {
                let mut answers = answers.clone();
                answers.insert(peer, before.nodes[peer as usize].disk.clone());
                node.process = Process::Rejoining(answers);
            }
            (Step::Join, Process::Rejoining(answers)) => {
                let (disk, process) = self.rejoined(at, &was.disk, answers, was.vouched)?;
                let damaged = process != Process::Following;
                *node = Node { disk: Some(disk), damaged, process, vouched: false };
            }
            _ => unreachable!("each step is offered only to a process that can take it"),
        }
        // A copy that can no longer be used would only multiply the states.
        world.copy.take_if(|_| world.restarts == self.restarts);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_GOES_BACK, |_, world: &World| world.is_consistent()),
            Property::always("comes back from a power cut", |ledger: &Self, world| {
                let over_budget = ledger.damaged >= ledger.majority();
                ledger.bug.is_some() || over_budget || ledger.survives_a_power_cut(world)
            }),
            Property::sometimes("commits after every restart", |ledger: &Self, world: &World| {
                let rejoining = |node: &Node| matches!(node.process, Process::Rejoining(_));
                let rejoined =
                    world.restarts == ledger.restarts && !world.nodes.iter().any(rejoining);
                rejoined && !world.committed.0.is_empty()
            }),
        ]
    }
}

const NEVER_GOES_BACK: &str = "never goes back in time";

const THREE: Ledger = Ledger {
    nodes: 3,
    candidates: 3,
    elections: 2,
    writes: 0,
    restarts: 1,
    damaged: 1,
    roll_backs: true,
    changes_pace: false,
    founding: false,
    bug: None,
};
const TWO_EMPTY: Ledger = Ledger { restarts: 2, damaged: 2, roll_backs: false, ..THREE };
const FIVE: Ledger = Ledger { nodes: 5, candidates: 2, roll_backs: false, ..THREE };

fn check(ledger: Ledger) -> impl Checker<Ledger> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(6));
    let checker = ledger.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checked = checker.spawn_dfs().join();
    println!("{} states: {ledger:?}", checked.unique_state_count());
    checked
}

fn is_caught(ledger: Ledger, bug: Bug) -> bool {
    check(Ledger { bug: Some(bug), ..ledger }).discovery(NEVER_GOES_BACK).is_some()
}

#[test]
fn three_nodes_never_go_back() {
    check(Ledger { writes: 1, ..THREE }).assert_properties();
    check(Ledger { founding: true, ..THREE }).assert_properties();
    check(TWO_EMPTY).assert_properties();
}

#[test]
fn a_node_that_votes_may_vouch_for_itself() {
    let paced = Ledger { changes_pace: true, ..THREE };
    check(Ledger { writes: 1, ..paced }).assert_properties();
    assert!(is_caught(Ledger { restarts: 2, candidates: 2, ..paced }, Bug::ChangesPaceEarly));
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for bug in [Bug::TrustsItsDisk, Bug::ForgetsTheVote, Bug::ForgetsTheLog] {
        assert!(is_caught(THREE, bug), "{bug:?}");
    }
    assert!(is_caught(TWO_EMPTY, Bug::CountsEmptyDisks));
}

#[test]
#[ignore = "takes minutes"]
fn larger_models_never_go_back() {
    check(Ledger { founding: true, ..TWO_EMPTY }).assert_properties();
    check(Ledger { restarts: 2, changes_pace: true, ..THREE }).assert_properties();
    check(Ledger { elections: 3, ..THREE }).assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn five_nodes_never_go_back_if_all_answer() {
    assert!(is_caught(FIVE, Bug::SkipsOneMember));
    check(FIVE).assert_properties();
}
