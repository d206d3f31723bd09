//! One seed's storm: two owners' devices and up to three holders, some of them hostile, with kills, old snapshots, lost
//! replies, dead shards, pruning and switches. No holder may get more than was allowed. At the end the secret alone
//! must get back all but dust, apart from what hostile holders had.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_protocol::Epoch;
use rand::RngExt;
use rayon::prelude::*;

use super::Account;
use crate::purses::model::device::Records;
use crate::purses::model::store::SHARDS;
use crate::purses::model::storm::demand;
use crate::purses::model::world::World;
use crate::purses::model::{Mistake, number};
use crate::purses::*;

const LIFETIME: Epoch = 16;
const FEE: u64 = 4;
const DUST: u64 = 6 * FEE;
/// The price of the smallest page.
const PAGE: u64 = 10 * FEE;
const OWNERS: usize = 2;

#[test]
fn no_holder_gets_more_than_its_allowance_and_the_rest_comes_back() {
    weather(run);
}

#[test]
fn so_it_is_if_calls_outlast_the_switches() {
    weather(run_beside_calls);
}

#[test]
fn those_storms_catch_a_part_that_is_owed_twice() {
    let is_caught =
        |seed: usize| run_beside_calls(seed as u64, Some(Mistake::OwesAPartTwice)).is_some();
    assert!((0..3000).into_par_iter().by_exponential_blocks().any(is_caught));
}

fn weather(run: fn(u64, Option<Mistake>) -> Option<String>) {
    let seeds = number("QUIETMETER_SEED")
        .map_or(0..number("QUIETMETER_SEEDS").unwrap_or(200), |it| it..it + 1);
    let fault = |seed| match std::panic::catch_unwind(|| run(seed, None)) {
        Ok(fault) => fault.map(|fault| format!("{seed}: {fault}")),
        Err(_) => Some(format!("{seed}: panicked")),
    };
    let faults: Vec<_> = seeds.into_par_iter().filter_map(fault).collect();
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(20)]);
}

#[test]
fn a_merges_source_that_another_visitor_has_taken_does_not_alter_the_allowance() {
    let (mut world, _) = super::scenarios::allowed(2_000_000, 0, None);
    assert_eq!(world.allow(1_000_000, Some(1)), Ok(1));
    world.start(1, Records::new(), None, (true, false));
    world.want(0, super::scenarios::TAKE_BACK);
    world.poll(0);
    // The first device stops between the halves of its merge.
    while world.spends(Purpose::Merge) == 0 {
        world.step();
    }
    world.start(0, Records::new(), None, (true, false));
    let source = world.store.records.values().find_map(|it| match &it.packet.draft.send {
        Some(Send::Hold { source }) => Some((source.clone(), it.packet.clone())),
        _ => None,
    });
    // The second had not followed the target so far, and takes the source.
    let (source, mut packet) = source.unwrap();
    let (purpose, funds) = (Purpose::TakeBack, Funds::Note(source));
    packet.draft = Draft { purpose, funds, incoming: None, send: None, ..packet.draft };
    packet.claim = world.claim(&packet.draft);
    world.deliver(packet);
    for seed in 0..20 {
        world.random = rand::SeedableRng::seed_from_u64(seed);
        world.start(1, Records::new(), None, (true, false));
        assert!(world.reach(1, Goal::Allowances(AllowanceOrder::Count)));
        assert!(!world.devices[1].purses.allowances()[0].altered);
    }
    assert!(world.reach(0, super::scenarios::TAKE_BACK));
    world.assert_the_owner_has_all();
}

#[test]
fn those_storms_catch_each_planted_mistake() {
    use Mistake::*;
    let mistakes = [
        CrossesBeforeARecall,
        EndsDespiteATopUp,
        NeglectsAllowances,
        OwesEarlierRecalls,
        WritesOffAtAnyFailure,
    ];
    let missed = mistakes.into_iter().filter(|mistake| {
        let caught = |seed: usize| Some((seed, run(seed as u64, Some(*mistake))?));
        let first = (0..3000).into_par_iter().by_exponential_blocks().find_map_first(caught);
        println!("{mistake:?}: {first:?}");
        first.is_none()
    });
    assert_eq!(Vec::from_iter(missed), []);
}

struct Storm {
    world: World,
    snapshots: Vec<Records>,
    is_hostile: bool,
    /// The allowances whose holders have broken the rules.
    altered: BTreeSet<u64>,
    visited: Epoch,
    /// The calls that were running at a switch, if those are to last for an epoch.
    lasting: Option<BTreeSet<TicketId>>,
}

fn run(seed: u64, mistake: Option<Mistake>) -> Option<String> {
    run_with(seed, mistake, None)
}

/// The same with switches that come while calls run, and that those outlast.
fn run_beside_calls(seed: u64, mistake: Option<Mistake>) -> Option<String> {
    run_with(seed, mistake, Some(BTreeSet::new()))
}

fn run_with(
    seed: u64,
    mistake: Option<Mistake>,
    lasting: Option<BTreeSet<TicketId>>,
) -> Option<String> {
    let mut world = World::new(seed, LIFETIME, FEE, mistake);
    (world.luck, world.calls_are_short) = (world.pick(&[0, 0, 12, 60]), false);
    let amount = world.pick(&[400_000, 4_000_000]);
    world.deposit(amount, 0);
    for at in 0..OWNERS {
        let how = (world.one_in(3), world.one_in(2));
        world.start(at, Records::new(), None, how);
        world.fund(at);
        world.poll(at);
    }
    let (visited, pace) = (world.store.scene.epoch, world.pick(&[2, 5, 15, 30]));
    let mut storm = Storm {
        world,
        snapshots: Vec::new(),
        is_hostile: seed % 2 == 1,
        altered: BTreeSet::new(),
        visited,
        lasting,
    };
    for _ in 0..6000 {
        storm.step(pace);
        storm.world.count_notes();
        if storm.world.store.fault.is_some() {
            return storm.world.store.fault;
        }
    }
    storm.end();
    storm.world.store.fault
}

impl Storm {
    fn step(&mut self, pace: u32) {
        let world = &mut self.world;
        let at = world.random.random_range(0..world.devices.len());
        let keys = || {
            Vec::from_iter(world.devices[at % OWNERS].purses.allowances().iter().map(|it| it.key))
        };
        match world.random.random_range(0..10_000) {
            dice if dice < pace => {
                world.store.running.extend(self.lasting.iter_mut().flat_map(std::mem::take));
                (0..world.pick(&[1, 1, 1, 2, 6])).for_each(|_| self.next_epoch())
            }
            50..70 => self.kill(at),
            70..72 => world.deposit(50_000, 0),
            dice @ (72..77 | 9900..)
                if world.store.scene.generation() < 3
                    && (dice < 77
                        || self.lasting.is_some()
                            && !world.store.running.is_empty()
                            && !world.accounts.holders.is_empty()) =>
            {
                self.lasting.iter_mut().for_each(|it| it.append(&mut world.store.running));
                let scene = &mut world.store.scene;
                scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
                world.note("switches");
                self.next_epoch();
            }
            80..100 if world.luck > 0 => {
                world.store.down = Some(world.random.random_range(0..3 * SHARDS))
            }
            100..140 => world.devices[at].speed = world.pick(&[0, 1, 4, 4, 4]),
            140..220 => {
                let time = world.pick(&[600, 600, 600, 11_000, 11_000, 700_000]);
                world.pass(time);
            }
            220..280 if !world.held_back.is_empty() => {
                let packet = world.random.random_range(0..world.held_back.len());
                let packet = world.held_back.swap_remove(packet);
                world.deliver(packet);
            }
            280..310 if !keys().is_empty() => {
                let keys = keys();
                let (key, stays) = (world.pick(&keys), world.one_in(2));
                let at = world.random.random_range(OWNERS..OWNERS + 3).min(world.devices.len());
                if !self.altered.contains(&key) {
                    world.start_holder(at, key, stays);
                }
            }
            310..330 if self.is_hostile && !keys().is_empty() => {
                let keys = keys();
                let key = world.pick(&keys);
                self.alter(key);
            }
            360..860 if !world.store.running.is_empty() => {
                let ticket = world.pick(&Vec::from_iter(world.store.running.iter().copied()));
                world.end_call(ticket);
            }
            860..1200 if world.devices[at].speed > 0 => self.act(at),
            _ => {
                world.step();
                world.pass(2);
            }
        }
    }

    fn alter(&mut self, key: u64) {
        let world = &mut self.world;
        self.altered.insert(key);
        // Those who share an allowance trust each other, so the honest ones are no part of what follows.
        for (at, _) in world.accounts.holders.clone().into_iter().filter(|it| it.1 == key) {
            world.start_holder(at, 1 << 40, false);
        }
        match world.random.random_range(0..29) {
            trick @ ..17 => world.forge_a_page(key, trick),
            trick => world.misspend(key, (trick - 17).saturating_sub(6)),
        }
    }

    fn act(&mut self, at: usize) {
        let world = &mut self.world;
        let may_order = at < OWNERS && world.devices[at].goals.values().all(Option::is_some);
        let open = Vec::from_iter(world.devices[at].purses.allowances().iter().map(|it| it.number));
        let some = if open.is_empty() { 1 } else { world.pick(&open) };
        match world.random.random_range(0..100) {
            0..15 => world.refresh(at),
            15..20 if at < OWNERS => world.fund(at),
            20..23 => {
                for id in std::mem::take(&mut world.devices[at].goals).into_keys() {
                    world.hang_up(at, id);
                }
            }
            dice @ 23..70 if may_order => {
                let amount = world.pick(&[3000, 20_000, 20_000, 150_000]);
                let goal = match dice {
                    ..38 if open.len() < 2 => world.order_of(amount, None),
                    ..44 => world.order_of(amount, Some(some)),
                    44..50 => Goal::Allowances(AllowanceOrder::TakeBack(some)),
                    50..54 => Goal::Allowances(AllowanceOrder::Count),
                    _ => world.pick(&[Goal::Upkeep, Goal::Upkeep, Goal::Upkeep, Goal::Gather]),
                };
                world.want(at, goal);
            }
            dice if world.devices[at].calls.len() <= 6 && (at >= OWNERS || dice > 85) => {
                let tier = world.pick(&[100, 100, 300, 300, 1000, 10_000]);
                for _ in 0..world.pick(&[1, 1, 1, 2, 6]) {
                    let (digest, charge) =
                        (world.number() << 32, world.pick(&[9, 30, tier * 2 / 5]));
                    world.call(at, demand(tier * 2 / 5, tier, digest), charge);
                }
            }
            _ => {}
        }
        world.poll(at);
    }

    fn kill(&mut self, at: usize) {
        let world = &mut self.world;
        let (batches, stays) = (world.pick(&[0, 1, usize::MAX]), world.one_in(2));
        let device = &mut world.devices[at];
        device.write();
        device.sync(batches);
        let mut records = device.synced.clone();
        if at < OWNERS {
            self.snapshots.push(records.clone());
            match world.random.random_range(0..3) {
                0 => {
                    records =
                        self.snapshots[world.random.random_range(0..self.snapshots.len())].clone()
                }
                1 => records.clear(),
                _ => {}
            }
        }
        let is_restored = records.is_empty();
        world.start(at, records, None, (is_restored, stays));
        if at < OWNERS {
            world.fund(at);
        }
        world.poll(at);
    }

    fn next_epoch(&mut self) {
        self.world.count_notes();
        self.world.store.next_epoch();
        for at in 0..self.world.devices.len() {
            if !self.world.one_in(4) {
                self.world.refresh(at);
                self.world.poll(at);
            }
        }
        if self.world.store.scene.epoch >= self.visited + LIFETIME / 2 {
            self.visited = self.world.store.scene.epoch;
            self.alone(|world, at| world.reach(at, Goal::Upkeep));
        }
    }

    /// Runs a restored device of the owner's with no faults, while all others are suspended.
    fn alone(&mut self, work: impl FnOnce(&mut World, usize) -> bool) {
        let world = &mut self.world;
        let speeds =
            Vec::from_iter(world.devices.iter_mut().map(|it| std::mem::take(&mut it.speed)));
        let (luck, at) = (std::mem::take(&mut world.luck), world.devices.len());
        world.store.down = None;
        world.store.running.extend(self.lasting.iter_mut().flat_map(std::mem::take));
        world.end_calls();
        world.start(at, Records::new(), None, (true, false));
        world.fund(at);
        if !work(world, at) {
            world.store.blame("a device that was left alone did not finish");
        }
        world.remove(at);
        world.devices.pop();
        world.devices.iter_mut().zip(speeds).for_each(|(device, speed)| device.speed = speed);
        world.luck = luck;
    }

    fn end(&mut self) {
        let altered = self.altered.clone();
        self.alone(|world, at| {
            if !world.reach(at, Goal::Gather) {
                return false;
            }
            let open = world.devices[at].purses.allowances();
            let take_back =
                |it: &AllowanceStatus| Goal::Allowances(AllowanceOrder::TakeBack(it.number));
            if !open.iter().map(take_back).chain([Goal::Gather]).all(|goal| world.reach(at, goal)) {
                return false;
            }
            world.count_notes();
            world.excuse_rests(&altered);
            // Money that cannot pay for its own page stays where it is.
            let (lost, balance) =
                (world.lost_to(at, DUST), world.devices[at].purses.totals().balance);
            if lost > 0 && lost + balance > 1200 {
                world.store.blame(format!("money was lost or frozen: {lost}"));
            }
            true
        });
    }
}

impl World {
    /// Strikes out what allowances may fail to give back: all of an `altered` one's money, and an honest one's if all
    /// of it together cannot pay for a page.
    fn excuse_rests(&mut self, altered: &BTreeSet<u64>) {
        let (accounts, store) = (&self.accounts, &mut self.store);
        let is_altered = |key: u64| altered.contains(&key) || altered.contains(&!key);
        let mut rests = BTreeMap::<Account, u64>::new();
        let notes = store.unspent.iter().map(|(ticket, it)| (*ticket, it.0));
        let money = notes.chain(store.sent.iter().map(|it| (it.2, it.1)));
        for (ticket, amount) in money.filter(|it| it.1 > DUST) {
            *rests.entry(accounts.of(ticket)).or_default() += amount;
        }
        let is_due = |ticket: TicketId, amount: u64| match accounts.of(ticket) {
            Some(key) => !is_altered(key) && rests.get(&Some(key)) > Some(&PAGE),
            // A hostile holder can hide a lane until it has no gate.
            None => (accounts.brought.get(&note::lane_of(ticket)))
                .is_none_or(|(most, from)| amount > *most || !from.is_some_and(is_altered)),
        };
        store.unspent.retain(|ticket, it| is_due(*ticket, it.0));
        store.sent.retain(|it| is_due(it.2, it.1));
    }
}
