//! What upkeep costs and keeps alive, for wallets with very many deposits, with almost nothing, or after a price rise.

use super::Mistake;
use super::scenarios::{CENT, DOLLAR, FEE, funded};
use super::store::EVERY_SHARD;
use super::world::World;
use crate::purses::*;

impl World {
    /// Renews all the money of device 0, and gives the base fees that this cost.
    #[track_caller]
    fn renewal(&mut self) -> u64 {
        let (before, goal) = (self.store.charged, self.want(0, Goal::Renew));
        self.poll(0);
        assert!((0..5).any(|_| self.run_until(|it| it.devices[0].goals[&goal].is_some())));
        assert_eq!((self.devices[0].goals[&goal], &self.store.fault), (Some(true), &None));
        (self.store.charged - before) / FEE
    }

    #[track_caller]
    fn assert_all_is_renewed(&self) {
        let (totals, scene) = (self.devices[0].purses.totals(), &self.store.scene);
        assert_eq!(self.devices[0].purses.unrenewed(), None);
        assert_eq!(totals.last_epoch, Some(scene.epoch + scene.lifetime));
        assert!(self.left() - totals.balance < 10 * FEE, "{totals:?} of {}", self.left());
    }
}

fn saver(deposits: u64) -> World {
    let mut world = funded(CENT, false);
    (1..deposits).for_each(|_| world.deposit(CENT, 0));
    world.fund(0);
    world
}

#[test]
fn renewals_and_crossings_cost_a_few_fees_for_each_deposit() {
    for deposits in [200, 2100] {
        let mut world = saver(deposits);
        let fees = world.renewal();
        println!("{deposits} deposits entered for {fees} fees");
        assert!(fees < 25 * deposits);
        world.deposit(2 * DOLLAR, 0);
        world.fund(0);
        world.sleep(1);
        assert!(world.renewal() < 2500);
        world.assert_all_is_renewed();
        for _ in 0..4 {
            world.change_keys();
            let fees = world.renewal();
            println!("they crossed for {fees}");
            assert!(fees < 20 * deposits);
            world.assert_all_is_renewed();
        }
        assert!(world.left() - world.restore() < 10 * FEE);
    }
}

#[test]
fn old_deposits_keep_their_gates_for_as_long_as_the_money_needs_them() {
    let mut world = saver(1200);
    for _ in 0..4 {
        world.renewal();
        world.sleep(150);
    }
    world.change_keys();
    world.renewal();
    world.assert_all_is_renewed();
}

#[test]
fn pages_have_room_for_another_devices_codes_and_any_further_deposit_is_renewed_too() {
    let mut world = funded(20 * DOLLAR, false);
    // Real deposits' lanes have numbers of 48 bits.
    world.numbers = 1 << 47;
    let deposits = Totals::MOST_DEPOSITS + crate::limits::CODE_GAP as usize;
    (1..deposits).for_each(|_| world.deposit(20 * DOLLAR, 0));
    world.fund(0);
    world.renewal();
    world.change_keys();
    world.renewal();
    world.assert_all_is_renewed();
    (0..400).for_each(|_| world.deposit(DOLLAR, 0));
    world.fund(0);
    world.renewal();
    world.sleep(50);
    // Under four of the largest pages.
    assert!(world.renewal() < 4000);
    world.assert_all_is_renewed();
}

#[test]
fn a_renewal_of_almost_nothing_succeeds_only_if_the_words_would_find_it() {
    for fees in 4..120 {
        let mut world = funded(fees * FEE, false);
        for _ in 0..12 {
            world.renewal();
            if world.devices[0].purses.unrenewed().is_some() {
                break;
            }
            world.sleep(180);
            world.start(1, Default::default(), None, (true, false));
            assert!(world.reach(1, Goal::Count));
            assert!(world.left() - world.devices[1].purses.totals().balance < 4 * FEE, "{fees}");
        }
    }
}

#[test]
fn upkeep_needs_no_consent_and_puts_dear_pages_off() {
    for fee in [3 * FEE, CENT * 99 / 100] {
        for (goal, sleep) in
            [10, 130, 180].into_iter().flat_map(|it| [(Goal::Renew, it), (Goal::Upkeep, it)])
        {
            // A purse of its own, a lost device's, and a lost holder's.
            let mut world = funded(500 * DOLLAR, goal == Goal::Upkeep);
            world.pay(0, CENT);
            assert_eq!(world.allow(100 * DOLLAR, None), Ok(1));
            world.start(1, Default::default(), None, (true, false));
            world.start_holder(2, world.devices[0].purses.allowances()[0].key, false);
            [1, 2].into_iter().for_each(|at| _ = world.pay(at, CENT));
            world.devices.truncate(1);
            (world.store.scene.fee, world.store.scene.lane_fee) =
                (note::money(fee), note::money(fee / 4));
            world.devices[0].purses.refuse_the_fee(true);
            let before = world.spends(Purpose::Page);
            for _ in 0..730 / sleep {
                world.sleep(sleep);
                assert!(world.reach(0, goal) && world.devices[0].purses.unrenewed().is_none());
            }
            let pages = world.spends(Purpose::Page) - before;
            println!("{fee} {goal:?} {sleep}: {pages} pages");
            assert!(pages < 45 || fee < CENT / 2 || goal == Goal::Renew, "{pages}");
            world.change_keys();
            assert!(world.reach(0, goal));
            let Totals { balance, allowed, lapsed, written_off, .. } =
                world.devices[0].purses.totals();
            assert!(
                allowed > 80 * DOLLAR
                    && lapsed + written_off == 0
                    && world.left() - balance - allowed < 10 * fee
            );
            world.start(0, Default::default(), None, (true, false));
            assert!(world.reach(0, Goal::Count));
            assert_eq!(world.devices[0].purses.totals().balance, balance);
        }
    }
}

#[test]
fn many_deposits_enter_of_which_none_could_pay_for_a_page_of_them_all() {
    for fees in [30, 100] {
        let mut world = funded(fees * FEE, false);
        (1..200).for_each(|_| world.deposit(fees * FEE, 0));
        world.fund(0);
        assert!(world.renewal() < 200 * 15);
        world.assert_all_is_renewed();
    }
}

#[test]
fn more_money_than_one_lane_holds_crosses_whole() {
    let crosses = |seed, mistake| {
        let mut world = World::new(seed, 365, FEE, mistake);
        for _ in 0..world.pick(&[2, 3, 3, 7]) {
            let dollars = world.pick(&[10_000, 150_000, 200_000, 281_000, 281_474]);
            world.deposit(dollars * DOLLAR, 0);
        }
        world.start(0, Default::default(), None, (false, false));
        world.fund(0);
        world.pay(0, CENT);
        (0..2).all(|_| {
            world.change_keys();
            world.renewal() < 2000 && world.devices[0].purses.unrenewed().is_none()
        }) && world.left() - world.restore() < 1000 * FEE
    };
    assert_eq!((0..200).find(|seed| !crosses(*seed, None)), None);
    assert!(!(0..200).all(|seed| crosses(seed, Some(Mistake::WastesAGate))));
}

/// Lists so many further deposits of 14 bytes, whose money is spent.
fn list_spent_deposits(world: &mut World, count: u64) {
    for number in 0..count {
        let deposit = quietmeter_credit::TicketId::first(40, (1 << 47) + number);
        world.devices[0].purses.common.listing.leaves.insert(deposit, note::money(DOLLAR));
        world.store.leaves.insert(deposit, DOLLAR);
        world.store.charged += DOLLAR;
    }
}

#[test]
fn all_deposits_are_renewed_however_many_devices_have_handed_out_codes() {
    for (listed, overflows) in [(2400, 0), (2914, 1), (9000, 3)] {
        let mut world = funded(20 * DOLLAR, false);
        world.renewal();
        list_spent_deposits(&mut world, listed);
        (0..60).for_each(|_| world.deposit(DOLLAR, 0));
        world.fund(0);
        world.renewal();
        world.assert_all_is_renewed();
        assert_eq!(world.devices[0].purses.common.listing.overflow_pages(), overflows);

        // The words lead to every deposit and every used gate, also once the first pages are gone.
        for _ in 0..3 {
            world.change_keys();
            world.renewal();
            let known = world.devices[0].purses.common.listing.clone();
            let at = world.devices.len();
            world.start(at, Default::default(), None, (true, false));
            assert!(world.reach(at, Goal::Check { is_thorough: false }));
            let found = &world.devices[at].purses;
            assert!(
                found.common.listing.leaves == known.leaves
                    && found.common.listing.gates == known.gates
            );
            assert_eq!(found.totals().balance, world.devices[0].purses.totals().balance);
            world.devices.pop();
            world.sleep(150);
        }
    }
}

#[test]
fn a_page_is_not_taken_in_without_its_overflow() {
    let mut world = funded(20 * DOLLAR, false);
    world.renewal();
    list_spent_deposits(&mut world, 3000);
    world.sleep(1);
    world.renewal();
    world.store.pages.retain(|id, _| !matches!(id, PageId::Overflow { .. }));
    world.start(1, Default::default(), None, (true, false));
    assert!(!world.reach(1, Goal::Check { is_thorough: false }));
    world.sleep(1);
    world.renewal();
    world.restart(1);
    assert!(world.reach(1, Goal::Check { is_thorough: false }));
}

#[test]
fn a_short_outage_puts_no_renewal_off_for_longer_than_an_epoch() {
    let mut world = World::new(1, 16, FEE, None);
    world.deposit(20 * DOLLAR, 0);
    world.start(0, Default::default(), None, (false, true));
    world.fund(0);
    world.pay(0, CENT);
    // Waiting calls try twice a second, so a few seconds bring every pause to its longest.
    let (now, purses) = (world.now, &mut world.devices[0].purses);
    for key in lanes::keys(purses.lanes.iter()) {
        (0..16).for_each(|_| purses.lanes.touch(key, |live| live.pause.fail(now)));
    }
    (0..16).for_each(|_| purses.common.live.pause.fail(now));
    for _ in 0..40 {
        world.store.next_epoch();
        world.pass(4000);
        world.refresh(0);
        world.poll(0);
        while world.round() {}
    }
    assert_eq!(world.devices[0].purses.totals().balance, world.left(), "credit has expired");
    assert_eq!(world.found_by_the_words(), Some(world.left()));
}

#[test]
fn a_failed_look_up_of_a_running_call_puts_the_next_off_no_longer_than_an_answer_would() {
    let [answered, failed] = [None, Some(EVERY_SHARD)].map(|down| {
        let mut world = funded(20 * DOLLAR, true);
        world.calls_are_short = false;
        world.waits(0, &[CENT]);
        while world.round() {}
        // The next process finds the call running, and asks again at pauses that double.
        world.restart(0);
        world.poll(0);
        let began = world.now;
        let run = |world: &mut World, until: u64| {
            while world.now < began + until {
                world.round();
            }
        };
        run(&mut world, 10_000);
        world.store.down = down;
        run(&mut world, 20_000);
        world.store.down = None;
        world.end_calls();
        assert!(world.devices[0].purses.reserved() > 0);
        assert!(world.run_until(|it| it.devices[0].purses.reserved() == 0));
        world.now - began
    });
    assert!(answered < 40_000 && failed < 40_000, "{answered} and {failed} ms");
}
