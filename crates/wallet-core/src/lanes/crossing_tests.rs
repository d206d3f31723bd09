use super::tests::{CENT, DOLLAR, begun, funded, rounds_until_running, run_with_faults_in};
use super::*;
use crate::model::{FEE, Goal, World};

fn upkeep(world: &mut World) {
    world.start(Goal::Upkeep);
    world.finish();
}

fn fees(world: &World) -> u64 {
    world.store.fees.values().sum()
}

/// The money that can pay for calls.
pub(super) fn current(world: &World) -> u64 {
    let scene = world.scene();
    let is_alive = |lane: &&Lane| !lane.is_expired(scene.epoch, scene.lifetime);
    let lanes = world.lanes.lanes.values().filter(is_alive);
    lanes.filter(|lane| lane.is_current(&scene)).map(Lane::value).sum()
}

#[test]
fn money_is_conserved_and_all_crosses_through_any_faults() {
    use rayon::prelude::*;
    let seeds = std::env::var("WALLET_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let run = |seed, prepare: fn(&mut World)| {
        let mut world = run_with_faults_in(seed, true, prepare);
        upkeep(&mut world);
        world.start(Goal::Cancel(world.now));
        world.finish();
        // Upkeep passes over a lane that has just failed, and waits before it asks again.
        for _ in 0..3 {
            world.now += 10_000_000;
            upkeep(&mut world);
        }
        let Totals { balance, pending, expired, unresolved, .. } = world.totals();
        let store = &world.store;
        let all = balance + expired + unresolved + store.charged;
        assert_eq!((all, pending), (store.deposited, 0), "seed {seed}");
        assert_eq!(current(&world), balance, "seed {seed}: money is stuck");
        let mut left = world.lanes.lanes.values().filter(|lane| lane.is_left_behind());
        let is_dust = |lane: &Lane| lane.value() <= 2 * FEE;
        assert!(left.all(is_dust), "seed {seed}: money has no gate");
        world.lanes.used_gates.len()
    };
    let both = |seed| run(seed, |_| {}) + run(seed, |world| world.works_ahead = true);
    let gates: usize = (0..seeds).into_par_iter().map(both).sum();
    println!("{gates} gates used");
    assert!(gates as u64 > seeds, "the faults left too little to check");
}

#[test]
fn one_deposit_crosses_for_two_fees_before_the_next_call() {
    let mut world = funded(DOLLAR);
    world.switch();
    world.call(CENT, CENT, false, Purpose::Call);
    world.finish();
    assert_eq!((world.paid, &world.store.fees), (1, &[("Cross".into(), 2)].into()));
    assert_eq!(current(&world), DOLLAR - world.store.charged);
}

#[test]
fn several_deposits_in_64_lanes_cross_whole_and_fill_the_largest_gates() {
    let mut world = funded(20 * DOLLAR);
    [5 * DOLLAR, CENT, DOLLAR].into_iter().for_each(|amount| world.deposit(amount));
    (0..64).for_each(|_| world.call(20 * CENT, 20 * CENT, true, Purpose::Call));
    rounds_until_running(&mut world, 64);
    world.finish();
    let (before, paid) = (world.totals(), fees(&world));
    assert!(before.lanes >= 64 && (20 * DOLLAR..25 * DOLLAR).contains(&before.balance));
    world.switch();
    upkeep(&mut world);
    let expected = 2 * (before.lanes as u64 - 1) + 2 * 2;
    assert_eq!((fees(&world) - paid, world.lanes.used_gates.len()), (expected, 2));
    assert_eq!(current(&world), before.balance - expected * FEE);
}

#[test]
fn a_wallet_that_slept_through_two_switches_crosses_twice() {
    let mut world = funded(DOLLAR);
    world.switch();
    world.deposit(CENT);
    world.switch();
    upkeep(&mut world);
    // Two for the first bridge, two to merge, and two for each gate of the second.
    assert_eq!((fees(&world), current(&world)), (8, DOLLAR + CENT - 8 * FEE));
}

#[test]
fn nothing_is_sent_to_a_gate_while_a_call_is_running() {
    let mut world = funded(DOLLAR);
    world.call(CENT, CENT, true, Purpose::Call);
    rounds_until_running(&mut world, 1);
    world.kill();
    world.switch();
    world.call(CENT, CENT, true, Purpose::Call);
    (0..100).for_each(|_| world.round(false));
    assert_eq!((world.lanes.used_gates.len(), world.paid, world.short), (0, 0, 0));
    world.finish();
    assert_eq!((world.paid, current(&world)), (1, DOLLAR - world.store.charged));
}

#[test]
fn a_snapshot_does_not_send_to_a_gate_that_its_original_has_used() {
    // The snapshot has a large gate and no money, so no spend of its own would show that it is old.
    let mut world = funded(DOLLAR + FEE);
    world.call(DOLLAR, DOLLAR, false, Purpose::Call);
    rounds_until_running(&mut world, 1);
    world.store.fees.clear();
    world.store.settle(world.store.running()[0].0, DOLLAR);
    world.finish();
    world.deposit(CENT);
    let snapshot = world.backup();
    world.switch();
    upkeep(&mut world);
    world.restore(&snapshot);
    world.fund_a_code_of(1, 2 * CENT);
    upkeep(&mut world);
    assert_eq!(current(&world), 3 * CENT - fees(&world) * FEE);
}

#[test]
fn a_lane_that_is_smaller_than_its_fees_stays_behind_and_counts_as_expired() {
    let mut world = funded(DOLLAR);
    world.deposit(2 * FEE);
    world.switch();
    upkeep(&mut world);
    let totals = world.totals();
    assert_eq!((totals.balance, totals.expired), (DOLLAR - 2 * FEE, 2 * FEE));
    world.kill();
    assert_eq!(world.lanes.upkeep(true, &world.scene()), Plan::Nothing);
}

#[test]
fn a_lane_that_had_expired_before_crossing_is_not_taken_for_a_newer_copys() {
    let mut world = funded(DOLLAR);
    world.epoch = 365;
    world.deposit(CENT);
    world.switch();
    world.epoch += 1;
    upkeep(&mut world);
    let totals = world.totals();
    assert_eq!((totals.balance, totals.expired, totals.out_of_reach), (CENT - 5 * FEE, DOLLAR, 0));
}

/// Known issue: another copy may be crossing unseen, so three more fees go to a meeting.
#[test]
#[should_panic(expected = "a gate costs 5 fees")]
fn a_gate_costs_two_fees_also_where_deposits_are_unsearched() {
    let mut world = funded(DOLLAR);
    world.call(CENT, CENT, true, Purpose::Call);
    world.finish();
    world.may_miss_a_deposit = true;
    let with_merges = fees(&world) + 2 * (world.totals().lanes as u64 - 1);
    world.switch();
    upkeep(&mut world);
    let for_the_gate = fees(&world) - with_merges;
    assert_eq!(for_the_gate, 2, "a gate costs {for_the_gate} fees");
}

#[test]
fn a_backup_that_cannot_follow_its_lanes_finds_the_money_behind_the_gates() {
    let mut world = funded(DOLLAR);
    let backup = world.backup();
    world.epoch = 300;
    upkeep(&mut world);
    world.switch();
    upkeep(&mut world);
    let before = current(&world);
    world.epoch = 666;
    world.store.forget_before(301);
    world.restore(&backup);
    world.lanes.fall_behind();
    world.start(Goal::Check(world.now));
    world.finish();
    assert_eq!(current(&world), before);
}

#[test]
fn lanes_too_large_to_merge_cross_one_after_the_other() {
    let large = Money::MAX.nanos();
    let mut world = funded(large);
    [large - 1, large / 2, DOLLAR].into_iter().for_each(|amount| world.deposit(amount));
    world.switch();
    upkeep(&mut world);
    assert_eq!(current(&world), world.store.deposited - world.store.charged);
}

#[test]
fn a_call_that_the_switch_left_in_doubt_can_be_closed_while_the_wallet_catches_up() {
    for is_a_backup in [false, true] {
        let mut world = funded(DOLLAR);
        let (lane, backup) = (*world.lanes.lanes.keys().next().unwrap(), world.backup());
        world.call(CENT, CENT, false, Purpose::Call);
        world.finish();
        world.deposit(DOLLAR);
        if is_a_backup {
            world.restore(&backup);
            upkeep(&mut world);
        }
        let reserve = Money::from_nanos(CENT).unwrap();
        begun(&mut world, Step::Pay { lane, reserve, purpose: Purpose::Call }, 1);
        world.switch();
        world.lanes.catch_up_to_cross(&world.scene());
        begun(&mut world, Step::Turn { lane, purpose: Purpose::Cancel }, 2);
    }
}

#[test]
fn a_wallet_that_is_killed_every_24_spends_still_crosses_and_wastes_little() {
    let mut world = funded(DOLLAR);
    (1..64).for_each(|_| world.deposit(CENT));
    world.switch();
    let mut kills = 0;
    while current(&world) < world.store.deposited - world.store.charged {
        assert!(kills < 40, "it makes no progress");
        let last = fees(&world) + 24;
        world.start(Goal::Upkeep);
        while world.tasks() > 0 && fees(&world) < last {
            world.round(true);
        }
        world.kill();
        kills += 1;
    }
    let needed = 2 * 63 + 2 * world.lanes.used_gates.len() as u64;
    assert!(fees(&world) <= needed + kills * 2 * limits::CROSSING_MERGES as u64);
}

#[test]
fn a_source_that_expires_with_its_merge_on_the_way_does_not_hold_up_the_crossing() {
    let mut world = funded(CENT);
    world.epoch = 300;
    world.deposit(DOLLAR);
    world.switch();
    world.epoch = 366;
    world.start(Goal::Upkeep);
    while world
        .network
        .iter()
        .all(|message| message.draft.send.is_none_or(|it| it.1 == Money::ZERO))
    {
        world.round(true);
    }
    world.kill();
    world.epoch += 1;
    world.call(CENT, CENT, false, Purpose::Call);
    world.finish();
    assert_eq!((world.paid, current(&world)), (1, DOLLAR + CENT - world.store.charged));
}
