//! What the rules cost with no faults, in round trips and fees, and the cases that no storm reaches.

use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, Voucher};

use super::Mistake;
use super::device::Records;
use super::storm::demand;
use super::world::World;
use crate::money::Refusal;
use crate::purses::note::{MOST, money};
use crate::purses::*;

pub const FEE: u64 = 1000;
pub const CENT: u64 = 10_000_000;
pub const DOLLAR: u64 = 100 * CENT;

/// One device that knows of one deposit, and has done nothing yet.
pub fn funded(amount: u64, stays: bool) -> World {
    let mut world = World::new(1, 365, FEE, None);
    world.deposit(amount, 0);
    world.start(0, Records::new(), None, (false, stays));
    world.fund(0);
    world
}

impl World {
    /// Asks for calls of these tiers at once, and gives the round trips that each waited for its lane.
    pub fn waits(&mut self, at: usize, tiers: &[u64]) -> Vec<usize> {
        for tier in tiers {
            let digest = self.number();
            self.call(at, demand(*tier, *tier, digest), FEE);
        }
        self.poll(at);
        let mut waits = Vec::new();
        for round in 0..100 {
            waits.resize(tiers.len() - self.devices[at].purses.waiting(), round);
            if waits.len() == tiers.len() {
                assert_eq!(self.devices[at].unpaid, []);
                return waits;
            }
            self.round();
        }
        panic!("calls are still waiting");
    }

    pub fn finish(&mut self) {
        assert!(self.run_until(|it| {
            it.devices.iter().all(|it| it.calls.is_empty() && it.purses.is_quiet())
        }));
        assert_eq!(self.store.fault, None);
    }

    pub fn pay(&mut self, at: usize, tier: u64) -> usize {
        let wait = self.waits(at, &[tier])[0];
        self.finish();
        wait
    }

    pub fn sleep(&mut self, epochs: u32) {
        (0..epochs).for_each(|_| self.store.next_epoch());
        self.now += u64::from(epochs) * 86_400_000;
        (0..self.devices.len()).for_each(|at| self.refresh(at));
    }

    pub fn restart(&mut self, at: usize) {
        self.devices[at].sync_all();
        let device = &self.devices[at];
        self.start(at, device.synced.clone(), Some(device.history), (false, device.purses.stays));
    }

    pub fn spends(&self, purpose: Purpose) -> u64 {
        self.store.spends.get(&purpose).copied().unwrap_or(0)
    }

    pub fn left(&self) -> u64 {
        self.store.leaves.values().sum::<u64>() - self.store.charged - self.store.paid_out()
    }

    pub fn snapshot(&mut self, at: usize) -> Records {
        self.devices[at].sync_all();
        self.devices[at].synced.clone()
    }

    /// Upkeep every month, for over a lifetime.
    fn live_on(&mut self, at: usize) {
        for _ in 0..14 {
            self.sleep(30);
            assert!(self.reach(at, Goal::Upkeep));
        }
    }

    fn order(&mut self, amount: Option<u64>, payee: &str, instead_of: Option<&str>) -> Withdrawn {
        let id = self.withdraw(0, amount, payee, instead_of);
        self.poll(0);
        assert!(self.run_until(|it| it.devices[0].goals[&id].is_some()));
        assert_eq!(self.store.fault, None);
        self.devices[0].withdrawn.pop().unwrap()
    }

    fn voucher(&mut self, amount: Option<u64>, payee: &str, instead_of: Option<&str>) -> Voucher {
        match self.order(amount, payee, instead_of) {
            Withdrawn::Voucher(voucher) => voucher,
            other => panic!("{other:?}"),
        }
    }

    fn bill(&mut self, voids: bool) {
        Vec::from_iter(self.store.payouts.keys().copied())
            .into_iter()
            .for_each(|it| self.store.bill(it, voids));
    }

    /// What the secret alone finds, less what was lost.
    pub fn restore(&mut self) -> u64 {
        let at = self.devices.len();
        self.devices.iter_mut().for_each(|it| it.speed = 0);
        self.start(at, Records::new(), None, (true, false));
        self.fund(at);
        assert!(self.reach(at, Goal::Gather));
        assert_eq!((self.lost_to(at, 3 * FEE), &self.store.fault), (0, &None));
        self.devices[at].purses.totals().balance
    }
}

#[test]
fn the_first_call_waits_for_the_entry_and_the_draw_and_later_ones_for_nothing() {
    let mut world = funded(20 * DOLLAR, false);
    assert_eq!(world.pay(0, CENT), 2);
    for _ in 0..100 {
        world.sleep(1);
        world.restart(0);
        assert_eq!(world.pay(0, CENT), 0);
        assert!(world.reach(0, Goal::Upkeep));
    }
    world.sleep(2);
    assert_eq!(world.pay(0, CENT), 1);
    assert_eq!(world.devices[0].purses.totals().balance, world.left());
    assert_eq!((world.spends(Purpose::Draw), world.spends(Purpose::Merge)), (1, 0));
}

#[test]
fn a_burst_of_300_on_a_new_deposit_waits_for_three_spends_or_four() {
    for tier in [CENT / 10, CENT, 3 * CENT] {
        let mut world = funded(20 * DOLLAR, true);
        world.calls_are_short = false;
        let waits = world.waits(0, &[tier; 300]);
        assert!(waits[240] <= 3 && waits[299] <= 4, "{tier}: {waits:?}");
        world.finish();
        assert_eq!(world.waits(0, &[tier; 300]).iter().max(), Some(&0));
        world.finish();
        assert_eq!(world.restore(), world.left());
    }
}

#[test]
fn calls_with_very_uneven_reserves_wait_for_few_spends() {
    let mut world = funded(100 * DOLLAR, true);
    world.calls_are_short = false;
    let tiers = [
        CENT / 10,
        CENT / 10,
        CENT / 10,
        CENT,
        CENT,
        10 * CENT,
        CENT / 10,
        30 * CENT,
        CENT,
        3 * DOLLAR,
    ];
    let mut longest = Vec::<usize>::new();
    for calls in [1, 60, 7, 100, 30, 100] {
        let burst = Vec::from_iter(tiers.iter().cycle().skip(calls).take(calls).copied());
        longest.extend(world.waits(0, &burst).last());
        world.finish();
    }
    println!("{longest:?} {:?}", world.store.spends);
    assert!(longest.iter().all(|wait| *wait <= 4) && longest[5] == 0, "{longest:?}");
}

#[test]
fn a_call_that_reserves_most_of_the_balance_waits_once() {
    let mut world = funded(20 * DOLLAR, true);
    world.pay(0, CENT);
    let first = world.pay(0, 19 * DOLLAR);
    assert!(first <= 14, "{first}");
    assert_eq!(world.pay(0, 19 * DOLLAR), 0);
    assert!(world.pay(0, CENT) <= 2);
}

#[test]
fn the_last_of_the_money_is_reserved_in_a_round_amount_and_then_calls_are_short() {
    let mut world = funded(DOLLAR, false);
    world.pay(0, CENT);
    world.call(0, demand(812_345_678, 3 * DOLLAR, 1), 812_345_678);
    world.poll(0);
    world.finish();
    let reserves = world.store.records.values().map(|it| it.packet.draft.reserve.nanos());
    assert_eq!(reserves.max(), Some(90 * CENT));
    let fees = world.store.charged;
    world.call(0, demand(20 * CENT, 30 * CENT, 2), FEE);
    world.poll(0);
    world.finish();
    assert_eq!((&world.devices[0].unpaid[..], world.store.charged), (&[Unpaid::Short][..], fees));
}

#[test]
fn more_calls_than_the_money_goes_round_all_run_in_turn() {
    let mut world = funded(DOLLAR, true);
    world.calls_are_short = false;
    for digest in 0..500 {
        world.call(0, demand(CENT, 10 * CENT, digest), CENT / 10);
    }
    world.poll(0);
    world.finish();
    assert_eq!(world.store.paid.len(), 500);
    let built_in = world.store.spends.values().sum::<u64>() - 500;
    assert!(built_in < 150, "{:?}", world.store.spends);
}

#[test]
fn a_call_writes_small_records_however_many_lanes_there_are() {
    let mut world = funded(20 * DOLLAR, true);
    world.calls_are_short = false;
    world.waits(0, &[CENT / 10; 600]);
    world.finish();
    world.devices[0].sync_all();
    let before = world.devices[0].synced.clone();
    world.waits(0, &[CENT / 10]);
    world.round();
    let written =
        world.devices[0].synced.iter().filter(|(key, record)| before.get(key) != Some(record));
    let sizes = Vec::from_iter(written.map(|(_, record)| record.len()));
    assert!(
        before.len() > 600 && sizes.len() == 2 && sizes.iter().sum::<usize>() < 400,
        "{sizes:?}"
    );
}

#[test]
fn a_closing_looks_up_few_of_a_busy_devices_calls() {
    let mut world = funded(20 * DOLLAR, true);
    for _ in 0..1000 {
        world.waits(0, &[CENT; 5]);
        world.round();
    }
    world.finish();
    let (lanes, looks) = (world.devices[0].purses.totals().lanes, world.looks);
    assert_eq!(world.restore(), world.left());
    assert!(world.looks - looks < 50 * lanes.max(2), "{} for {lanes}", world.looks - looks);
    assert!(world.spends(Purpose::Page) <= 1 + 5000 / 256);
}

#[test]
fn a_gather_waits_for_no_signed_spend_and_collects_one_that_was_sent() {
    let mut world = funded(DOLLAR, false);
    world.call(0, Demand { is_signed: true, ..demand(CENT, CENT, 1) }, FEE);
    world.poll(0);
    world.finish();
    for is_sent in [false, true] {
        if is_sent {
            let spend = world.held_back.pop().unwrap();
            world.deliver(spend);
        }
        let began = world.now;
        assert!(world.reach(0, Goal::Gather) && world.now < began + 1000);
        assert_eq!(world.devices[0].purses.awaits_only_an_unsent_spend(), !is_sent);
    }
    assert_eq!(world.devices[0].purses.totals().balance, world.left());
}

#[test]
fn eight_devices_pay_at_once_and_close_none_of_each_others_purses() {
    let mut world = funded(20 * DOLLAR, true);
    (1..8).for_each(|at| world.start(at, Records::new(), None, (true, true)));
    (1..8).for_each(|at| world.fund(at));
    for round in 0..200 {
        for at in 0..8 {
            if world.devices[at].calls.is_empty() {
                world.call(at, demand(CENT, CENT, round * 8 + at as u64), FEE);
                world.poll(at);
            }
        }
        world.round();
    }
    world.finish();
    assert!(world.store.paid.len() > 8 * 170, "{}", world.store.paid.len());
    assert_eq!(world.spends(Purpose::Return), 0);
}

#[test]
fn a_renewal_gives_all_the_money_a_lifetime_and_a_longer_sleep_loses_it() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    for sleep in [10, 364, 365] {
        world.sleep(sleep);
        world.restart(0);
        assert!(world.reach(0, Goal::Renew));
        let totals = world.devices[0].purses.totals();
        assert_eq!(
            (totals.last_epoch, totals.balance),
            (Some(world.store.scene.epoch + 365), world.left())
        );
    }
    world.sleep(367);
    let left = world.left();
    for _ in 0..2 {
        let totals = world.devices[0].purses.totals();
        assert_eq!((totals.balance, totals.lapsed + totals.written_off), (0, left));
        assert!(world.reach(0, Goal::Check { is_thorough: false }));
    }
    world.deposit(DOLLAR, 0);
    world.fund(0);
    world.pay(0, CENT);
    assert!(world.reach(0, Goal::Upkeep));
    let totals = world.devices[0].purses.totals();
    assert_eq!((totals.balance, totals.lapsed + totals.written_off), (world.left() - left, left));
}

#[test]
fn a_fee_that_is_only_named_drops_no_lane() {
    let mut world = funded(DOLLAR, false);
    world.pay(0, CENT);
    let before = world.devices[0].purses.totals().balance;
    world.devices[0].purses.observe(Scene { fee: money(DOLLAR), ..world.store.scene.clone() });
    assert!(world.reach(0, Goal::Check { is_thorough: true }) && world.reach(0, Goal::Upkeep));
    world.refresh(0);
    assert_eq!(world.devices[0].purses.totals().balance, before);
}

#[test]
fn the_days_cap_delays_calls_for_open_reserves_and_refuses_them_for_charges() {
    let mut world = funded(DOLLAR, true);
    world.calls_are_short = false;
    world.devices[0].purses.observe(Scene { room: money(3 * CENT), ..world.store.scene.clone() });
    (0..8).for_each(|digest| _ = world.call(0, demand(CENT / 2, CENT, digest), CENT / 2));
    world.poll(0);
    while !world.devices[0].calls.is_empty() {
        let purses = &world.devices[0].purses;
        assert!(purses.reserved() <= purses.scene.room.nanos());
        world.round();
        world.end_calls();
    }
    assert_eq!(
        (world.store.paid.len(), &world.devices[0].unpaid[..]),
        (6, &[Unpaid::OverCap; 2][..])
    );
}

#[test]
fn old_money_of_more_than_a_lane_holds_enters_by_a_split() {
    let mut world = World::new(1, 365, FEE, None);
    world.store.scene.schedule =
        world.store.scene.schedule.clone().then(world.store.scene.epoch).unwrap();
    world.bridge(5 * MOST);
    world.start(0, Records::new(), None, (false, false));
    world.fund(0);
    world.pay(0, DOLLAR);
    assert_eq!(world.restore(), world.left());
}

#[test]
fn the_money_of_many_deposits_crosses_with_few_pages() {
    let mut world = funded(DOLLAR, false);
    (1..100).for_each(|cents| world.deposit(cents * CENT, 0));
    world.fund(0);
    world.pay(0, CENT);
    let (scene, pages) = (world.store.scene.clone(), world.spends(Purpose::Page));
    world.store.scene.schedule = scene.schedule.then(scene.epoch + 1).unwrap();
    world.sleep(1);
    world.pay(0, CENT);
    assert!(world.reach(0, Goal::Upkeep));
    assert!(world.spends(Purpose::Page) - pages < 30, "{:?}", world.store.spends);
    assert_eq!(world.restore(), world.left());
}

#[test]
fn a_page_that_does_not_decrypt_is_passed_over_and_one_of_a_later_release_is_not() {
    for (text, is_whole) in [(Vec::new(), true), (vec![2; 100], false)] {
        let mut world = funded(DOLLAR, false);
        world.pay(0, CENT);
        let (lineage, number) = world.devices[0].purses.common.last.unwrap();
        world.store.pages.insert(
            PageId::Common { lineage, number: number + 1 },
            (world.store.scene.epoch, text),
        );
        world.deposit(DOLLAR, 0);
        world.fund(0);
        assert_eq!(world.reach(0, Goal::Upkeep), is_whole);
        assert_eq!(world.devices[0].purses.leaves().count(), 1 + usize::from(is_whole));
        if is_whole {
            assert_eq!(world.restore(), world.left());
        }
    }
}

#[test]
fn a_process_takes_over_a_free_slots_purse_and_open_call() {
    let mut world = funded(DOLLAR, false);
    world.pay(0, CENT);
    world.calls_are_short = false;
    world.waits(0, &[CENT]);
    world.round();
    world.devices[0].sync_all();
    let records = world.devices[0].synced.clone();
    world.start(
        0,
        Purses::seed(records.clone()).unwrap().into_iter().collect(),
        None,
        (false, false),
    );
    assert!(world.devices[0].purses.totals().elsewhere > 0);
    world.devices[0].purses.adopt(records).unwrap();
    world.end_calls();
    assert!(world.reach(0, Goal::Collect));
    let totals = world.devices[0].purses.totals();
    assert_eq!(
        (totals.balance, totals.elsewhere, world.devices[0].decided.len()),
        (world.left(), 0, 1)
    );
    assert_eq!(world.pay(0, CENT), 0);
}

#[test]
fn each_page_has_a_name_and_a_key_of_its_own() {
    let purse = TicketId::first(7, 9);
    let ids = [
        PageId::FIRST,
        PageId::Common { lineage: 1, number: 1 },
        PageId::Signpost { period: 0 },
        PageId::Purse { purse, period: 0, count: 0 },
        PageId::Purse { purse, period: 0, count: 1 },
    ];
    let (keys, others) = (PageKeys::new(&[1; 32]), PageKeys::new(&[2; 32]));
    assert_eq!(
        BTreeSet::from_iter(ids.iter().flat_map(|id| [keys.name(id), others.name(id)])).len(),
        10
    );
    for length in [1, 484, 485, pages::TEXT_BYTES] {
        let paper = Paper { id: ids[0], floor: 3, text: vec![7; length] };
        let page = keys.filing(&paper).page;
        let scene = World::new(1, 365, 1, None).store.scene;
        assert_eq!(page.price(Money::from_nanos(1).unwrap()).nanos(), scene.page_cost(length));
        assert!(keys.open(&ids[0], &page).unwrap().starts_with(&paper.text));
        assert_eq!((keys.open(&ids[1], &page), others.open(&ids[0], &page)), (None, None));
    }
}

#[test]
fn a_closing_stops_when_a_page_is_denied_and_goes_on_at_the_owners_word() {
    let mut world = funded(DOLLAR, true);
    (0..2000).for_each(|_| _ = world.pay(0, CENT));
    world.store.pages.retain(|id, _| !matches!(id, PageId::Purse { .. }));
    world.start(0, Records::new(), None, (true, false));
    let looks = world.looks;
    world.call(0, demand(95 * CENT, 95 * CENT, 0), FEE);
    world.poll(0);
    world.finish();
    assert_eq!(world.devices[0].unpaid.pop(), Some(Unpaid::Withheld));
    assert!(world.looks - looks < 600, "{}", world.looks - looks);
    assert!(world.reach(0, Goal::Gather));
    world.pay(0, 95 * CENT);
}

/// Requires that a story ends well, and that it does not with the `mistake`.
fn catches(mistake: Mistake, story: fn(World)) {
    let run = |mistake| {
        let mut world = funded(DOLLAR, false);
        (world.mistake, world.devices[0].purses.mistake) = (mistake, mistake);
        story(world);
    };
    run(None);
    assert!(std::panic::catch_unwind(|| run(Some(mistake))).is_err(), "{mistake:?} does no harm");
}

#[test]
fn a_copy_from_over_a_lifetime_ago_drops_no_purse() {
    catches(Mistake::TrustsAnOldCopy, |mut world| {
        world.pay(0, CENT);
        let old = world.snapshot(0);
        world.live_on(0);
        world.start(0, old, None, (false, false));
        assert!(world.reach(0, Goal::Check { is_thorough: true }) && world.reach(0, Goal::Gather));
        assert_eq!(world.restore(), world.left());
    });
}

#[test]
fn a_copy_from_before_the_first_page_begins_no_second_series() {
    catches(Mistake::FilesWithoutAFloor, |mut world| {
        world.pay(0, CENT);
        world.live_on(0);
        world.deposit(DOLLAR, 0);
        world.start(0, Records::new(), None, (false, false));
        world.devices[0].purses.fund(world.deposits[1].clone());
        world.pay(0, CENT);
        assert_eq!(world.restore(), world.left());
    });
}

#[test]
fn a_copy_that_has_missed_a_page_files_none_that_would_link_calls() {
    catches(Mistake::AnyLanePaysForAPursePage, |mut world| {
        world.devices[0].purses.mistake = None;
        world.pay(0, CENT);
        world.now += 4_000_000;
        world.store.refuses_pages = true;
        world.pay(0, CENT);
        let old = world.snapshot(0);
        world.pay(0, CENT);
        world.store.refuses_pages = false;
        for _ in 0..400 {
            world.pay(0, CENT);
            assert!(world.reach(0, Goal::Upkeep));
        }
        world.start(0, old, None, (false, false));
        assert!(world.reach(0, Goal::Upkeep));
        let looks = world.looks;
        world.restore();
        assert!(world.looks - looks < 256);
    });
}

#[test]
fn a_reference_has_one_payout_whichever_copy_asks() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    let (old, payee) = (world.snapshot(0), |text: &str| text.parse().unwrap());
    let first = world.voucher(Some(5 * DOLLAR), "a", None);
    assert_eq!((first.amount(), world.spends(Purpose::Return)), (money(5 * DOLLAR), 0));
    for records in [world.snapshot(0), old, Records::new()] {
        world.start(0, records, None, (true, false));
        assert_eq!(world.voucher(None, "a", None), first);
        let other = Refusal::OtherAmount(payee("a"), first.amount());
        assert_eq!(world.order(Some(DOLLAR), "a", None), Withdrawn::Refused(other));
        assert_eq!(world.voucher(None, "b", Some("a")).id(), first.id());
        assert_eq!(
            world.order(None, "c", Some("d")),
            Withdrawn::Refused(Refusal::NoPayout(payee("d")))
        );
    }
    world.bill(false);
    assert_eq!(world.voucher(None, "a", None), first);
    world.start(0, Records::new(), None, (true, false));
    assert_eq!(world.order(None, "a", None), Withdrawn::Refused(Refusal::Closed(payee("a"))));
    let fees = world.store.charged;
    assert_eq!(
        world.order(Some(16 * DOLLAR), "e", None),
        Withdrawn::Refused(Refusal::Short(money(16 * DOLLAR)))
    );
    assert_eq!((world.store.payouts.len(), world.store.charged), (1, fees));
    assert_eq!(world.devices[0].purses.totals().withdrawn, 5 * DOLLAR);
}

#[test]
fn all_of_the_balance_leaves_under_a_cent_and_the_fees_for_another_reference() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    assert_eq!(world.voucher(None, "a", None).amount(), money(1999 * CENT));
    world.voucher(None, "b", Some("a"));
    assert_eq!(world.devices[0].purses.totals().balance, world.left());
}

#[test]
fn a_payout_that_nobody_redeems_comes_back_and_frees_its_reference() {
    type Ending = fn(&mut World);
    let endings: [(Ending, Goal); 4] = [
        (|world| world.bill(true), Goal::Check { is_thorough: true }),
        (|world| world.sleep(183), Goal::Upkeep),
        (|world| world.sleep(800), Goal::Upkeep),
        (
            |world| {
                let scene = &mut world.store.scene;
                scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
                world.sleep(1);
            },
            Goal::Upkeep,
        ),
    ];
    for (end, goal) in endings {
        let mut world = funded(20 * DOLLAR, false);
        let first = world.voucher(Some(19 * DOLLAR), "a", None);
        let looks = world.looks;
        assert!(world.reach(0, Goal::Upkeep) && world.looks == looks);
        end(&mut world);
        world.restart(0);
        assert!(world.reach(0, goal));
        let totals = world.devices[0].purses.totals();
        assert!(totals.withdrawn == 0 && totals.balance > 18 * DOLLAR, "{totals:?}");
        assert_ne!(world.voucher(Some(18 * DOLLAR), "a", None).id(), first.id());
    }
}

#[test]
fn a_program_that_only_calls_keeps_its_money_alive() {
    let mut world = funded(DOLLAR, false);
    for _ in 0..80 {
        world.pay(0, CENT);
        world.sleep(10);
    }
    assert_eq!(world.restore(), world.left());
}

#[test]
fn a_lane_that_is_alive_outlasts_its_purses_other_lanes_and_pages() {
    let mut world = funded(DOLLAR, false);
    world.pay(0, CENT);
    world.sleep(4);
    world.pay(0, CENT);
    world.sleep(364);
    assert!(world.reach(0, Goal::Renew));
    let totals = world.devices[0].purses.totals();
    assert!(
        totals.balance > CENT
            && totals.balance + totals.lapsed + totals.written_off == world.left(),
        "{totals:?}"
    );
}

#[test]
fn a_renewal_does_not_wait_for_another_devices_call() {
    let mut world = funded(DOLLAR, false);
    world.pay(0, CENT);
    world.sleep(1);
    world.calls_are_short = false;
    world.waits(0, &[CENT]);
    world.round();
    world.start(1, Records::new(), None, (true, false));
    let goal = world.want(1, Goal::Renew);
    world.poll(1);
    (0..60).for_each(|_| _ = world.round());
    assert_eq!((world.devices[1].goals[&goal], world.store.running.len()), (Some(true), 1));
    world.finish();
    assert_eq!(world.restore(), world.left());
}

/// Records and pages that hold every kind of thing, with money in each.
fn stored_forms() -> World {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    let scene = &mut world.store.scene;
    scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
    world.sleep(1);
    world.voucher(Some(DOLLAR), "a", None);
    world.pay(0, CENT);
    world.sleep(50);
    assert!(world.reach(0, Goal::Upkeep));
    world.calls_are_short = false;
    world.waits(0, &[CENT]);
    world.round();
    world.want(0, Goal::Gather);
    world.poll(0);
    (0..6).for_each(|_| _ = world.round());
    world
}

/// `QUIETMETER_FREEZE=1` prints a new line for the file. Never change or drop one that a release has had.
#[test]
fn records_and_pages_that_were_once_written_open_whole() {
    type Frozen = (Vec<(Key, Vec<u8>)>, Vec<(PageId, [u8; 32], Vec<u8>)>, [u64; 3]);
    let (mut world, keys) = (stored_forms(), PageKeys::new(&[1; 32]));
    let sums = |it: Totals| [it.balance, it.pending, it.withdrawn];
    if super::number("QUIETMETER_FREEZE").is_some() {
        let page = |(id, (_, text)): (&PageId, &(u32, Vec<u8>))| {
            let filing = keys.filing(&Paper { id: *id, floor: 0, text: text.clone() });
            (*id, filing.name.0, filing.page.as_bytes().to_vec())
        };
        let newest =
            |kind: fn(&PageId) -> bool| world.store.pages.iter().rfind(|it| kind(it.0)).map(page);
        let pages = [
            newest(|it| matches!(it, PageId::Signpost { .. })),
            newest(|it| matches!(it, PageId::Purse { .. })),
        ];
        let purses = &world.devices[0].purses;
        let frozen: Frozen =
            (purses.records(), pages.into_iter().flatten().collect(), sums(purses.totals()));
        println!("{}", hex::encode(postcard::to_stdvec(&frozen).unwrap()));
    }
    for line in include_str!("frozen.txt").lines() {
        let (records, pages, totals): Frozen =
            postcard::from_bytes(&hex::decode(line).unwrap()).unwrap();
        world.start(0, records.into_iter().collect(), None, (false, false));
        assert_eq!(sums(world.devices[0].purses.totals()), totals);
        assert!(
            world.devices[0].purses.voucher(&"a".parse().unwrap()).is_some() && pages.len() == 2
        );
        for (id, name, page) in pages {
            let text = keys.open(&id, &quietmeter_protocol::Page::new(page).unwrap()).unwrap();
            let (pages::Text::Purse(tips) | pages::Text::Common(pages::Sheet { tips, .. })) =
                encoding::decode(&text).unwrap();
            assert!(
                keys.name(&id).0 == name
                    && tips.iter().all(|it| it.value() > CENT)
                    && !tips.is_empty()
            );
        }
    }
}

#[test]
fn a_device_whose_head_is_an_epoch_old_loses_no_transfer() {
    catches(Mistake::FollowsPastItsHead, |mut world| {
        world.deposit(DOLLAR / 2, 0);
        world.fund(0);
        assert!(world.reach(0, Goal::Upkeep) && world.reach(0, Goal::Check { is_thorough: false }));
        let copy = world.snapshot(0);
        world.start(1, copy, None, (false, false));
        let mut lanes =
            Vec::from_iter(world.devices[0].purses.lanes.iter().map(|it| (it.value(), it.key)));
        lanes.sort();
        let (source, target) = (lanes[0].1, lanes[1].1);

        // One device makes a merge whose halves lie either side of an epoch's end.
        world.devices[0].purses.hold(target, source);
        world.poll(0);
        world.store.next_epoch();
        world.refresh(0);
        assert!(world.reach(0, Goal::Gather));
        // The other runs into the second half, and spends the target when it may.
        world.keeps_old_heads = true;
        world.devices[1].purses.common.live.caught_up = u64::MAX;
        for key in [source, target, target] {
            let purses = &mut world.devices[1].purses;
            if purses.lanes.get(key).is_some_and(|it| purses.can_turn(it)) {
                purses.built_in(key, Purpose::Renew, None);
            }
            world.want(1, Goal::Check { is_thorough: false });
            world.poll(1);
            (0..16).for_each(|_| _ = world.round());
        }
        world.keeps_old_heads = false;
        assert_eq!(world.restore(), world.left());
    });
}

#[test]
fn a_slot_learns_from_one_that_it_adopts_that_a_payout_has_come_back() {
    let mut world = funded(20 * DOLLAR, false);
    world.voucher(Some(DOLLAR), "a", None);
    world.bill(true);
    let records = Purses::seed(world.snapshot(0)).unwrap();
    world.start(1, records.into_iter().collect(), None, (false, false));
    assert!(world.reach(1, Goal::Check { is_thorough: true }));
    let [first, second] = [0, 1].map(|at| &world.devices[at].purses);
    assert_eq!([[first, second], [second, first]].map(|it| Totals::of(&it).withdrawn), [0, 0]);
    let records = world.snapshot(1);
    world.devices[0].purses.adopt(records).unwrap();
    let totals = world.devices[0].purses.totals();
    assert_eq!((totals.withdrawn, totals.balance), (0, world.left()));
}

#[test]
fn so_does_a_slot_that_has_not_read_that_payouts_page() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    let early = world.snapshot(0);
    world.voucher(Some(DOLLAR), "a", None);
    world.bill(true);
    assert!(world.reach(0, Goal::Check { is_thorough: true }));
    let records = world.snapshot(0);
    world.start(0, Purses::seed(early).unwrap().into_iter().collect(), None, (false, false));
    world.devices[0].purses.adopt(records).unwrap();
    assert!(world.reach(0, Goal::Check { is_thorough: false }));
    let totals = world.devices[0].purses.totals();
    assert_eq!((totals.withdrawn, totals.balance), (0, world.left()));
}

#[test]
fn a_busy_wallet_makes_few_built_in_calls() {
    // Each call is charged this many thousandths of its reserve, and 64 run at once.
    for (dollars, share, most_in_a_thousand) in [(20, 7, 8), (20, 40, 30), (200, 400, 50)] {
        for has_homes in [false, true] {
            let mut world = funded(dollars * DOLLAR, true);
            has_homes.then(|| world.store.found_a_home());
            world.refresh(0);
            while world.store.paid.len() < 12_000 {
                if world.devices[0].calls.len() < 64 {
                    let digest = world.number();
                    world.call(0, demand(CENT, CENT, digest), CENT * share / 1000);
                    world.poll(0);
                }
                world.step();
                let time = world.pick(&[0, 0, 0, 1]);
                world.pass(time);
            }
            let built_in = world.store.spends.values().sum::<u64>() - world.spends(Purpose::Call);
            assert!(built_in <= 12 * most_in_a_thousand, "{share}: {:?}", world.store.spends);
        }
    }
}

#[test]
fn the_dust_of_a_closed_purse_is_counted_once_by_every_copy() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    // A move whose gateway dies is refunded in full, so its fee stays behind.
    world.store.refunds = Some(Purpose::Return);
    assert!(world.reach(0, Goal::Gather));
    world.restore();
    for device in &world.devices {
        let Totals { balance, dust, .. } = device.purses.totals();
        assert_eq!(dust, FEE + FEE / 4);
        assert!(device.speed == 0 || balance + dust == world.left());
    }
}

#[test]
fn a_crossing_that_waits_for_a_payout_goes_on_although_another_process_files_a_page() {
    for mistake in [None, Some(Mistake::AsksOnceAfterASwitch)] {
        let mut world = funded(20 * DOLLAR, true);
        world.devices[0].purses.mistake = mistake;
        world.voucher(Some(DOLLAR), "a", None);
        world.finish();
        let scene = &mut world.store.scene;
        scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
        world.store.is_late_to_lapse = true;
        world.sleep(1);
        assert!(world.reach(0, Goal::Upkeep) && world.devices[0].purses.has_old_money());

        world.deposit(DOLLAR, 0);
        world.start(1, Records::new(), None, (false, false));
        world.fund(1);
        assert!(world.reach(1, Goal::Upkeep) && world.reach(0, Goal::Check { is_thorough: false }));

        world.store.is_late_to_lapse = false;
        let has_crossed = world.run_until(|it| !it.devices[0].purses.has_old_money());
        assert_eq!((has_crossed, &world.store.fault), (mistake.is_none(), &None));
    }
}

#[test]
fn no_page_reserves_over_a_cent_while_the_base_fee_is_less() {
    let reserve = World::new(1, 365, CENT * 99 / 100, None).store.scene.page_cost(1);
    assert!(reserve <= CENT, "a gateway can charge {reserve}");
}
