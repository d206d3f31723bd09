//! Crossing in parts (F24).

use quietmeter_credit::TicketId;

use super::scenarios::{CENT, DOLLAR, FEE};
use super::storm::{demand, run_beside_calls};
use super::world::World;
use super::{Mistake, number, weather};
use crate::purses::encoding::decode;
use crate::purses::pages::Text;
use crate::purses::*;

/// A proxy with these deposits, whose calls of these tiers have been running since before a switch.
fn beside_calls(deposits: &[u64], tiers: &[u64]) -> World {
    let mut world = World::new(1, 365, FEE, None);
    deposits.iter().for_each(|it| world.deposit(*it, 0));
    world.start(0, Default::default(), None, (false, true));
    world.fund(0);
    world.pay(0, CENT);
    world.begin_calls(0, tiers);
    world.switch_beside_calls();
    world
}

impl World {
    pub fn begin_calls(&mut self, at: usize, tiers: &[u64]) {
        let before = self.store.running.len();
        self.calls_are_short = false;
        self.waits(at, tiers);
        while self.round() {}
        assert_eq!(self.store.running.len(), before + tiers.len());
        self.calls_are_short = true;
    }

    /// The model's epochs end all calls, and a real switch does not.
    pub fn switch_beside_calls(&mut self) {
        let running = std::mem::take(&mut self.store.running);
        self.change_keys();
        self.store.running = running;
    }

    /// A minute in which no call ends.
    pub fn go_on_beside_calls(&mut self) {
        for _ in 0..600 {
            (0..self.devices.len()).for_each(|at| self.poll(at));
            self.round();
            self.pass(100);
        }
        assert_eq!(self.store.fault, None);
    }

    pub fn pays_beside_calls(&mut self, at: usize, tier: u64) -> bool {
        let (paid, digest) = (self.store.paid.len(), self.number());
        self.call(at, demand(tier, tier, digest), FEE);
        self.go_on_beside_calls();
        self.store.paid.len() > paid
    }

    fn rooms(&self) -> Vec<TicketId> {
        self.devices[0].purses.common.listing.rooms.keys().copied().collect()
    }

    fn newest_common_page(&self) -> &[u8] {
        let pages = self.store.pages.iter();
        &pages.rev().find(|it| matches!(it.0, PageId::Common { .. })).unwrap().1.1
    }

    #[track_caller]
    fn loses_nothing(mut self) {
        self.finish();
        assert!(self.restore() + 50 * FEE > self.left());
    }
}

#[test]
fn no_storm_loses_money_that_crosses_in_parts() {
    assert!(weather(run_beside_calls)["rooms"] > 20 || number("QUIETMETER_SEED").is_some());
}

#[test]
fn those_storms_catch_a_room_that_is_forgotten() {
    assert!((0..300).any(|seed| run_beside_calls(seed, Some(Mistake::ForgetsTheRoom)).is_err()));
}

#[test]
fn a_running_call_holds_up_no_other_and_its_refund_follows() {
    for deposits in [&[20 * DOLLAR][..], &[3 * DOLLAR, 5 * DOLLAR, 12 * DOLLAR], &[DOLLAR / 2; 40]]
    {
        let mut world = beside_calls(deposits, &[2 * DOLLAR]);
        assert!(world.pays_beside_calls(0, 12 * DOLLAR));
        assert_eq!((world.store.running.len(), world.rooms().len()), (1, 1));
        world.end_calls();
        assert!(world.can_pay(0, 19 * DOLLAR + 90 * CENT));
        world.loses_nothing();
    }
}

#[test]
fn calls_that_end_one_by_one_share_one_room() {
    let mut world = beside_calls(&[DOLLAR, 2 * DOLLAR, 17 * DOLLAR], &[DOLLAR; 6]);
    while let Some(call) = world.store.running.first().copied() {
        let goal = world.want(0, Goal::Gather);
        world.go_on_beside_calls();
        world.hang_up(0, goal);
        assert!(world.rooms().len() <= 1);
        world.end_call(call);
    }
    assert!(world.spends(Purpose::Cross) >= 6);
    world.loses_nothing();
}

#[test]
fn a_call_can_outlast_two_switches() {
    let mut world = beside_calls(&[20 * DOLLAR], &[2 * DOLLAR]);
    assert!(world.pays_beside_calls(0, DOLLAR));
    world.switch_beside_calls();
    assert!(world.pays_beside_calls(0, 12 * DOLLAR));
    assert_eq!(world.rooms().len(), 2);
    world.loses_nothing();
}

#[test]
fn the_secret_alone_finds_the_room_wherever_the_crossing_is_cut_off() {
    for steps in 0..300 {
        let mut world = beside_calls(&[20 * DOLLAR], &[2 * DOLLAR]);
        world.poll(0);
        (0..steps).for_each(|_| world.step());
        if steps % 2 == 0 {
            world.restart(0);
            assert!(world.pays_beside_calls(0, 12 * DOLLAR), "{steps}");
        }
        world.end_calls();
        assert!(world.restore() + 50 * FEE > world.left(), "{steps}");
    }
}

#[test]
fn gateways_that_know_no_room_only_make_calls_wait() {
    let mut world = beside_calls(&[20 * DOLLAR], &[2 * DOLLAR]);
    world.store.knows_no_room = true;
    assert!(!world.pays_beside_calls(0, DOLLAR));
    let paid = world.store.paid.len();
    world.finish();
    assert_eq!((world.store.paid.len(), &world.devices[0].unpaid[..]), (paid + 2, &[][..]));
    world.loses_nothing();
}

#[test]
fn earlier_releases_can_read_pages_and_records_unless_there_is_room() {
    let is_readable = |world: &World| {
        let records = world.devices[0].purses.records();
        [decode::<Text>(world.newest_common_page()).is_ok(), records.iter().all(|it| it.1[0] == 1)]
    };
    let mut world = beside_calls(&[20 * DOLLAR], &[]);
    assert!(world.can_pay(0, DOLLAR));
    assert_eq!(is_readable(&world), [true; 2]);

    world.begin_calls(0, &[2 * DOLLAR]);
    world.switch_beside_calls();
    world.poll(0);
    // They are stopped before anything is sent that they would misread.
    let crossings = world.spends(Purpose::Cross);
    while world.spends(Purpose::Cross) == crossings {
        world.step();
    }
    assert_eq!(is_readable(&world), [false; 2]);

    world.finish();
    world.sleep(50);
    assert!(world.reach(0, Goal::Renew));
    assert_eq!(is_readable(&world), [true; 2]);
}

#[test]
fn the_owners_running_call_holds_up_neither_its_holders_nor_a_new_allowance() {
    let mut world = super::scenarios::funded(20 * DOLLAR, true);
    world.allow(5 * DOLLAR, None).unwrap();
    let key = world.devices[0].purses.allowances()[0].key;
    world.start_holder(1, key, false);
    world.begin_calls(0, &[2 * DOLLAR]);
    world.switch_beside_calls();
    world.go_on_beside_calls();
    assert!(world.pays_beside_calls(1, 4 * DOLLAR));
    let order = world.order_of(DOLLAR, None);
    let goal = world.want(0, order);
    world.go_on_beside_calls();
    assert_eq!(world.devices[0].goals[&goal], Some(true));
    assert_eq!((world.devices[0].purses.allowances().len(), world.store.running.len()), (2, 1));
}

#[test]
fn a_holders_running_call_holds_up_none_of_its_others_and_its_refund_follows() {
    for switches in [1, 2] {
        let mut world = super::scenarios::funded(20 * DOLLAR, true);
        world.allow(10 * DOLLAR, None).unwrap();
        let key = world.devices[0].purses.allowances()[0].key;
        world.start_holder(1, key, true);
        world.begin_calls(1, &[2 * DOLLAR]);
        for _ in 0..switches {
            world.switch_beside_calls();
            world.go_on_beside_calls();
            world.restart(0);
            assert!(
                world.pays_beside_calls(1, 4 * DOLLAR) && world.pays_beside_calls(0, 9 * DOLLAR)
            );
        }
        assert_eq!(world.store.running.len(), 1);
        world.end_calls();
        (0..10).for_each(|_| world.go_on_beside_calls());
        assert!(!world.devices[0].purses.has_old_money());
        assert!((10 * DOLLAR - CENT..10 * DOLLAR).contains(&world.spendable_by(Some(key))));
        assert!(world.can_pay(1, 9 * DOLLAR + 90 * CENT));
    }
}

#[test]
fn a_holder_can_count_a_rest_whose_money_the_owner_has_just_collected() {
    let mut world = super::scenarios::funded(20 * DOLLAR, true);
    world.allow(10 * DOLLAR, None).unwrap();
    let key = world.devices[0].purses.allowances()[0].key;
    world.start_holder(1, key, true);
    world.begin_calls(1, &[2 * DOLLAR]);
    world.switch_beside_calls();
    world.go_on_beside_calls();
    world.start_holder(2, key, false);
    world.want(2, Goal::Check { is_thorough: false });
    world.go_on_beside_calls();
    // It has read the newest page, and its look-ups are slow.
    let count = world.want(2, Goal::CountRests);
    world.poll(2);
    while !world.devices[2].purses.jobs.chores().any(|it| matches!(it, jobs::Task::Count(..))) {
        assert!(world.round());
    }
    world.devices[2].speed = 0;
    world.end_calls();
    for _ in 0..3000 {
        world.round();
        world.pass(100);
    }
    assert!(!world.devices[0].purses.has_old_money());
    world.devices[2].speed = 4;
    assert!(world.run_until(|it| it.devices[2].goals[&count].is_some()));
    assert_eq!(world.devices[2].goals[&count], Some(true));
}
