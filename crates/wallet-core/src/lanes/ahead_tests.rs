//! A wallet that stays running, and gets lanes ready for the calls that it expects.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::tests::{CENT, DOLLAR, funded, rounds_until_running, run_with_faults_in};
use super::*;
use crate::model::{FEE, Goal, World, money};

fn running(amount: u64) -> World {
    let mut world = funded(amount);
    world.works_ahead = true;
    world
}

fn fees(world: &World) -> u64 {
    world.store.fees.values().sum()
}

fn bulk(world: &World) -> u64 {
    world.lanes.lanes.values().map(Lane::value).max().unwrap()
}

#[test]
fn money_is_conserved_through_any_faults_while_the_wallet_works_ahead() {
    let seeds = std::env::var("WALLET_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let run = |seed| {
        let world = run_with_faults_in(seed, false, |world| {
            (world.works_ahead, world.races_ahead) = (true, true)
        });
        let Totals { balance, pending, expired, unresolved, .. } = world.totals();
        let accounted = balance + expired + unresolved + world.store.charged;
        assert_eq!((accounted, pending), (world.store.deposited, 0), "seed {seed}");
        world.jobs_ahead
    };
    let jobs: usize = (0..seeds).into_par_iter().map(run).sum();
    assert!(jobs as u64 > 5 * seeds, "only {jobs} jobs were done ahead");
}

/// The provider sees a ticket before its spend only through a look-up.
#[test]
fn a_caller_without_pauses_alternates_between_lanes_and_nothing_is_looked_up() {
    let mut world = running(20 * DOLLAR);
    let mut lanes = Vec::new();
    for _ in 0..1000 {
        world.call(CENT, CENT, true, Purpose::Call);
        world.finish();
        lanes.push(lane_of(world.lanes.gives_way.unwrap().0));
    }
    assert!(lanes[1..].windows(2).all(|pair| pair[0] != pair[1]));
    assert_eq!((world.looks, world.totals().lanes, fees(&world)), (0, 3, 2));
}

#[test]
fn a_dollar_pays_for_190_half_cent_calls_with_few_fees() {
    for works_ahead in [false, true] {
        let mut world = funded(DOLLAR);
        world.works_ahead = works_ahead;
        for _ in 0..190 {
            world.call(CENT / 2, CENT, true, Purpose::Call);
            while world.tasks() > 0 {
                world.round(false);
                for (id, ..) in world.store.running() {
                    world.store.settle(id, CENT / 2);
                }
            }
        }
        println!("{} fees", fees(&world));
        assert!(world.paid == 190 && fees(&world) <= 38, "{:?}", world.store.fees);
    }
}

#[test]
fn most_of_the_money_stays_in_one_lane_however_calls_pile_up() {
    for together in [1, 4, 100] {
        let mut world = running(20 * DOLLAR);
        for calls in (together..=100).step_by(together) {
            (0..together).for_each(|_| world.call(CENT, CENT, true, Purpose::Call));
            while world.store.running().iter().filter(|(.., is_call)| *is_call).count() < calls {
                world.round(false);
            }
        }
        world.finish();
        assert!(bulk(&world) > 11 * DOLLAR, "{together}: {}", bulk(&world));
    }
}

#[test]
fn money_that_barely_goes_round_does_so_however_slowly_lanes_are_opened() {
    for (most_opened, cents) in [1, 2, 3, 4, 8, 30]
        .into_iter()
        .flat_map(|most| (90..130).step_by(13).map(move |cents| (most, cents)))
    {
        let mut world = funded(cents * CENT);
        world.most_opened = most_opened;
        world.call(CENT, CENT, true, Purpose::Call);
        rounds_until_running(&mut world, 1);
        (0..63).for_each(|_| world.call(CENT, CENT, true, Purpose::Call));
        (0..500).for_each(|_| world.round(false));
        assert_eq!(world.store.running().len(), 64, "{most_opened} at once from {cents} cents");
    }
}

#[test]
fn signed_spends_lock_little_more_than_their_reserves() {
    let mut world = funded(100 * DOLLAR);
    for _ in 0..500 {
        world.call(10 * CENT, 10 * CENT, true, Purpose::Signed);
        (0..9).for_each(|_| world.round(true));
        world.now -= 800;
    }
    assert_eq!((world.tasks(), world.short, world.totals().pending), (0, 0, 50 * DOLLAR));
}

#[test]
fn scattered_money_is_merged_in_a_tree() {
    let mut world = funded(DOLLAR);
    (1..64).for_each(|_| world.deposit(DOLLAR));
    world.call(63 * DOLLAR, 63 * DOLLAR, false, Purpose::Call);
    let mut two = funded(DOLLAR);
    two.deposit(DOLLAR);
    two.call(3 * DOLLAR / 2, 3 * DOLLAR / 2, false, Purpose::Call);
    let until_paid =
        |world: &mut World| (1..).find(|_| (world.round(true), world.paid == 1).1).unwrap();
    assert!(until_paid(&mut world) <= 6 * until_paid(&mut two));
    assert_eq!(fees(&world), 2 * 63);
}

#[test]
fn sixteen_lanes_are_ready_before_sixteen_expected_calls_come() {
    let mut world = running(20 * DOLLAR);
    world.start(Goal::Ahead(money(CENT), 16));
    world.finish();
    assert_eq!(world.store.charged, 16 * FEE);
    world.works_ahead = false;
    (0..16).for_each(|_| world.call(CENT, CENT, true, Purpose::Call));
    assert_eq!((rounds_until_running(&mut world, 16), fees(&world)), (3, 16));
}

#[test]
fn one_look_up_tells_an_old_copy_of_a_wallet_that_alternates() {
    for seed in 0..100 {
        let mut world = World::new(seed, 365);
        world.deposit(20 * DOLLAR);
        for _ in 0..30 {
            let snapshot = world.backup();
            let tier = *[CENT / 10, CENT, CENT, 10 * CENT, DOLLAR].choose(&mut world.rng).unwrap();
            world.works_ahead = world.rng.random_ratio(3, 4);
            world.call(tier, tier, true, Purpose::Call);
            world.finish();
            let (truth, lanes) = (world.totals(), world.lanes.clone());
            world.restore(&snapshot);
            world.now += 1;
            world.start(Goal::Check(world.now));
            world.finish();
            assert_eq!(world.totals(), truth, "seed {seed}");
            world.lanes = lanes;
        }
    }
}
