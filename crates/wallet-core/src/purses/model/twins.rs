//! Two devices with the same words, each a proxy with commands beside it, which race to merge the same lanes.

use rand::RngExt;
use rayon::prelude::*;

use super::directory::Directory;
use super::scenarios::{CENT, DOLLAR, FEE, funded};
use super::seeds;
use super::storm::demand;
use super::world::World;
use crate::notes::books::News;
use crate::purses::*;
use crate::stored::history::Event;

const CHECK: Goal = Goal::Check { is_thorough: true };

/// Devices 0 and 1 are one directory's proxy and commands, and 2 and 3 the other's.
fn storm(seed: u64) -> World {
    let mut world = World::new(seed, 365, FEE, None);
    world.deposit(20 * DOLLAR, 0);
    for at in 0..4usize {
        world.start(at, Default::default(), None, (at > 0, at.is_multiple_of(2)));
        world.fund(at);
    }
    for slots in [[0, 1], [2, 3]] {
        let mut directory = Directory::new(&slots);
        directory.deposit(&world.deposits[0]);
        world.directories.push(directory);
    }
    (world.luck, world.calls_are_short) = (world.pick(&[0, 20, 60]), false);
    world.store.refunds = world.pick(&[None, None, Some(Purpose::Merge), Some(Purpose::Return)]);
    let mut switches = 0;
    for _ in 0..4000 {
        let at = world.pick(&[0, 0, 1, 2, 2, 3]);
        match world.random.random_range(0..2000) {
            0..60 if world.devices[at].calls.len() < 8 => {
                let (tier, digest) = (world.pick(&[CENT, CENT, CENT, 3 * DOLLAR]), world.number());
                world.call(at, demand(tier, tier, digest << 32), 7777);
            }
            60..100 if !world.store.running.is_empty() => {
                let ticket = world.pick(&Vec::from_iter(world.store.running.clone()));
                world.end_call(ticket);
            }
            100..102 => _ = world.want(at | 1, Goal::Gather),
            102..106 => world.restart(at),
            106..110 => {
                let (records, other) = (world.snapshot(at), at ^ 1);
                let fresh = Purses::seed(world.snapshot(other)).unwrap();
                world.start(at, fresh.into_iter().collect(), None, (false, at.is_multiple_of(2)));
                world.forget_look_ups(world.devices[other].history);
                world.devices[other].purses.adopt(records).unwrap();
            }
            110..112 if switches < 2 => {
                switches += 1;
                world.change_keys();
            }
            112..140 => world.pass(2000),
            _ => world.step(),
        }
        (0..4).for_each(|at| world.poll(at));
    }
    world.luck = 0;
    world.held_back.clear();
    world
}

fn fault_in_the_histories(seed: u64) -> Option<String> {
    let mut world = storm(seed);
    world.run_until(|it| it.devices.iter().all(|it| it.calls.is_empty() && it.purses.is_quiet()));
    world.end_calls();
    for goal in [Goal::Cancel, Goal::Gather, CHECK] {
        assert!((0..4).all(|at| world.reach(at, goal)), "{seed}");
    }
    let is_a_charge = |it: &Event| matches!(it, Event::Call { .. } | Event::Fee { .. });
    let listed: u64 = world.directories.iter().map(|it| it.entered(is_a_charge)).sum();
    if listed != world.store.charged {
        world.store.blame(format!("the histories list {listed} of {}", world.store.charged));
    }
    world.store.fault.map(|fault| format!("{seed}: {fault}"))
}

#[test]
fn two_devices_list_each_charge_once() {
    let faults: Vec<_> = seeds(20).into_par_iter().filter_map(fault_in_the_histories).collect();
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(20)]);
}

/// A new device counts. The others have stopped wherever they were, also between the halves of a merge, or they `go_on`.
fn fault_in_a_count(seed: u64, go_on: bool) -> Option<String> {
    let mut world = storm(seed);
    world.devices.iter_mut().filter(|_| !go_on).for_each(|it| it.speed = 0);
    world.end_calls();
    world.start(4, Default::default(), None, (true, false));
    let before = world.left();
    world.fund(4);
    assert!(world.reach(4, Goal::Count), "{seed}");
    let (purses, most) = (&world.devices[4].purses, if go_on { before } else { world.left() });
    let totals = purses.totals();
    let is_exact = purses.counted(Goal::Count) == totals.elsewhere && !totals.is_torn;
    // Its holder may have dropped a lane that is too small to move.
    let small = world.store.unspent.values().map(|it| it.0).filter(|it| *it <= 3 * FEE);
    let is_right = (world.left() - small.sum::<u64>()..=most).contains(&totals.balance);
    (is_exact && !is_right).then(|| format!("{seed}: {} of {}", totals.balance, world.left()))
}

/// In the first four seeds, a rest has a lane that was merged into one which has left the purse. In the next two, a merge
/// falls between the look-ups of its source and its target.
#[test]
fn a_count_that_calls_itself_exact_is_so() {
    let all = [45, 52, 470, 512, 83, 177].into_par_iter().chain(seeds(10));
    let faults = |seed| [false, true].map(|go_on| Some((go_on, fault_in_a_count(seed, go_on)?)));
    let faults: Vec<_> = all.flat_map(faults).flatten().collect();
    assert!(faults.is_empty(), "{} seeds: {:?}", faults.len(), &faults[..faults.len().min(40)]);
}

/// A known issue: see `journal/bugs/one-fee-in-two-histories.md`.
#[test]
#[should_panic(expected = "a fee is listed twice")]
fn two_devices_that_draw_one_salt_for_the_same_cancel_list_its_fee_once() {
    let mut world = funded(20 * DOLLAR, false);
    world.pay(0, CENT);
    world.salts_collide = true;
    world.devices[0].speed = 0;
    for at in [1, 2] {
        world.start(at, Default::default(), None, (true, false));
        world.want(at, Goal::Gather);
        world.poll(at);
    }
    world.run_until(|it| it.devices.iter().all(|it| it.goals.values().all(Option::is_some)));
    let charge = |it: &News| if let News::Spent { own, .. } = it { own.charge.nanos() } else { 0 };
    let listed: u64 = world.news.iter().map(charge).sum();
    assert!(listed <= world.store.charged, "a fee is listed twice");
}

/// Its fee is then not paid, and stays behind in the source as dust.
#[test]
fn a_merge_that_is_refunded_in_a_visit_leaves_dust_that_nobody_lists_and_costs_no_more() {
    let [charged, refunded] = [None, Some(Purpose::Merge)].map(|refunds| {
        let mut world = funded(20 * DOLLAR, false);
        world.allow(5 * DOLLAR, None).unwrap();
        world.start_holder(1, world.devices[0].purses.allowances()[0].key, false);
        world.pay(1, CENT);
        world.store.refunds = refunds;
        assert!(world.reach(0, Goal::Allowances(AllowanceOrder::TakeBack(1))));
        let Totals { balance, dust, .. } = world.devices[0].purses.totals();
        (world.left() - balance - dust, balance)
    });
    assert!(charged.0 == 0 && refunded.0 > 0 && refunded.0.is_multiple_of(FEE + FEE / 4));
    assert!(refunded.1 >= charged.1);
}
