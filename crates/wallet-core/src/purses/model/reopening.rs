//! Wallets whose store is reopened, and forgets the last records and pages of some of its shards (F22, F23).

use std::collections::BTreeSet;

use rayon::prelude::*;

use super::device::Records;
use super::scenarios::{CENT, DOLLAR, FEE, funded};
use super::seeds;
use super::storm::demand;
use super::world::World;
use crate::purses::*;

/// What can be left behind in lanes that are too small to move.
const DUST: u64 = 100 * FEE;

impl World {
    /// Has device `at` do something of chance, in a new process. The store may have made that impossible for now.
    fn use_device(&mut self, at: usize) {
        self.wake_only(at);
        match self.pick(&[0, 0, 1, 1, 1, 2, 3]) {
            0 => _ = self.reach(at, Goal::Gather),
            1 => {
                let (tier, digest) = (self.pick(&[CENT, DOLLAR, 15 * DOLLAR]), self.number());
                self.call(at, demand(tier, tier, digest), FEE);
                self.poll(at);
                self.run_until(|it| it.devices[at].calls.is_empty());
            }
            2 => {
                self.deposit(DOLLAR, 0);
                self.fund(at);
                self.reach(at, Goal::Upkeep);
            }
            _ => _ = self.reach(at, Goal::Check { is_thorough: false }),
        }
        self.run_until(|it| it.devices[at].purses.is_quiet());
    }

    fn wake_only(&mut self, at: usize) {
        self.devices.iter_mut().for_each(|it| it.speed = 0);
        self.restart(at);
        self.fund(at);
    }

    /// What the words find on a new device.
    pub fn found_by_the_words(&mut self) -> Option<u64> {
        let at = self.devices.len();
        self.devices.iter_mut().for_each(|it| it.speed = 0);
        self.start(at, Records::new(), None, (true, false));
        self.fund(at);
        self.reach(at, Goal::Gather).then(|| self.devices[at].purses.totals().balance)
    }
}

fn live(seed: u64) -> Result<(), String> {
    let mut world = World::new(seed, 365, FEE, None);
    world.deposit(20 * DOLLAR, 0);
    let devices = Vec::from_iter(0..1 + seed as usize % 3);
    devices.iter().for_each(|at| world.start(*at, Records::new(), None, (*at > 0, false)));
    let steps = |world: &mut World, among: &[usize]| {
        for _ in 0..world.pick(among) {
            let at = world.pick(&devices);
            world.use_device(at);
        }
    };
    steps(&mut world, &[0, 1, 3]);
    let records = BTreeSet::from_iter(world.store.records.keys().copied());
    let pages = BTreeSet::from_iter(world.store.pages.keys().copied());
    steps(&mut world, &[1, 2, 4]);

    let odds = world.pick(&[2, 4, 8]);
    for ticket in Vec::from_iter(world.store.records.keys().copied()) {
        if !records.contains(&ticket) && world.one_in(odds) {
            world.trace(|| format!("the store forgets {ticket:?}"));
            world.store.forget(ticket);
        }
    }
    for page in Vec::from_iter(world.store.pages.keys().copied()) {
        if !pages.contains(&page) && world.one_in(odds) {
            world.trace(|| format!("the store forgets {page:?}"));
            world.store.pages.remove(&page);
        }
    }
    world.store.has_gaps = true;

    let epochs = world.pick(&[0, 0, 3]);
    world.sleep(epochs);
    steps(&mut world, &[0, 0, 1, 3]);
    // One device may need what only another knows, or hear only from a closing that money is missing.
    let mut found = Err("a renewal failed");
    for _ in 0..if devices.len() == 1 { 1 } else { 3 } {
        let renewals = Vec::from_iter(devices.iter().map(|at| {
            world.wake_only(*at);
            world.reach(*at, Goal::Renew)
        }));
        if !renewals.contains(&false) {
            found = world.found_by_the_words().ok_or("the words gather nothing");
        }
    }
    let found = found?;
    match world.left().saturating_sub(found) {
        0..=DUST => world.store.fault.map_or(Ok(()), Err),
        lost => Err(format!("{lost} are lost")),
    }
}

/// A known issue: a purse that one device has closed stays listed, and no closing of it ends.
#[test]
#[should_panic(expected = "the words gather nothing")]
fn nor_is_a_purse_stuck_whose_closing_is_half_forgotten() {
    live(1238).unwrap();
}

#[test]
fn no_money_is_lost_whatever_a_reopened_store_has_forgotten() {
    let life = |seed| {
        let outcome = std::panic::catch_unwind(|| live(seed)).unwrap_or(Err("panicked".into()));
        outcome.err().map(|fault| format!("{seed}: {fault}"))
    };
    let faults: Vec<_> = seeds(600).into_par_iter().filter_map(life).collect();
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(40)]);
}

/// A real wallet always has a bound on its age, which for the words is the deployment's.
#[test]
fn a_renewal_leads_a_young_copy_past_a_forgotten_first_page() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    world.store.pages.remove(&PageId::FIRST);
    world.store.has_gaps = true;
    assert!(world.reach(0, Goal::Renew));
    world.start(1, Records::new(), None, (false, false));
    world.fund(1);
    assert!(world.reach(1, Goal::Count));
    assert_eq!(world.devices[1].purses.totals().balance, world.left(), "the copy is misled");
}

/// A known issue: the other device's pages take the forgotten ones' places, and list no payout.
#[test]
#[should_panic(expected = "a redeemed payout is not shown")]
fn a_payout_stays_withdrawn_although_its_draw_and_pages_are_forgotten() {
    let mut world = funded(20 * DOLLAR, false);
    assert!(world.reach(0, Goal::Renew));
    let (spends, pages) = (world.store.settled.len(), world.store.pages.clone());
    let order = world.withdraw(0, Some(DOLLAR), "a", None);
    world.poll(0);
    assert!(world.run_until(|it| it.devices[0].goals[&order].is_some()));
    let payout = *world.store.payouts.keys().next().unwrap();
    world.store.bill(payout, false);

    Vec::from(&world.store.settled[spends..]).into_iter().for_each(|it| world.store.forget(it));
    (world.store.pages, world.store.has_gaps) = (pages, true);
    world.start(1, Records::new(), None, (true, false));
    for _ in 0..3 {
        world.deposit(DOLLAR, 0);
        world.fund(1);
        assert!(world.reach(1, Goal::Renew));
    }
    assert!(world.reach(0, Goal::Renew) && world.reach(0, Goal::Count));
    let totals = world.devices[0].purses.totals();
    assert!(totals.balance >= world.left());
    assert_eq!(totals.withdrawn, DOLLAR, "a redeemed payout is not shown");
}
