//! One proxy with thousands of calls open, each of which reserves ten cents.

use rand::RngExt;

use super::scenarios::{CENT, DOLLAR, funded};
use super::storm::demand;
use super::world::{Flight, World};
use crate::purses::*;

struct Proxy {
    world: World,
    open: Vec<Flight>,
    /// The round trips that calls have waited for lanes, in all.
    waited: usize,
}

impl Proxy {
    fn new(dollars: u64, has_homes: bool) -> Self {
        let mut world = funded(dollars * DOLLAR, true);
        has_homes.then(|| world.store.found_a_home());
        world.refresh(0);
        world.poll(0);
        world.finish();
        world.calls_are_short = false;
        Self { world, open: Vec::new(), waited: 0 }
    }

    /// One round trip, in which so many `calls` come. Each will be charged a cent.
    fn round(&mut self, calls: usize) {
        for _ in 0..calls {
            let digest = self.world.number();
            self.world.call(0, demand(6 * CENT, 10 * CENT, digest), CENT);
            self.world.poll(0);
        }
        self.world.round();
        self.open.extend(self.world.park());
        self.waited += self.world.devices[0].purses.waiting();
    }

    /// How many of `calls` begin, if up to `pace` come in each round trip, and none ends.
    fn opens(&mut self, calls: usize, pace: usize) -> usize {
        let mut stalled = 0;
        while self.open.len() < calls && stalled < 24 {
            let (before, device) = (self.open.len(), &self.world.devices[0]);
            let room = crate::limits::QUEUE - device.purses.waiting();
            let most = room.min(calls - device.calls.len());
            let coming = self.world.random.random_range(0..=pace).min(most);
            self.round(coming);
            stalled = if self.open.len() > before { 0 } else { stalled + 1 };
            // Calls lose their patience.
            self.world.pass(if stalled > 10 { 2000 } else { 0 });
        }
        assert_eq!((&self.world.store.fault, &self.world.devices[0].unpaid[..]), (&None, &[][..]));
        self.open.len()
    }

    fn end_one(&mut self) {
        let call = self.open.swap_remove(self.world.random.random_range(0..self.open.len()));
        self.world.end_call(call.ticket.unwrap());
        self.world.resume([call]);
    }

    /// The built-in calls that it takes to replace so many calls, as they end by chance.
    fn built_ins_for(&mut self, calls: usize) -> u64 {
        self.world.store.spends.clear();
        for _ in 0..calls / 20 {
            (0..20.min(self.open.len())).for_each(|_| self.end_one());
            self.round(20);
        }
        self.world.store.spends.values().sum::<u64>() - self.world.spends(Purpose::Call)
    }
}

#[test]
fn ten_thousand_calls_are_open_at_once_and_few_have_waited() {
    for (dollars, has_homes, pace) in [(9000, false, 8), (9000, true, 8), (3000, true, 200)] {
        let mut proxy = Proxy::new(dollars, has_homes);
        assert_eq!(proxy.opens(10_000, pace), 10_000);
        println!("{} round trips of waiting, {:?}", proxy.waited, proxy.world.store.spends);
        assert!(proxy.waited < 100 * pace);
    }
}

#[test]
fn ten_thousand_calls_begin_although_a_queue_waits_all_the_time() {
    for has_homes in [false, true] {
        let mut proxy = Proxy::new(3500, has_homes);
        for _ in 0..200 {
            let device = &proxy.world.devices[0];
            let room = crate::limits::QUEUE - device.purses.waiting();
            proxy.round(room.min(10_000 - device.calls.len()));
        }
        assert_eq!(proxy.open.len(), 10_000, "{has_homes}");
    }
}

#[test]
fn a_throng_of_calls_can_reserve_a_third_of_the_balance() {
    for (calls, dollars) in [(1300, 900), (2000, 600)] {
        for (has_homes, pace) in [(false, 1), (false, 8), (false, 200), (true, 8), (true, 200)] {
            let open = Proxy::new(dollars, has_homes).opens(calls, pace);
            assert_eq!(open, calls, "${dollars}, {has_homes}, {pace}");
        }
    }
}

#[test]
fn a_throng_of_calls_needs_few_built_in_ones() {
    for has_homes in [false, true] {
        let mut proxy = Proxy::new(2000, has_homes);
        proxy.opens(1500, 8);
        let built_ins = proxy.built_ins_for(15_000);
        println!("{built_ins}: {:?}, {} open", proxy.world.store.spends, proxy.open.len());
        assert!(built_ins < 3000 && proxy.open.len() > 1450);
    }
}

#[test]
fn calls_that_the_money_does_not_reach_wait_and_close_few_busy_purses() {
    let mut proxy = Proxy::new(1000, true);
    assert!((3300..6000).contains(&proxy.opens(6000, 200)));
    assert!(proxy.world.spends(Purpose::Return) <= 4, "{:?}", proxy.world.store.spends);
}

#[test]
fn a_throng_of_calls_holds_up_no_new_one_after_a_switch() {
    for (calls, ends_meanwhile) in [(600, false), (100, true), (300, true), (1500, true)] {
        let mut proxy = Proxy::new(3000, false);
        proxy.opens(calls, 8);
        proxy.world.switch_beside_calls();
        proxy.round(1);
        let wait = (0..60).position(|_| {
            ends_meanwhile.then(|| proxy.end_one());
            proxy.round(0);
            proxy.world.devices[0].purses.waiting() == 0
        });
        println!("{calls} calls: {wait:?} round trips");
        assert!(wait.is_some(), "{calls}");
    }
}

#[test]
fn a_full_purse_whose_calls_end_one_by_one_is_closed_in_the_end() {
    // The mistake leaves what an earlier build may have stored.
    for mistake in [None, Some(super::Mistake::MovesEachLaneAlone)] {
        let mut proxy = Proxy::new(3000, false);
        proxy.world.devices[0].purses.mistake = mistake;
        proxy.opens(400, 200);
        proxy.world.switch_beside_calls();
        proxy.world.poll(0);
        while !proxy.open.is_empty() {
            (0..8).for_each(|_| proxy.round(0));
            proxy.end_one();
        }
        let mut world = proxy.world;
        world.finish();
        assert!(world.reach(0, Goal::Upkeep) && !world.devices[0].purses.has_old_money());
        assert!(world.restore() + CENT > world.left());
    }
}
