//! What an owner and its holders see with no faults.

use rayon::prelude::*;

use crate::notes::books::News;
use crate::purses::model::Mistake;
use crate::purses::model::device::Records;
use crate::purses::model::storm::demand;
use crate::purses::model::world::World;
use crate::purses::*;

const CENT: u64 = 10_000_000;
const DOLLAR: u64 = 100 * CENT;
pub const TAKE_BACK: Goal = Goal::Allowances(AllowanceOrder::TakeBack(1));

/// An owner with $20 who has allowed `amount` to so many workers, and the allowance's key.
pub fn allowed(amount: u64, workers: usize, mistake: Option<Mistake>) -> (World, u64) {
    let mut world = World::new(1, 365, 1000, mistake);
    world.deposit(20 * DOLLAR, 0);
    world.start(0, Records::new(), None, (false, false));
    world.fund(0);
    assert_eq!(world.allow(amount, None), Ok(1));
    let key = world.devices[0].purses.allowances()[0].key;
    (1..=workers).for_each(|at| world.start_holder(at, key, true));
    (world, key)
}

impl World {
    pub fn allow(
        &mut self,
        amount: u64,
        to: Option<AllowanceId>,
    ) -> Result<AllowanceId, NotAllowed> {
        let order = self.order_of(amount, to);
        assert!(self.reach(0, order));
        self.devices[0].purses.take_outcome().unwrap().inspect(|number| self.conclude(0, *number))
    }

    pub fn conclude(&mut self, at: usize, number: AllowanceId) {
        self.devices[at].purses.tell_of(number);
        assert!(self.reach(at, Goal::Allowances(AllowanceOrder::Conclude)));
    }

    pub fn can_pay(&mut self, at: usize, price: u64) -> bool {
        let (paid, digest) = (self.store.paid.len(), self.number());
        self.call(at, demand(price, price, digest), price);
        self.poll(at);
        assert!(self.run_until(|it| it.devices[at].calls.is_empty()));
        self.count_notes();
        assert_eq!(self.store.fault, None);
        self.store.paid.len() > paid
    }

    pub fn change_keys(&mut self) {
        let scene = &mut self.store.scene;
        scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
        self.store.next_epoch();
        (0..self.devices.len()).for_each(|at| self.refresh(at));
    }

    #[track_caller]
    pub fn assert_the_owner_has_all(&self) {
        let (purses, left) = (&self.devices[0].purses, 20 * DOLLAR - self.store.charged);
        assert!(
            (left - CENT / 100..=left).contains(&purses.totals().balance),
            "{:?}",
            purses.totals()
        );
        assert_eq!(purses.allowances(), []);
    }
}

#[test]
fn workers_spend_an_allowance_and_its_top_up_and_no_more() {
    let (mut world, _) = allowed(5 * DOLLAR, 3, None);
    let spend =
        |world: &mut World| (0..12).filter(|it| world.can_pay(1 + it % 3, 99 * CENT)).count();
    assert_eq!(spend(&mut world), 5);
    assert_eq!(world.allow(2 * DOLLAR, Some(1)), Ok(1));
    assert_eq!(spend(&mut world), 2);
    assert_eq!(world.allow(14 * DOLLAR, None), Err(NotAllowed::Short));
    assert_eq!(world.allow(DOLLAR, Some(2)), Err(NotAllowed::Unknown(2)));
    assert!(matches!(world.allow(1000, None), Err(NotAllowed::TooSmall(_))));
    assert!(world.reach(0, TAKE_BACK));
    world.assert_the_owner_has_all();
}

#[test]
fn taking_back_stops_workers_that_never_pause() {
    let (mut world, _) = allowed(5 * DOLLAR, 4, None);
    let mut goal = None;
    for round in 0..1500 {
        for at in 1..=4 {
            if world.devices[at].calls.is_empty() {
                let digest = world.number();
                world.call(at, demand(CENT, CENT, digest), 1000);
                world.poll(at);
            }
        }
        if round == 100 {
            goal = Some(world.want(0, TAKE_BACK));
            world.poll(0);
        }
        world.round();
    }
    assert_eq!(world.devices[0].goals[&goal.unwrap()], Some(true));
    assert!(world.store.paid.len() > 100 && !world.can_pay(1, CENT));
    world.assert_the_owner_has_all();
}

#[test]
fn after_a_change_of_key_the_owner_grants_the_remainder_again() {
    for amount in [5 * DOLLAR, 20 * DOLLAR - CENT / 10] {
        let (mut world, _) = allowed(amount, 1, None);
        assert!(world.can_pay(1, DOLLAR));
        for switches in [1, 2] {
            (0..switches).for_each(|_| world.change_keys());
            assert!(!world.can_pay(1, CENT));
            assert!(world.reach(0, Goal::Upkeep) && world.can_pay(1, DOLLAR));
        }
        assert!(!world.can_pay(1, amount - 3 * DOLLAR) && world.can_pay(1, amount - 301 * CENT));
    }
}

#[test]
fn a_page_cannot_have_the_owner_spend_its_deposit_for_the_holder() {
    for mistake in [None, Some(Mistake::TrustsAHolder)] {
        let (mut world, key) = allowed(5 * DOLLAR, 0, mistake);
        world.deposit(7 * DOLLAR, 0);
        world.forge_a_page(key, 0);
        assert!(world.reach(0, TAKE_BACK));
        world.count_notes();
        assert_eq!(world.store.fault.as_deref(), mistake.map(|_| "a holder got the owner's money"));
    }
}

#[test]
fn no_trick_of_a_holder_keeps_the_owner_from_crossing() {
    for trick in 0..23 {
        let (mut world, key) = allowed(5 * DOLLAR, 0, None);
        match trick {
            ..17 => world.forge_a_page(key, trick),
            _ => world.misspend(key, trick - 17),
        }
        world.change_keys();
        assert!(world.can_pay(0, 14 * DOLLAR), "{trick}");
    }
}

#[test]
fn nor_do_two_false_pages_if_the_owner_only_renews() {
    let held_up = |mistake| {
        let holds_up = |&(first, second): &(u32, u32)| {
            let (mut world, key) = allowed(5 * DOLLAR, 0, mistake);
            world.forge_a_page(key, first);
            world.forge_a_page(key, second);
            world.change_keys();
            !world.reach(0, Goal::Upkeep) || world.devices[0].purses.has_old_money()
        };
        let pairs = (0..16).flat_map(|first| (0..16).map(move |second| (first, second)));
        Vec::from_iter(pairs.filter(holds_up))
    };
    assert_eq!(held_up(None), []);
    // This stalls some of the visits, which must then fail and let the owner go on.
    assert_eq!(held_up(Some(Mistake::WaitsForAPageInVain)), []);
    assert_ne!(held_up(Some(Mistake::LeavesAStalledVisit)), []);
}

#[test]
fn money_is_found_whose_takers_all_lost_their_disks() {
    for mistake in [None, Some(Mistake::ForgetsATakenLane), Some(Mistake::OverlooksTakenLanes)] {
        let is_found = |seed| {
            let (mut world, _) = allowed(5 * DOLLAR, 0, mistake);
            // Its page says that the first was delivered.
            assert_eq!(world.allow(CENT / 2, None), Ok(2));
            let lose_the_disk = |world: &mut World, goal| {
                world.start(0, Records::new(), None, (true, false));
                world.want(0, goal);
                world.poll(0);
            };
            lose_the_disk(&mut world, TAKE_BACK);
            while !world.store.spends.contains_key(&Purpose::TakeBack) {
                world.step();
            }
            // A top-up pays for one more of the allowance's pages, which lacks the lane that was taken.
            let top_up = world.order_of(DOLLAR, Some(1));
            lose_the_disk(&mut world, top_up);
            world.random = rand::SeedableRng::seed_from_u64(seed);
            let pages = |it: &World| {
                it.store.pages.keys().filter(|it| matches!(it, PageId::Common { .. })).count()
            };
            let before = pages(&world);
            while pages(&world) < before + 2 {
                world.step();
            }
            lose_the_disk(&mut world, Goal::Collect);
            assert!(world.reach(0, TAKE_BACK));
            world.devices[0].purses.totals().balance > 20 * DOLLAR - CENT
        };
        assert_eq!((0..200).all(is_found), mistake.is_none(), "{mistake:?}");
    }
}

#[test]
fn a_holder_knows_to_wait_at_every_step_of_a_change_of_key() {
    let (mut world, _) = allowed(5 * DOLLAR, 1, None);
    assert!(world.can_pay(1, CENT));
    world.change_keys();
    let upkeep = world.want(0, Goal::Upkeep);
    world.poll(0);
    while world.devices[0].goals[&upkeep].is_none() {
        world.devices[0].speed = 0;
        assert!(world.can_pay(1, CENT) || world.devices[1].purses.awaits_its_owner());
        world.devices[0].speed = 4;
        world.round();
    }
    assert!(world.can_pay(1, CENT));
    assert!(!world.can_pay(1, 6 * DOLLAR) && !world.devices[1].purses.awaits_its_owner());
}

#[test]
fn an_order_that_is_repeated_after_a_kill_at_any_step_grants_once() {
    let grants_once = |seed: u64, (remembers, name): (bool, Option<OrderName>)| {
        let ((mut world, _), to) = (allowed(5 * DOLLAR, 0, None), (seed & 1 > 0).then_some(1));
        (world.random, world.news) = (rand::SeedableRng::seed_from_u64(seed), Vec::new());
        let order = world.order_of(2 * DOLLAR, to);
        world.devices[0].purses.repeat(name, None);
        for steps in [seed / 2 % 60, world.pick(&[0, 5, 10, 15, 20, 25])] {
            world.want(0, order);
            world.poll(0);
            (0..steps).for_each(|_| world.step());
            // The repeat may be on another device, which has only the words.
            let is_elsewhere = !remembers && world.one_in(2);
            let records =
                if is_elsewhere { Records::new() } else { world.devices[0].synced.clone() };
            world.start(0, records, None, (is_elsewhere, false));
            if seed >= 1200 && world.one_in(2) {
                world.change_keys();
            }
            assert!(!world.one_in(4) || world.reach(0, Goal::Upkeep));
            let begun = |it: &News| if let News::Granting(it) = it { Some(*it) } else { None };
            let begun = world.news.iter().rev().find_map(begun);
            world.devices[0].purses.repeat(name, begun.filter(|_| remembers));
        }
        let goal = world.want(0, order);
        world.poll(0);
        // What the killed runs had sent arrives at any time.
        (0..world.pick(&[0, 4, 8, 12, 16])).for_each(|_| world.step());
        std::mem::take(&mut world.held_back).into_iter().for_each(|it| _ = world.deliver(it));
        assert!(world.run_until(|it| it.devices[0].goals[&goal] == Some(true)), "{seed}");
        let purses = &mut world.devices[0].purses;
        purses.take_outcome() == Some(Ok(to.unwrap_or(2)))
            && purses.allowances().iter().map(|it| it.allowed).sum::<u64>() == 7 * DOLLAR
            && !purses.has_a_grant_to_finish()
            && !purses.has_old_money()
    };
    for case in [(true, None), (false, None), (false, Some(OrderName::of("march")))] {
        assert_eq!((0..1500).into_par_iter().find_first(|it| !grants_once(*it, case)), None);
    }
}

impl World {
    fn allow_as(&mut self, at: usize, name: &str, amount: u64) -> Result<u64, NotAllowed> {
        let order = self.order_of(amount, Some(1));
        self.devices[at].purses.repeat(Some(OrderName::of(name)), None);
        assert!(self.reach(at, order));
        let purses = &mut self.devices[at].purses;
        purses.take_outcome().unwrap().map(|_| purses.allowances()[0].allowed / DOLLAR)
    }
}

#[test]
fn an_order_is_known_on_any_device_by_the_name_that_it_was_given_or_told() {
    let (mut world, _) = allowed(5 * DOLLAR, 0, None);
    world.start(1, Records::new(), None, (true, false));
    let order = world.order_of(2 * DOLLAR, Some(1));
    assert!(world.reach(0, order));
    let told = world.devices[0].purses.untold_name(1).unwrap();
    assert_eq!(world.allow_as(1, &told, 2 * DOLLAR), Ok(7));
    world.conclude(0, 1);
    assert_eq!(world.allow_as(1, &told, 2 * DOLLAR), Ok(7));
    for (at, name, dollars) in [(0, "a", 9), (1, "b", 11), (1, "a", 11), (0, "b", 11)] {
        assert_eq!(world.allow_as(at, name, 2 * DOLLAR), Ok(dollars));
    }
    let taken = NotAllowed::NameTaken(note::money(2 * DOLLAR), 1);
    assert_eq!(world.allow_as(1, "a", DOLLAR), Err(taken));

    for number in 0..100 {
        world.allow_as(0, &number.to_string(), CENT).unwrap();
    }
    assert_eq!(world.devices[0].purses.common.listing.references.len(), 64);
    assert_eq!(world.allow_as(1, "36", CENT), Ok(12));
    assert_eq!(world.devices[1].purses.allowances()[0].allowed, 12 * DOLLAR);
}

#[test]
fn the_name_of_a_top_up_never_passes_for_that_of_a_new_allowance_nor_the_reverse() {
    let (mut world, _) = allowed(5 * DOLLAR, 0, None);
    world.start(1, Records::new(), None, (true, false));
    let mut order = |at: usize, name, to| {
        let order = world.order_of(2 * DOLLAR, to);
        world.devices[at].purses.repeat(Some(OrderName::of(name)), None);
        assert!(world.reach(at, order));
        world.devices[at].purses.take_outcome().unwrap()
    };
    let taken = |number| Err(NotAllowed::NameTaken(note::money(2 * DOLLAR), number));
    assert_eq!([order(0, "top-up", Some(1)), order(0, "new", None)], [Ok(1), Ok(2)]);
    assert_eq!([order(1, "top-up", None), order(1, "new", Some(2))], [taken(1), taken(2)]);
    // Now the allowance has more than its first order gave it.
    assert_eq!(order(0, "more", Some(2)), Ok(2));
    assert_eq!([order(1, "more", None), order(1, "new", Some(2))], [taken(2), taken(2)]);
    assert_eq!([order(1, "more", Some(2)), order(1, "new", None)], [Ok(2), Ok(2)]);
}

#[test]
fn two_devices_that_make_one_named_order_at_once_grant_once() {
    let grants_once = |seed: u64| {
        let (mut world, _) = allowed(5 * DOLLAR, 0, None);
        world.random = rand::SeedableRng::seed_from_u64(seed);
        world.start(1, Records::new(), None, (true, false));
        assert!(world.reach(1, Goal::Check { is_thorough: false }));
        let goals = [0, 1].map(|at| {
            let order = world.order_of(2 * DOLLAR, Some(1));
            world.devices[at].purses.repeat(Some(OrderName::of("march")), None);
            (world.want(at, order), world.poll(at)).0
        });
        (0..400).for_each(|_| world.step());
        assert!(world.run_until(|it| (0..2).all(|at| it.devices[at].goals[&goals[at]].is_some())));
        (0..2).all(|at| {
            let purses = &mut world.devices[at].purses;
            purses.take_outcome() == Some(Ok(1)) && purses.allowances()[0].allowed == 7 * DOLLAR
        })
    };
    assert_eq!((0..500).into_par_iter().find_first(|it| !grants_once(*it)), None);
}

#[test]
fn an_equal_order_is_a_new_one_once_the_owner_was_told_or_has_moved_on() {
    let (mut world, _) = allowed(5 * DOLLAR, 0, None);
    world.start(1, Records::new(), None, (true, false));
    let mut top_up = |at: usize, dollars, is_told: bool| {
        let order = world.order_of(dollars * DOLLAR, Some(1));
        assert!(world.reach(at, order));
        if is_told {
            world.conclude(at, 1);
        }
        world.devices[at].purses.allowances()[0].allowed / DOLLAR
    };
    assert_eq!([top_up(0, 2, true), top_up(1, 2, false), top_up(0, 2, false)], [7, 9, 9]);
    assert_eq!([top_up(0, 1, true), top_up(1, 2, true)], [10, 12]);
}

#[test]
fn an_equal_order_that_is_still_running_on_another_device_is_not_taken_for_interrupted() {
    let (mut world, _) = allowed(5 * DOLLAR, 0, None);
    world.start(1, Records::new(), None, (true, false));
    let [first, second] = [0; 2].map(|_| world.order_of(2 * DOLLAR, None));
    assert!(world.reach(0, first));
    let second = world.want(1, second);
    world.poll(1);
    while world.round() {}
    world.conclude(0, 2);
    assert!(world.run_until(|it| it.devices[1].goals[&second] == Some(true)));
    assert_eq!(world.devices[1].purses.take_outcome(), Some(Ok(3)));
}

#[test]
fn a_page_of_a_later_version_holds_up_neither_the_owners_renewal_nor_its_crossing() {
    let (mut world, key) = allowed(5 * DOLLAR, 0, None);
    world.store.pages.get_mut(&super::name_of(PageId::FIRST, Some(key))).unwrap().1[0] = 9;
    world.sleep(100);
    assert!(world.reach(0, Goal::Renew) && world.devices[0].purses.allowances()[0].altered);
    world.change_keys();
    assert!(world.can_pay(0, 14 * DOLLAR));
}

/// A known issue: no proof shows under whose key a spend writes its next note.
#[test]
#[should_panic(expected = "the thief has kept the allowance")]
fn an_allowance_that_a_thief_has_put_under_another_key_is_taken_back() {
    let (mut world, key) = allowed(5 * DOLLAR, 0, None);
    world.misspend(key, 5);
    assert!(world.reach(0, TAKE_BACK));
    assert!(
        world.devices[0].purses.totals().balance > 19 * DOLLAR,
        "the thief has kept the allowance"
    );
}

/// Whether what the owner `begins` is done within a minute, while a holder's call runs. It is once that has ended.
fn is_done_beside_a_call<T>(begin: fn(&mut World) -> T, is_done: fn(&World, &T) -> bool) -> bool {
    let (mut world, _) = allowed(5 * DOLLAR, 1, None);
    world.calls_are_short = false;
    world.waits(1, &[CENT]);
    while world.round() {}
    assert_eq!(world.store.running.len(), 1);
    world.calls_are_short = true;
    let begun = begin(&mut world);
    for _ in 0..600 {
        world.poll(0);
        world.round();
        world.pass(100);
    }
    let is_in_time = is_done(&world, &begun);
    assert!(world.run_until(|it| is_done(it, &begun)));
    is_in_time
}

#[test]
fn a_holders_running_call_does_not_hold_up_its_owners_crossing() {
    let pay_after_a_switch = |world: &mut World| {
        world.switch_beside_calls();
        let digest = world.number();
        world.call(0, demand(CENT, CENT, digest), CENT)
    };
    assert!(is_done_beside_a_call(pay_after_a_switch, |it, _| it.devices[0].calls.is_empty()));
}

/// A known issue: see `journal/bugs/holder-holds-up-its-owner.md`.
#[test]
#[should_panic(expected = "the owner waits")]
fn a_holders_running_call_does_not_hold_up_taking_back() {
    let is_done = |it: &World, id: &CallId| it.devices[0].goals[id] == Some(true);
    assert!(is_done_beside_a_call(|it| it.want(0, TAKE_BACK), is_done), "the owner waits");
}

#[test]
fn what_a_change_of_key_recalls_stays_its_holders() {
    for spends_it in [false, true] {
        let (mut world, _) = allowed(15 * DOLLAR, 1, None);
        world.change_keys();
        if spends_it {
            world.can_pay(0, 18 * DOLLAR);
            world.deposit(20 * DOLLAR, 0);
            world.fund(0);
        } else {
            assert_eq!(world.allow(18 * DOLLAR, None), Err(NotAllowed::Short));
        }
        assert!(world.reach(0, Goal::Renew) && world.can_pay(1, 14 * DOLLAR));
    }
}
