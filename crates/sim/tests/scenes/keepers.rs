//! D3 to D8 and M1 on the production rules, without the store. A whole cluster seldom has a keeper that lags, one
//! that has lost its disk and a rollback at once. Here every rollback is tried after every step.

use std::time::Duration;

use quietmeter_ledger_core::keeping::{Entry, Hearing, KEEPERS, Keeper, Record, Ruling};
use quietmeter_ledger_core::map::MapMilestone;
use quietmeter_ledger_core::memory::deployment;
use quietmeter_ledger_core::milestone::Milestone;
use quietmeter_ledger_core::payouts::{self, PayoutSetting};
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_shardmap::{Command, NodeId, NodeSpec, Restoration, ShardMap, Topology};
use quietmeter_sim::Dice;

struct Walk {
    /// The state after each entry.
    log: Vec<State>,
    hearing: Hearing,
    /// Each node's process, and every record that it has ever synced.
    nodes: Vec<(Keeper, Vec<Record>)>,
    /// Processes that run on beside their nodes' clones.
    twins: Vec<(usize, Keeper)>,
    /// How many facts have been revealed.
    revealed: u64,
    dice: Dice,
}

impl Walk {
    fn new(seats: u8, seed: u64) -> Self {
        let spec =
            |n: u8| NodeSpec { name: n.to_string(), region: n.to_string(), address: "-".into() };
        let nodes = (0..=seats).map(spec).collect();
        let map = ShardMap::found(&Topology {
            nodes,
            replicas: seats,
            shards: Some(1),
            round_trips: vec![],
        });
        let mut walk = Self {
            log: vec![State::found(&deployment(), map.unwrap(), 0)],
            hearing: Hearing::new(true),
            nodes: vec![Default::default(); usize::from(seats) + 1],
            twins: Vec::new(),
            revealed: 0,
            dice: Dice::new(seed),
        };
        walk.make_a_fact();
        (0..walk.nodes.len()).for_each(|node| walk.sync(node));
        walk.record_kept();
        walk
    }

    fn state(&self) -> &State {
        self.log.last().unwrap()
    }

    fn commit(&mut self, change: Change) {
        let mut state = self.state().clone();
        state.apply(&change, &mut Vec::new(), Vec::new()).unwrap();
        self.log.extend((state != *self.state()).then_some(state));
    }

    fn make_a_fact(&mut self) {
        self.commit(Change::Payouts(payouts::Entry::Set(PayoutSetting::Off)));
    }

    fn record_kept(&mut self) {
        self.commit(Change::Keeping(Entry::Kept(self.hearing.kept(self.state()))));
    }

    /// From a ledger node that lags as far as the rules allow.
    fn sync(&mut self, node: usize) {
        let (current, (keeper, synced)) = (self.log.last().unwrap(), &mut self.nodes[node]);
        let lagging = &self.log[self.dice.below(self.log.len())];
        let lags =
            !keeper.needs_current(0) && Some(lagging.added.keeping.facts) > keeper.facts_in(0);
        let state = if lags { lagging } else { current };
        if current.is_keeper(&node.to_string()) {
            keeper.synced(Record::of(state, Milestone::of(state)));
            synced.extend(keeper.record.clone());
            self.hearing.hear(&node.to_string(), keeper.clone(), current);
        }
    }

    fn move_seat(&mut self, seat: usize, to: usize) {
        let from = self.state().map.shard(KEEPERS).unwrap().seats[seat].member.node;
        self.commit(Change::Map(Command::Replace { shard: KEEPERS, from, to: NodeId(to as u32) }));
    }

    /// Any set of keepers may seem to be in touch.
    fn tend_roll(&mut self) {
        let in_touch = self.dice.below(64) | self.dice.below(64);
        let is_in_touch = |name: &str| in_touch >> name.parse::<usize>().unwrap() & 1 == 1;
        if let Some(entry) = self.hearing.next_roll(self.state(), is_in_touch) {
            self.commit(Change::Keeping(entry));
        }
    }

    /// A keeper that has more would halt the ledger, so only the others are heard. Of a node that runs
    /// twice, either process may be.
    fn can_forget(&self) -> bool {
        let mut olds = self.log.iter().filter(|old| old.added.keeping.facts < self.revealed);
        olds.any(|old| {
            (0..1 << self.twins.len()).any(|twins_heard: usize| {
                let mut hearing = Hearing::new(false);
                let twins =
                    self.twins.iter().enumerate().filter(|(at, _)| twins_heard >> at & 1 == 1);
                let twins = twins.map(|(_, (node, keeper))| (*node, keeper));
                for (node, keeper) in self.nodes.iter().map(|it| &it.0).enumerate().chain(twins) {
                    if keeper.record.as_ref().is_none_or(|it| old.lacks(&it.milestone).is_none()) {
                        hearing.hear(&node.to_string(), keeper.clone(), old);
                    }
                }
                // Until something is kept, a ledger takes empty disks for new ones.
                old.added.keeping.kept > 0 && !matches!(hearing.ruling(old), Ruling::Waits(_))
            })
        })
    }
}

#[test]
fn no_rollback_forgets_a_fact_while_keepers_move_and_any_are_wiped_or_a_minority_goes_back() {
    let mut moves = 0;
    for seed in 0..2_000 {
        let (seats, wipes) = ([3, 5][seed as usize % 2], seed % 4 < 2);
        let (mut walk, mut old_copies) = (Walk::new(seats, seed), 0..seats / 2);
        for process in 1..=40 {
            let (node, seat) = (walk.dice.below(walk.nodes.len()), walk.dice.below(seats.into()));
            let (keeper, synced) = &mut walk.nodes[node];
            match walk.dice.below(14) {
                0 => walk.make_a_fact(),
                1 | 2 => walk.record_kept(),
                3 => walk.move_seat(seat, node),
                4 => *keeper = Keeper::start(keeper.record.clone(), false, process),
                5 if wipes => *keeper = Keeper::start(None, false, process),
                5 if synced.len() > 1 && old_copies.next().is_some() => {
                    let copy = synced[walk.dice.below(synced.len())].clone();
                    *keeper = Keeper::start(Some(copy), false, process)
                }
                _ => walk.sync(node),
            }
            walk.revealed = walk.revealed.max(walk.hearing.kept(walk.state()));
            assert!(!walk.can_forget(), "seed {seed}");
        }
        moves += usize::from(walk.state().seats() != walk.log[0].seats());
    }
    assert!(moves > 200, "{moves}");
}

#[test]
fn no_rollback_forgets_a_fact_while_rolls_come_and_go_and_a_minority_runs_twice() {
    let mut rolls = 0;
    for seed in 0..2_000 {
        let seats = [3, 3, 3, 5][seed as usize % 4];
        let mut walk = Walk::new(seats, seed);
        for process in 1..=60 {
            let (node, seat) = (walk.dice.below(walk.nodes.len()), walk.dice.below(seats.into()));
            let (keeper, has_room) =
                (&mut walk.nodes[node].0, walk.twins.len() < usize::from(seats / 2));
            match walk.dice.below(20) {
                0 | 1 => walk.make_a_fact(),
                2 | 3 => walk.record_kept(),
                4 | 5 => walk.tend_roll(),
                6 if seed % 3 == 0 => walk.move_seat(seat, node),
                6 => *keeper = Keeper::start(keeper.record.clone(), false, process),
                7 | 8 if has_room => {
                    let clone = Keeper::start(keeper.record.clone(), false, process);
                    walk.twins.push((node, std::mem::replace(keeper, clone)));
                }
                7 | 8 => {
                    let (node, twin) = &mut walk.twins[seat % usize::from(seats / 2)];
                    std::mem::swap(&mut walk.nodes[*node].0, twin);
                }
                _ => walk.sync(node),
            }
            walk.revealed = walk.revealed.max(walk.hearing.kept(walk.state()));
            assert!(!walk.can_forget(), "seed {seed}");
        }
        rolls += usize::from(walk.log.iter().any(|state| state.added.keeping.has_roll()));
    }
    assert!(rolls > 1_000, "{rolls}");
}

/// Keeper 0 is cloned, and one of its processes makes a majority with keeper 1. Then the ledger goes back,
/// and hears keeper 2 and the other process.
fn forgets_beside_a_clone(clone_acknowledges: bool) -> bool {
    let mut walk = Walk::new(3, 0);
    let keepers =
        Vec::from_iter(walk.state().seats().iter().map(|it| it.0.parse::<usize>().unwrap()));
    let mut other = walk.nodes[keepers[0]].0.clone();
    walk.nodes[keepers[0]].0 = Keeper::start(other.record.clone(), false, 1);
    walk.sync(keepers[0]);
    if !clone_acknowledges {
        std::mem::swap(&mut walk.nodes[keepers[0]].0, &mut other);
    }
    walk.make_a_fact();
    keepers[..2].iter().for_each(|node| walk.sync(*node));
    walk.revealed = walk.hearing.kept(walk.state());
    assert!(!walk.can_forget(), "it forgets beside a single process");
    walk.nodes[keepers[0]].0 = other;
    walk.can_forget()
}

#[test]
fn no_rollback_forgets_what_a_keepers_old_process_acknowledged() {
    assert!(!forgets_beside_a_clone(false));
}

/// Counting only the latest start would not mend this, since the ledger has lost the clone's start too.
#[test]
fn a_keepers_old_process_does_not_end_the_wait_of_a_ledger_that_has_gone_back() {
    assert!(!forgets_beside_a_clone(true));
}

/// Why a clean stop cannot let just any majority end the wait: see `journal/keepers-after-a-clean-stop.md`.
#[test]
fn keepers_that_lack_a_kept_fact_can_show_just_what_they_did_after_a_clean_stop() {
    for seats in [3, 5] {
        let mut walk = Walk::new(seats, 0);
        let (stopped, disks) = (walk.state().clone(), walk.nodes.clone());
        let keepers =
            Vec::from_iter(stopped.seats().iter().map(|it| it.0.parse::<usize>().unwrap()));
        let successor = |node: usize| Keeper {
            stopped: Some(disks[node].0.process),
            ..Keeper::start(disks[node].0.record.clone(), false, 1)
        };
        keepers.iter().for_each(|node| walk.nodes[*node].0 = successor(*node));
        let all_but_one =
            |walk: &Walk| Vec::from_iter(keepers[1..].iter().map(|it| walk.nodes[*it].0.clone()));
        let after_the_stop = all_but_one(&walk);

        let majority = &keepers[..=usize::from(seats / 2)];
        walk.make_a_fact();
        majority.iter().for_each(|node| walk.sync(*node));
        walk.revealed = walk.hearing.kept(walk.state());
        majority[1..].iter().for_each(|node| walk.nodes[*node].0 = successor(*node));

        assert!(walk.revealed > stopped.added.keeping.facts);
        assert_eq!(all_but_one(&walk), after_the_stop);
        assert!(!walk.can_forget());
    }
}

/// The two go on from one state: `lost` by facts that are never kept, and `fork` after a rollback.
fn lost_and_fork() -> (Walk, Walk) {
    let (mut lost, mut fork) = (Walk::new(3, 0), Walk::new(3, 0));
    (0..8).for_each(|_| lost.make_a_fact());
    fork.state().resumption(None, Duration::ZERO).into_iter().for_each(|it| fork.commit(it));
    (0..4).for_each(|node| fork.nodes[node].0 = Keeper::default());
    (0..4).for_each(|node| fork.sync(node));
    fork.record_kept();
    (lost, fork)
}

/// One keeper may hold the lost record, and a restore takes the highest.
#[test]
fn whatever_is_revealed_after_a_rollback_outranks_all_that_was_lost() {
    let (lost, fork) = lost_and_fork();
    let revealing = |state: &&State| fork.state().may_reveal(0, state.added.keeping.facts);
    let first = fork.log.iter().find(revealing).unwrap();
    assert!(Milestone::of(first).rank() > Milestone::of(lost.state()).rank());
}

#[test]
fn a_fork_with_more_changes_does_not_descend_from_a_map_that_it_has_lost() {
    let (lost, mut fork) = lost_and_fork();
    (0..20).for_each(|_| fork.make_a_fact());
    let mut steps = Vec::from_iter(fork.log[1..].iter().map(|it| it.added.whole_trail.last.hash));
    steps.dedup();
    let lacks = |of| fork.state().lacks_map(&MapMilestone::of(of).unwrap(), &steps).unwrap();
    assert!(lacks(lost.state()).is_some() && lacks(&lost.log[1]).is_none());
}

/// The watcher takes no map with a lower version, so it follows no ledger until it is restarted.
#[test]
#[should_panic(expected = "known issue")]
fn a_ledger_that_is_put_back_during_a_restore_notices_a_watcher_of_that_restore() {
    let (put_back, mut backup) = (Walk::new(3, 0).state().clone(), Walk::new(3, 0).log[0].clone());
    backup.history = 1;
    let restoration = Restoration { version: 1 << 20, ..Default::default() };
    let shown = MapMilestone::of(&backup.restored(2, &restoration).unwrap()).unwrap();
    assert!(put_back.lacks_map(&shown, &Vec::new()).unwrap().is_some(), "known issue");
}
