//! The figures and the history of one wallet with no copy: a proxy, and commands in a second slot beside it.

use rand::RngExt;
use rayon::prelude::*;

use super::directory::Directory;
use super::scenarios::{CENT, DOLLAR, FEE, funded};
use super::storm::demand;
use super::world::World;
use super::{Mistake, seeds};
use crate::notes::books;
use crate::purses::*;
use crate::stored::State;
use crate::stored::history::Event;

const PROXY: usize = 0;
const COMMAND: usize = 1;
const CHECK: Goal = Goal::Check { is_thorough: false };

impl World {
    /// As the driver adds them up, from what all slots have saved.
    fn totals(&mut self, state: &State) -> Totals {
        books::totals(state, &self.saved(&[PROXY, COMMAND]))
    }

    pub fn open_a_slot(&mut self, at: usize, stays: bool) {
        let records = Purses::seed(self.snapshot(1 - at)).unwrap();
        self.start(at, records.into_iter().collect(), None, (false, stays));
    }

    fn reconcile_alone(&mut self) -> Totals {
        let totals = self.reconcile(0);
        for entry in self.directories[0].state.history.recent.drain(..) {
            if matches!(entry.event, Event::OtherCopy | Event::Recovered) {
                self.store.blame(format!("the history has {:?} of {}", entry.event, entry.amount));
            }
        }
        totals
    }
}

fn storm(seed: u64) -> Option<String> {
    let mut world = World::new(seed, 365, FEE, None);
    world.deposit(20 * DOLLAR, 0);
    world.directories.push(Directory::new(&[PROXY, COMMAND]));
    world.directories[0].deposit(&world.deposits[0]);
    world.start(PROXY, Default::default(), None, (false, true));
    world.fund(PROXY);
    world.pay(PROXY, CENT);
    world.open_a_slot(COMMAND, false);
    (world.luck, world.calls_are_short) = (world.pick(&[0, 20, 60]), false);
    world.store.refunds = world.pick(&[None, Some(Purpose::Merge), Some(Purpose::Return)]);
    let progress =
        |it: &World| (it.devices[PROXY].history, it.devices[PROXY].purses.common_progress());
    let mut checks = Vec::new();
    for _ in 0..3000 {
        let at = world.pick(&[PROXY, PROXY, PROXY, COMMAND]);
        match world.random.random_range(0..1000) {
            0..20 if world.devices[at].calls.len() < 6 => {
                let tier = world.pick(&[CENT, CENT, CENT, 3 * DOLLAR, 10 * DOLLAR, 16 * DOLLAR]);
                let digest = world.number() << 32;
                world.call(at, demand(tier, tier, digest), 7777);
            }
            20..30 if !world.store.running.is_empty() => {
                let ticket = world.pick(&Vec::from_iter(world.store.running.clone()));
                world.end_call(ticket);
            }
            30..32 => _ = world.want(COMMAND, Goal::Gather),
            32..40 => checks.push((world.want(COMMAND, CHECK), progress(&world))),
            40..42 => world.restart(at),
            42 => {
                let records = world.snapshot(PROXY);
                world.open_a_slot(PROXY, true);
                // Like the proxy before it, it does not know which of those tickets a closing has shown.
                world.forget_look_ups(world.devices[COMMAND].history);
                world.devices[COMMAND].purses.adopt(records).unwrap();
            }
            43..60 => world.pass(2000),
            _ => world.step(),
        }
        [PROXY, COMMAND].into_iter().for_each(|at| world.poll(at));
        let goals = &world.devices[COMMAND].goals;
        let ended = checks.extract_if(.., |it| goals.get(&it.0) == Some(&Some(true)));
        // The driver makes a check again if another slot has moved meanwhile.
        if ended.last().is_some_and(|it| it.1 == progress(&world)) {
            world.reconcile_alone();
        }
    }
    world.luck = 0;
    world.held_back.clear();
    world.run_until(|it| it.devices.iter().all(|it| it.calls.is_empty() && it.purses.is_quiet()));
    world.end_calls();
    for goal in [Goal::Cancel, Goal::Gather, CHECK] {
        assert!(world.reach(PROXY, goal) && world.reach(COMMAND, goal), "{seed}");
    }
    let Totals { balance, pending, .. } = world.reconcile_alone();
    let (books, left) = (&world.directories[0].state.slots.books, world.left());
    if (books.held as u64, books.held as u64 + books.dust) != (balance + pending, left) {
        world.store.blame(format!("{books:?} with a balance of {balance}, and {left} left"));
    }
    world.store.fault.map(|fault| format!("{seed}: {fault}"))
}

#[test]
fn a_wallet_with_no_copy_has_exact_books_that_name_none() {
    let faults: Vec<_> = seeds(200).into_par_iter().filter_map(storm).collect();
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(20)]);
}

#[test]
fn a_proxy_leaves_no_fee_pending_of_a_renewal_that_never_arrived() {
    let mut world = funded(20 * DOLLAR, true);
    world.pay(PROXY, CENT);
    world.sleep(2);
    world.call(PROXY, demand(CENT, CENT, 1 << 32), FEE);
    world.poll(PROXY);
    while world.devices[PROXY].purses.totals().pending == 0 {
        world.step();
    }
    world.restart(PROXY);
    world.poll(PROXY);
    let began = world.now;
    assert!(world.run_until(|it| it.devices[PROXY].purses.totals().pending == 0));
    assert!(world.now < began + 61_000);
}

#[test]
fn a_closed_purse_is_not_adopted_again() {
    for waits in [true, false] {
        let mut world = funded(20 * DOLLAR, false);
        world.pay(PROXY, CENT);
        world.open_a_slot(COMMAND, false);
        assert!(world.reach(COMMAND, Goal::Gather));
        let records = world.snapshot(PROXY);
        let purses = &mut world.devices[COMMAND].purses;
        purses.adopt(records).unwrap();
        purses.common.live.has_an_unlisted_purse &= waits;
        world.call(COMMAND, demand(CENT, CENT, 1 << 32), FEE);
        world.poll(COMMAND);
        assert!(world.run_until(|it| it.store.paid.len() == 2));
        assert_eq!(world.store.fault.is_none(), waits, "{:?}", world.store.fault);
    }
}

/// A proxy that has begun to close its purse for a large call, while a small one runs there.
fn closing_beside_a_call(mistake: Option<Mistake>) -> World {
    let mut world = funded(20 * DOLLAR, true);
    (world.mistake, world.devices[PROXY].purses.mistake) = (mistake, mistake);
    world.pay(PROXY, CENT);
    world.open_a_slot(COMMAND, false);
    world.calls_are_short = false;
    for tier in [CENT, 19 * DOLLAR] {
        world.call(PROXY, demand(tier, tier, tier), CENT / 2);
        world.poll(PROXY);
    }
    world
}

fn shows_what_is_left(mut world: World) -> bool {
    world.finish();
    world.end_calls();
    assert!(world.reach(PROXY, CHECK) && world.reach(COMMAND, CHECK));
    world.finish();
    let totals = world.totals(&State::recovered());
    (totals.balance + totals.pending, totals.elsewhere) == (world.left(), 0)
}

#[test]
fn a_purse_that_is_closed_beside_a_call_stays_the_wallets_own_whenever_its_proxy_is_killed() {
    assert!(shows_what_is_left(closing_beside_a_call(None)));
    assert!(!shows_what_is_left(closing_beside_a_call(Some(Mistake::ForgetsItsRest))));
    let mut wrong = Vec::new();
    for (steps, is_adopted) in (0..120).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = closing_beside_a_call(None);
        (0..steps).for_each(|_| world.step());
        if is_adopted {
            let records = world.snapshot(PROXY);
            world.open_a_slot(PROXY, false);
            world.devices[COMMAND].purses.adopt(records).unwrap();
        } else {
            world.restart(PROXY);
        }
        wrong.extend((!shows_what_is_left(world)).then_some((steps, is_adopted)));
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_move_that_is_made_while_the_rests_page_is_in_doubt_is_not_lost() {
    for seed in 0..100 {
        let mut world = closing_beside_a_call(None);
        world.random = rand::SeedableRng::seed_from_u64(seed);
        // A move then leaves a ticket behind, as a call does.
        world.store.refunds = Some(Purpose::Return);
        let pages = world.store.pages.len();
        while world.store.pages.len() == pages {
            world.step();
        }
        world.end_calls();
        world.restart(PROXY);
        world.poll(PROXY);
        (0..200).for_each(|_| world.step());
        world.restore();
    }
}

#[test]
fn the_rest_that_a_command_leaves_of_the_proxys_purse_is_counted_exactly() {
    let mut world = funded(20 * DOLLAR, true);
    world.pay(PROXY, CENT);
    world.open_a_slot(COMMAND, false);
    world.calls_are_short = false;
    for (at, tier) in [(PROXY, CENT), (COMMAND, 19 * DOLLAR)] {
        world.call(at, demand(tier, tier, tier), CENT / 2);
        world.poll(at);
    }
    world.finish();
    assert!(
        world.reach(COMMAND, CHECK) && world.totals(&State::recovered()).balance > world.left()
    );
    assert!(world.reach(COMMAND, Goal::CountRests));
    let (totals, counted) = (
        world.totals(&State::recovered()),
        world.devices[COMMAND].purses.counted(Goal::CountRests),
    );
    assert_eq!((totals.balance, totals.elsewhere), (world.left(), counted));
}

#[test]
fn a_snapshot_also_finds_out_about_a_call_of_another_size() {
    let tiers = [CENT / 10, CENT, 20 * CENT, DOLLAR];
    for (last, next) in tiers.into_iter().flat_map(|last| tiers.map(|next| (last, next))) {
        let mut world = funded(20 * DOLLAR, false);
        // The first lane is left too small for the larger calls.
        world.call(0, demand(20 * CENT, 20 * CENT, 1), 19 * CENT);
        world.poll(0);
        world.finish();
        world.pay(0, last);
        // It is taken in the middle of a process.
        let snapshot = world.snapshot(0);
        world.pay(0, next);
        world.start(0, snapshot, None, (false, false));
        assert!(world.reach(0, CHECK));
        let totals = world.devices[0].purses.totals();
        assert!(totals.balance - totals.elsewhere <= world.left(), "{last} {next}");
    }
}

/// Its look-ups would link each call of a program that shows its balance after each.
#[test]
fn a_process_that_has_just_paid_says_that_it_may_have_missed_a_copys_call() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    let copy = world.snapshot(0);
    world.start(1, copy, None, (false, false));
    world.pay(1, CENT);
    assert!(world.reach(0, CHECK) && !world.devices[0].purses.has_asked_witnesses(false));
    world.pass(600_000);
    assert!(world.reach(0, CHECK) && world.devices[0].purses.has_asked_witnesses(false));
    let totals = world.devices[0].purses.totals();
    assert!(totals.balance - totals.elsewhere <= world.left(), "the balance is too high");
}

#[test]
fn a_snapshot_finds_out_that_it_is_old_for_at_most_one_fee() {
    for case in 0..16 {
        let [checks_before, checks_after, sleeps, stays] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let mut world = funded(20 * DOLLAR, false);
        let command = |world: &mut World, checks: bool| {
            world.restart(0);
            assert!(!checks || world.reach(0, CHECK));
        };
        // The first lane is left too small for another such call.
        for (digest, charge) in [(1, 19 * CENT), (2, FEE)] {
            world.call(0, demand(20 * CENT, 20 * CENT, digest), charge);
            world.poll(0);
            world.finish();
        }
        command(&mut world, checks_before);
        let snapshot = world.snapshot(0);
        command(&mut world, checks_after);
        world.sleep(if sleeps { 2 } else { 0 });
        for _ in 0..3 {
            command(&mut world, false);
            world.pay(0, 20 * CENT);
            assert!(world.reach(0, CHECK));
        }
        let renewals = u64::from(checks_before || checks_after || sleeps);
        assert_eq!(world.spends(Purpose::Renew), renewals, "{case}");

        world.start(0, snapshot, None, (false, stays));
        world.poll(0);
        assert!(stays || world.reach(0, CHECK));
        world.finish();
        let totals = world.devices[0].purses.totals();
        assert!(totals.balance - totals.elsewhere <= world.left(), "{case}");
    }
}

#[test]
fn credit_that_has_all_expired_is_written_off_once_and_keeps_no_call_waiting_after_a_switch() {
    for stays in [false, true] {
        let mut world = funded(20 * DOLLAR, stays);
        world.pay(0, CENT);
        let scene = &mut world.store.scene;
        scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
        for (digest, epochs) in [(1, 400), (2, 1), (3, 100), (4, 100)] {
            world.sleep(epochs);
            world.call(0, demand(CENT, CENT, digest), FEE);
            world.poll(0);
            world.finish();
            assert_eq!(world.devices[0].unpaid.pop(), Some(Unpaid::Short));
            assert!(world.reach(0, CHECK));
            let purses = &world.devices[0].purses;
            let Totals { balance, lapsed, written_off, .. } = purses.totals();
            assert_eq!((balance, lapsed + written_off), (0, world.left()));
            assert!(!purses.has_old_money());
        }
    }
}

#[test]
fn nor_does_it_pay_for_a_call_after_a_restart_or_while_pages_cannot_be_read() {
    for restarts in [true, false] {
        let mut world = funded(20 * DOLLAR, false);
        world.pay(PROXY, CENT);
        world.open_a_slot(COMMAND, false);
        assert!(world.reach(COMMAND, Goal::Gather));
        let records = world.snapshot(PROXY);
        world.devices[COMMAND].purses.adopt(records).unwrap();
        match restarts {
            true => world.restart(COMMAND),
            false => world.store.down = Some(super::store::SHARDS - 1),
        }
        world.call(COMMAND, demand(CENT, CENT, 1 << 32), FEE);
        world.poll(COMMAND);
        assert!(world.run_until(|it| it.devices[COMMAND].calls.is_empty()));
        assert_eq!(world.store.fault, None);
    }
}

#[test]
fn an_allowance_counts_once_wherever_taking_it_back_is_cut_off() {
    for steps in 0..250 {
        let mut world = funded(20 * DOLLAR, false);
        world.allow(5 * DOLLAR, None).unwrap();
        world.want(0, Goal::Allowances(AllowanceOrder::TakeBack(1)));
        world.poll(0);
        (0..steps).for_each(|_| world.step());
        world.restart(0);
        assert!(world.reach(0, CHECK));
        let Totals { balance, allowed, .. } = world.devices[0].purses.totals();
        assert!((20 * DOLLAR - CENT..20 * DOLLAR).contains(&(balance + allowed)), "{steps}");
    }
}

#[test]
fn two_devices_that_take_one_allowance_back_report_it_once() {
    for lead in 0..100 {
        let mut world = funded(20 * DOLLAR, false);
        world.allow(5 * DOLLAR, None).unwrap();
        world.start(1, Default::default(), None, (true, false));
        for at in [1, 0] {
            world.want(at, Goal::Allowances(AllowanceOrder::TakeBack(1)));
            world.poll(at);
            (0..2 * lead).for_each(|_| world.step());
        }
        world.run_until(|it| it.devices.iter().all(|it| it.goals.values().all(Option::is_some)));
        let taken: u64 = world.devices.iter().map(|it| it.purses.taken_back()).sum();
        assert!((5 * DOLLAR - CENT..5 * DOLLAR).contains(&taken), "{lead}: {taken}");
    }
}

#[test]
fn a_check_of_400_lanes_takes_few_round_trips() {
    check_400_lanes_after(0);
}

/// A known issue: store nodes ration searches that span more epochs.
#[test]
#[should_panic(expected = "the check is still running")]
fn so_it_does_once_they_have_lain_idle() {
    check_400_lanes_after(3);
}

fn check_400_lanes_after(epochs: u32) {
    let mut world = funded(20 * DOLLAR, true);
    world.calls_are_short = false;
    world.waits(0, &[CENT / 10; 400]);
    world.finish();
    let records = world.snapshot(0);
    (0..epochs).for_each(|_| world.store.next_epoch());
    world.start(0, records, None, (false, false));
    let goal = world.want(0, CHECK);
    world.poll(0);
    (0..4).for_each(|_| _ = world.round());
    assert_eq!(world.devices[0].goals[&goal], Some(true), "the check is still running");
}

#[test]
fn another_device_counts_only_the_living_part_of_a_purse() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    world.sleep(1);
    // The head and one lane are renewed.
    (0..300).for_each(|_| _ = world.pay(0, CENT));
    world.sleep(200);
    world.devices[0].purses.renew(lanes::Place::Common, u32::MAX);
    world.deposit(DOLLAR, 0);
    world.fund(0);
    world.devices[0].purses.tend_common();
    world.poll(0);
    world.finish();
    world.sleep(165);
    assert!(world.reach(0, Goal::Renew));
    world.start(1, Default::default(), None, (true, false));
    assert!(world.reach(1, Goal::Count));
    let [own, counted] = [0, 1].map(|at| world.devices[at].purses.totals());
    assert!(own.lapsed > DOLLAR && counted.elsewhere > 0);
    assert_eq!(counted.balance, own.balance);
}

/// A known issue: see `journal/bugs/balance-is-a-pseudonym.md`.
#[test]
#[should_panic(expected = "the checks are linked")]
fn two_checks_ask_for_no_page_twice() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    let [first, second] =
        [(); 2].map(|()| {
            world.restart(0);
            world.want(0, CHECK);
            let effects = world.devices[0].purses.poll(world.now).into_iter();
            Vec::from_iter(effects.filter_map(|it| {
                if let Effect::Read { page, .. } = it { Some(page) } else { None }
            }))
        });
    assert!(!first.iter().any(|it| second.contains(it)), "the checks are linked");
}
