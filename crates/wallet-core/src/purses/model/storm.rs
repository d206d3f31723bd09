//! One seed's storm: up to four devices, with kills, power cuts, old snapshots, lost replies, refusals, dead
//! shards, changing fees, pruning and switches. Some device completes its upkeep in each half lifetime.
//! At the end the secret alone must find all but dust, and pay for a call with nearly all of it.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Epoch, Money};
use rand::RngExt;

use super::Mistake;
use super::device::Records;
use super::store::SHARDS;
use super::world::World;
use crate::purses::lanes::{Lane, Place};
use crate::purses::note::money;
use crate::purses::*;

const LIFETIME: Epoch = 16;
const FEES: [u64; 3] = [4, 6, 8];
/// Three of the highest fee.
const DUST: u64 = 24;
const TIERS: [u64; 9] = [100, 100, 300, 300, 300, 1000, 3000, 30_000, 300_000];
const TENURES: [Tenure; 4] = [Tenure::Brief, Tenure::Brief, Tenure::Long, Tenure::Nesting];

struct Storm {
    world: World,
    snapshots: Vec<Records>,
    has_snapshots: bool,
    has_payouts: bool,
    visited: Epoch,
    switches: usize,
    /// The calls that were running at a switch, if those are to last for an epoch.
    lasting: Option<BTreeSet<TicketId>>,
}

pub fn demand(price: u64, tier: u64, digest: u64) -> Demand {
    Demand {
        price: money(price),
        tier: money(tier),
        digest: Element::from(digest),
        ..Demand::default()
    }
}

pub fn run(seed: u64, mistake: Option<Mistake>) -> Result<BTreeMap<String, u64>, String> {
    run_with(seed, mistake, None)
}

/// The same with switches that come sooner, and that calls outlast.
pub fn run_beside_calls(
    seed: u64,
    mistake: Option<Mistake>,
) -> Result<BTreeMap<String, u64>, String> {
    run_with(seed, mistake, Some(BTreeSet::new()))
}

fn run_with(
    seed: u64,
    mistake: Option<Mistake>,
    lasting: Option<BTreeSet<TicketId>>,
) -> Result<BTreeMap<String, u64>, String> {
    let mut world = World::new(seed, LIFETIME, FEES[0], mistake);
    world.luck = world.pick(&[0, 8, 20, 60]);
    world.calls_are_short = false;
    (0..world.pick(&[0, 1, 3])).for_each(|_| world.store.found_a_home());
    world.store.refunds = world.pick(&[None, None, Some(Purpose::Merge), Some(Purpose::Return)]);
    world.store.scene.homes.stays_near = world.one_in(2);
    if world.one_in(8) {
        world.store.scene.schedule =
            world.store.scene.schedule.clone().then(world.store.scene.epoch).unwrap();
        world.bridge(400_000);
    } else {
        let amount = world.pick(&[20_000, 400_000, 4_000_000, 25_000_000]);
        world.deposit(amount, 0);
    }
    for at in 0..world.pick(&[1, 2, 3, 4]) {
        let how = (world.one_in(3), world.one_in(2));
        world.start(at, Records::new(), None, how);
        world.fund(at);
        world.poll(at);
    }
    let (has_snapshots, pace) = (world.one_in(2), world.pick(&[2, 10, 25, 50]));
    let (visited, has_payouts) = (world.store.scene.epoch, world.one_in(2));
    let mut storm = Storm {
        world,
        snapshots: Vec::new(),
        has_snapshots,
        has_payouts,
        visited,
        switches: 0,
        lasting,
    };
    for _ in 0..4000 {
        storm.step(pace);
        storm.world.store.fault.clone().map_or(Ok(()), Err)?;
    }
    storm.end();
    let World { store, mut seen, .. } = storm.world;
    seen.extend(store.spends.iter().map(|(purpose, count)| (format!("{purpose:?}"), *count)));
    seen.insert("rooms".into(), store.rooms.len() as u64);
    store.fault.map_or(Ok(seen), Err)
}

impl Storm {
    fn step(&mut self, pace: u32) {
        let world = &mut self.world;
        let at = world.random.random_range(0..world.devices.len());
        match world.random.random_range(0..10_000) {
            dice if dice < pace => {
                world.store.running.extend(self.lasting.iter_mut().flat_map(std::mem::take));
                for _ in 0..world.pick(&[1, 1, 1, 1, 2, 6]) {
                    self.next_epoch();
                }
            }
            50..90 => self.kill(at),
            90..94 => {
                let (amount, age) =
                    (world.pick(&[3000, 50_000, 1_000_000]), world.pick(&[0, 0, 3]));
                // Before the first switch of a bridged world there were no notes.
                let first = world.deposits[0].bridged.as_ref().map_or(0, |it| it.gate.opened());
                world.deposit(amount, age.min(world.store.scene.epoch - first));
            }
            dice @ (94..98 | 9980..)
                if self.switches < 2
                    && (dice < 98 || self.lasting.is_some() && !world.store.running.is_empty()) =>
            {
                self.lasting.iter_mut().for_each(|it| it.append(&mut world.store.running));
                let scene = &mut world.store.scene;
                scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
                self.switches += 1;
                world.note("switches");
                self.next_epoch();
            }
            98..102 => {
                let fee = world.pick(&FEES);
                (world.store.scene.fee, world.store.scene.lane_fee) = (money(fee), money(fee / 4));
            }
            102..132 if world.luck > 0 => {
                world.store.down = Some(world.random.random_range(0..3 * SHARDS));
            }
            1400..1410 if !world.store.payouts.is_empty() => {
                let (tickets, voids) =
                    (Vec::from_iter(world.store.payouts.keys().copied()), world.one_in(2));
                let ticket = world.pick(&tickets);
                world.store.bill(ticket, voids);
            }
            1410..1440 if !world.store.scene.homes.open.is_empty() => {
                let home = world.pick(&world.store.scene.homes.open.clone());
                match world.random.random_range(0..6) {
                    0 => {
                        world.note("closed homes");
                        world.store.close_home(home);
                        world.store.found_a_home();
                    }
                    1 | 2 => _ = world.store.silent.insert(home),
                    _ => world.store.silent.clear(),
                }
            }
            132..190 => world.devices[at].speed = world.pick(&[0, 1, 4, 4, 4]),
            190..300 => {
                let time = world.pick(&[600, 600, 600, 600, 11_000, 11_000, 700_000, 4_000_000]);
                world.pass(time);
            }
            300..360 if !world.held_back.is_empty() => {
                let packet = world.random.random_range(0..world.held_back.len());
                let packet = world.held_back.swap_remove(packet);
                world.deliver(packet);
            }
            360..860 if !world.store.running.is_empty() => {
                // The lowest tickets are seldom picked, so some calls run for long.
                let running = Vec::from_iter(world.store.running.iter().copied());
                let ticket = world.pick(&running).max(world.pick(&running));
                world.end_call(ticket);
            }
            860..1400 if world.devices[at].speed > 0 => self.act(at),
            _ => {
                world.step();
                world.pass(2);
            }
        }
    }

    fn act(&mut self, at: usize) {
        let world = &mut self.world;
        let is_busy = world.devices[at].calls.len() > 12
            || world.devices[at].goals.values().any(Option::is_none);
        match world.random.random_range(0..100) {
            0..15 => world.refresh(at),
            15..20 => world.fund(at),
            20..24 => {
                let ids = world.devices[at].calls.keys().chain(world.devices[at].goals.keys());
                if let Some(id) = ids.copied().min() {
                    world.devices[at].goals.remove(&id);
                    world.hang_up(at, id);
                }
            }
            24..26 => {
                let room = world.pick(&[Money::MAX, Money::MAX, Money::MAX, money(2000)]);
                let scene = Scene { room, ..world.devices[at].purses.scene.clone() };
                world.devices[at].purses.observe(scene);
            }
            42..56 if !is_busy && self.has_payouts => {
                let amount = world.pick(&[Some(5000), Some(5000), Some(100_000), None]);
                let (payee, other) = (world.pick(&["a", "a", "b", "c"]), world.pick(&["a", "b"]));
                let instead_of = Some(other).filter(|it| *it != payee && world.one_in(3));
                world.withdraw(at, amount, payee, instead_of);
            }
            26..42 if !is_busy => {
                let check = Goal::Check { is_thorough: world.one_in(2) };
                let rare = world.pick(&[
                    Goal::Collect,
                    check,
                    check,
                    Goal::Cancel,
                    Goal::Renew,
                    Goal::Gather,
                ]);
                let goal = world.pick(&[Goal::Upkeep, Goal::Upkeep, rare]);
                world.devices[at].goals.clear();
                world.want(at, goal);
            }
            _ if world.devices[at].calls.len() <= 12 => {
                let tier = world.pick(&TIERS);
                for _ in 0..world.pick(&[1, 1, 1, 1, 1, 1, 2, 12]) {
                    let digest = if world.one_in(4) { tier } else { world.number() << 32 };
                    let demand = Demand {
                        is_signed: world.one_in(15),
                        tenure: world.pick(&TENURES),
                        ..demand(tier * 2 / 5, tier, digest)
                    };
                    let charge = world.pick(&[9, 9, 30, tier / 30 + 9, tier.min(3000) * 2 / 5]);
                    world.call(at, demand, charge);
                }
            }
            _ => {}
        }
        world.poll(at);
    }

    fn kill(&mut self, at: usize) {
        let world = &mut self.world;
        let (batches, stays) = (world.pick(&[0, 1, usize::MAX, usize::MAX]), world.one_in(2));
        let device = &mut world.devices[at];
        device.write();
        let (is_whole, history) = (batches >= device.unsynced.len(), device.history);
        device.sync(batches);
        let records = device.synced.clone();
        if is_whole {
            assert_eq!(
                Records::from_iter(device.purses.records()),
                records,
                "a change was not saved"
            );
        } else {
            world.forget_look_ups(history);
        }
        self.snapshots.push(records.clone());
        match world.random.random_range(0..10) {
            0..3 if self.has_snapshots => {
                let age = world.pick(&[1, 3, 99]).min(self.snapshots.len());
                let snapshot = self.snapshots.len() - world.random.random_range(1..=age);
                world.note("snapshots");
                world.start(at, self.snapshots[snapshot].clone(), None, (false, stays));
            }
            3 => {
                world.note("restores");
                world.start(at, Records::new(), None, (true, stays));
            }
            4 => {
                world.note("new slots");
                world.start(
                    at,
                    Purses::seed(records.clone()).unwrap().into_iter().collect(),
                    None,
                    (false, stays),
                );
                if world.one_in(2) {
                    world.devices[at].purses.adopt(records).unwrap();
                }
            }
            _ => {
                world.note("kills");
                world.start(at, records, Some(history), (false, stays));
            }
        }
        if world.one_in(2) {
            world.fund(at);
        }
        world.poll(at);
    }

    fn next_epoch(&mut self) {
        self.world.store.next_epoch();
        for at in 0..self.world.devices.len() {
            if !self.world.one_in(4) {
                self.world.refresh(at);
                self.world.poll(at);
            }
        }
        if self.world.store.scene.epoch >= self.visited + LIFETIME / 2 {
            self.visited = self.world.store.scene.epoch;
            let snapshot = self.snapshots.last().filter(|_| self.world.one_in(2)).cloned();
            self.alone(snapshot, |world, at| world.reach(at, Goal::Upkeep));
        }
    }

    /// Runs a further device with no faults, while all others are suspended.
    fn alone(&mut self, records: Option<Records>, work: impl FnOnce(&mut World, usize) -> bool) {
        let world = &mut self.world;
        let speeds =
            Vec::from_iter(world.devices.iter_mut().map(|it| std::mem::take(&mut it.speed)));
        let (luck, at) = (std::mem::take(&mut world.luck), world.devices.len());
        world.store.down = None;
        world.store.silent.clone().into_iter().for_each(|home| world.store.close_home(home));
        world.store.running.extend(self.lasting.iter_mut().flat_map(std::mem::take));
        world.end_calls();
        let is_restored = records.is_none();
        world.start(at, records.unwrap_or_default(), None, (is_restored, false));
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
        // Once the faults end, each device in turn must answer all who wait, and then stop paying fees.
        let world = &mut self.world;
        (world.luck, world.store.down) = (0, None);
        world.store.silent.clear();
        world.store.running.extend(self.lasting.take().into_iter().flatten());
        world.devices.iter_mut().for_each(|it| it.speed = 0);
        let finishes = world.one_in(2);
        for at in (0..world.devices.len()).filter(|_| finishes) {
            world.devices[at].speed = 4;
            world.refresh(at);
            world.poll(at);
            let is_done = |it: &World| {
                let device = &it.devices[at];
                device.calls.is_empty()
                    && device.goals.values().all(Option::is_some)
                    && device.purses.is_quiet()
            };
            if !world.run_until(is_done) {
                world.store.blame("a device did not finish once the faults had ended");
            }
            world.end_calls();
            if world.one_in(4) && world.reach(at, Goal::Cancel) {
                let purses = &world.devices[at].purses;
                let is_own = |it: &Lane| {
                    matches!(it.place, Place::Common | Place::Held(_)) && purses.can_turn(it)
                };
                if purses.lanes.iter().any(|it| is_own(it) && it.open_attempts().next().is_some()) {
                    world.store.blame("a cancel left a spend pending");
                }
            }
            world.devices[at].speed = 0;
        }
        // Whatever a copy's age, its first check must not show less than there is.
        let (snapshots, mut shown) = (self.snapshots.len(), u64::MAX);
        let snapshot = self.snapshots.get(self.world.random.random_range(0..=snapshots)).cloned();
        self.alone(snapshot, |world, at| {
            let is_whole = world.reach(at, Goal::Check { is_thorough: true });
            let totals = world.devices[at].purses.totals();
            world.trace(|| format!("shown {totals:?}"));
            shown = totals.balance + totals.pending;
            is_whole
        });
        self.alone(None, |world, at| {
            if !world.reach(at, Goal::Check { is_thorough: true }) || !world.reach(at, Goal::Count)
            {
                return false;
            }
            let counted = world.devices[at].purses.totals();
            shown = shown.min(counted.balance + counted.pending);
            if !world.reach(at, Goal::Gather) {
                return false;
            }
            // Money that cannot pay for its own page stays where it is.
            let balance = world.devices[at].purses.totals().balance;
            let lost = world.lost_to(at, DUST);
            if lost > 0 && lost + balance > 1200 {
                world.store.blame(format!("money was lost or frozen: {lost}"));
            }
            let held: u64 = world
                .store
                .unspent
                .values()
                .map(|it| it.0)
                .chain(world.store.sent.iter().map(|it| it.1))
                .sum();
            assert_eq!(
                held + world.store.charged + world.store.paid_out(),
                world.store.leaves.values().sum::<u64>()
            );
            if balance > shown + DUST * 8 {
                world.store.blame(format!("a check showed {shown} of {balance}"));
            }
            if world.devices[at].purses.missing() > 0 {
                world.note("missing in vain");
            }
            if balance > held {
                world.store.blame("the balance is too high");
            }
            let (price, paid) = (balance.saturating_sub(2000), world.store.paid.len());
            if price > DUST {
                world.call(at, demand(price, 2 * price, 1), 9);
                world.poll(at);
                return world.run_until(|it| it.devices[at].calls.is_empty())
                    && world.store.paid.len() > paid;
            }
            true
        });
    }
}
