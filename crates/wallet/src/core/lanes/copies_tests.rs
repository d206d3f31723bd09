//! Copies of one wallet: backups that are too old, and two that are in use at once.
//!
//! The model's store refuses to see a transfer destroyed, so each test checks that too.

use quietmeter_credit::State;
use quietmeter_protocol::Refund;
use rand::RngExt;

use super::crossing_tests::current;
use super::tests::{CENT, DOLLAR, Weather, accepted, begun, funded, run_in};
use super::*;
use crate::core::model::{FEE, Goal, World, money};

type Backup = (Lanes, Vec<TicketId>);

/// Upkeep passes over a lane that has just failed, and waits before it asks again.
fn tend(world: &mut World) {
    for _ in 0..3 {
        world.now += 10_000_000;
        world.start(Goal::Upkeep);
        world.finish();
    }
}

/// One built-in call, decided at once.
fn turn(world: &mut World, step: Step) -> Settled {
    let salt = world.rng.random();
    let message = begun(world, step, salt);
    accepted(world, &message)
}

fn renew(world: &mut World, lane: LaneId) {
    turn(world, Step::Turn { lane, purpose: Purpose::Renew });
}

/// Both halves of a merge, or with an `amount` of a refill.
fn merge(world: &mut World, source: LaneId, target: LaneId, amount: Option<u64>) {
    let hold = turn(world, Step::Hold { target, source }).hold.unwrap();
    turn(world, Step::Merge(amount.map_or(hold, |amount| hold.limited_to(money(amount)))));
}

fn holding(world: &World, value: u64) -> LaneId {
    world.lanes.lanes.values().find(|lane| lane.value() == value).unwrap().id()
}

fn small_call(world: &mut World) {
    world.call(CENT, CENT, false, Purpose::Call);
    world.finish();
}

/// As a file that is put back, and so knows that it is a copy.
fn put_back(world: &mut World, backup: &Backup) {
    world.restore(backup);
    world.lanes.fall_behind();
}

#[track_caller]
fn assert_all_is_spendable(world: &mut World) {
    tend(world);
    assert_eq!(current(world), world.store.deposited - world.store.charged);
}

/// A backup that cannot follow the lane of the `old` deposit, which is still alive, and a `young` deposit.
fn too_old(old: u64, young: u64) -> (World, Backup, LaneId, LaneId) {
    let mut world = funded(old);
    let (backup, old) = (world.backup(), holding(&world, old));
    for epoch in [2, 200, 400] {
        world.epoch = epoch;
        renew(&mut world, old);
    }
    world.store.forget_before(30);
    world.deposit(young);
    let young = holding(&world, young);
    (world, backup, old, young)
}

#[test]
fn two_copies_of_any_age_destroy_no_money_through_any_faults() {
    use rayon::prelude::*;
    let seeds = std::env::var("WALLET_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let run = |seed: u64| {
        let lifetime = [3, 4, 8, 1000][seed as usize / 2 % 4];
        let switches = seed.is_multiple_of(2);
        let mut world = World::new(seed, lifetime);
        world.deposit(DOLLAR);
        run_in(&mut world, Weather { restores: true, switches, has_a_twin: true });
        world.kill();
        world.lanes.fall_behind();
        tend(&mut world);
        let Totals { balance, pending, expired, unresolved, .. } = world.totals();
        let (held, alive) = (balance + pending, world.store.alive(world.epoch, lifetime));
        if !world.store.collisions.is_empty() {
            return (1, 1);
        }
        assert!(held <= alive, "it counts money that is gone");
        assert!(alive <= held + expired + unresolved, "money has vanished");
        (u64::from(world.lanes.has_lost_track()), 0)
    };
    let run =
        |seed| std::panic::catch_unwind(|| run(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
    let add = |one: (u64, u64), other: (u64, u64)| (one.0 + other.0, one.1 + other.1);
    let (lost_track, collided) = (0..seeds).into_par_iter().map(run).reduce(|| (0, 0), add);
    println!("a copy lost track in {lost_track} runs, and two met at a gate in {collided}");
    assert!(collided <= seeds / 1000);
    assert!(lost_track > seeds / 20, "the faults left too little to check");
}

#[test]
fn a_call_from_a_copy_between_the_halves_of_a_merge_destroys_nothing() {
    let mut world = funded(10 * DOLLAR);
    world.deposit(DOLLAR);
    let (source, target) = (holding(&world, 10 * DOLLAR), holding(&world, DOLLAR));
    let backup = world.backup();
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    let late = begun(&mut world, Step::Merge(hold), 1);
    put_back(&mut world, &backup);
    small_call(&mut world);
    world.store.claim(&late, world.epoch);
    world.finish();
    world.lanes.fall_behind();
    assert_eq!(world.paid, 1);
    assert_all_is_spendable(&mut world);
}

#[test]
fn a_copy_keeps_a_hold_whose_source_has_expired_with_its_merge_on_the_way() {
    let mut world = funded(10 * DOLLAR);
    world.epoch = 366;
    world.deposit(DOLLAR);
    let (source, target) = (holding(&world, 10 * DOLLAR), holding(&world, DOLLAR));
    let backup = world.backup();
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    let late = begun(&mut world, Step::Merge(hold), 1);
    world.epoch += 1;
    put_back(&mut world, &backup);
    small_call(&mut world);
    world.store.claim(&late, world.epoch);
    world.finish();
    world.lanes.fall_behind();
    assert_eq!(world.paid, 1);
    assert_all_is_spendable(&mut world);
}

#[test]
fn a_backup_that_cannot_follow_a_merges_source_still_takes_in_its_transfer() {
    for amount in [None, Some(DOLLAR / 2)] {
        let (mut world, backup, old, young) = too_old(100 * DOLLAR, DOLLAR);
        merge(&mut world, old, young, amount);
        let newer = world.backup();
        put_back(&mut world, &backup);
        small_call(&mut world);
        assert!(world.paid == 1 && world.totals().balance > DOLLAR + DOLLAR / 3);
        put_back(&mut world, &newer);
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn a_hold_for_a_source_out_of_reach_ends_once_no_second_half_can_arrive() {
    let (mut world, backup, source, target) = too_old(100 * DOLLAR, DOLLAR);
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    world.epoch += 1;
    let (late, newer) = (begun(&mut world, Step::Merge(hold), 1), world.backup());
    put_back(&mut world, &backup);
    for paid in [0, 1] {
        world.epoch += 1;
        small_call(&mut world);
        assert_eq!(world.paid, paid);
    }
    assert!(!world.store.claim(&late, world.epoch));
    world.restore(&newer);
    assert_eq!(world.lanes.draft(Step::Merge(hold), &world.scene(), TicketId::first(1, 0)), None);
}

#[test]
fn the_secret_alone_follows_a_young_deposit_into_an_old_lane() {
    for later_calls in 0..3 {
        let (mut world, _, old, young) = too_old(20 * DOLLAR, 10 * DOLLAR);
        merge(&mut world, young, old, None);
        (0..later_calls).for_each(|_| small_call(&mut world));
        put_back(&mut world, &Backup::default());
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn the_secret_alone_finds_what_an_old_lane_split_off_between_two_merges() {
    let (mut world, _, old, young) = too_old(DOLLAR, 10 * DOLLAR);
    merge(&mut world, young, old, Some(9 * DOLLAR));
    turn(&mut world, Step::Split { lane: old, amount: money(8 * DOLLAR) });
    merge(&mut world, young, old, None);
    put_back(&mut world, &Backup::default());
    assert_all_is_spendable(&mut world);
}

#[test]
fn money_sent_to_a_lane_that_cannot_be_found_counts_as_out_of_reach() {
    let (mut world, backup, target, source) = too_old(20 * DOLLAR, 10 * DOLLAR);
    let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
    world.epoch += 1;
    turn(&mut world, Step::Merge(hold));
    // The first half is forgotten an epoch before the second.
    world.store.forget_before(world.epoch);
    put_back(&mut world, &backup);
    tend(&mut world);
    let totals = world.totals();
    assert_eq!([totals.out_of_reach, totals.expired], [30 * DOLLAR - FEE; 2]);
}

#[test]
fn a_backup_that_is_too_old_leaves_the_gates_that_a_newer_one_needs() {
    // What the old and the young deposit were, and what the old has since sent to the young.
    for (old, young, sent) in [(100, 1, 0), (1, 100, 0), (100, 1, 30), (100, 60, 70)] {
        let (mut world, backup, old, young) = too_old(old * DOLLAR, young * DOLLAR);
        if sent > 0 {
            merge(&mut world, old, young, Some(sent * DOLLAR));
            renew(&mut world, young);
        }
        let newer = world.backup();
        world.switch();
        put_back(&mut world, &backup);
        small_call(&mut world);
        assert_eq!(world.paid, 1, "what has a gate of its own pays on");
        put_back(&mut world, &newer);
        assert_all_is_spendable(&mut world);
    }
}

#[test]
fn a_snapshot_that_took_its_lane_for_expired_sends_to_no_gate_that_has_been_spent() {
    let (mut world, snapshot, old, young) = too_old(100 * DOLLAR, DOLLAR);
    merge(&mut world, young, old, None);
    world.switch();
    tend(&mut world);
    world.lanes = snapshot.0;
    world.kill();
    tend(&mut world);
    // Together they fit only the old deposit's gate.
    (0..2).for_each(|_| world.fund_a_code_of(400, 30 * DOLLAR));
    assert_all_is_spendable(&mut world);
}

#[test]
fn money_that_waits_for_a_gate_crosses_when_the_rest_is_given_up_or_before_it_expires() {
    for accepts_the_loss in [false, true] {
        let (mut world, backup, old, young) = too_old(100 * DOLLAR, DOLLAR);
        merge(&mut world, old, young, Some(30 * DOLLAR));
        renew(&mut world, young);
        world.switch();
        put_back(&mut world, &backup);
        tend(&mut world);
        let totals = world.totals();
        assert!(current(&world) < DOLLAR && totals.balance > 30 * DOLLAR, "{totals:?}");
        match accepts_the_loss {
            true => world.lanes.accept_loss(),
            false => world.epoch += 300,
        }
        tend(&mut world);
        assert!(current(&world) > 30 * DOLLAR);
    }
}

#[test]
fn no_gate_is_used_while_a_spend_of_an_expired_lane_may_yet_arrive() {
    let mut world = funded(10 * DOLLAR);
    let lane = holding(&world, 10 * DOLLAR);
    turn(&mut world, Step::Split { lane, amount: money(CENT) });
    world.epoch = 300;
    let small = holding(&world, CENT);
    renew(&mut world, small);
    world.switch();
    // The large lane's last epoch. The first half of its merge leaves, and is held up.
    world.epoch = 366;
    world.start(Goal::Upkeep);
    while world.network.is_empty() {
        world.round(true);
    }
    world.kill();
    world.epoch += 1;
    tend(&mut world);
    let late = world.network[0].clone();
    world.store.claim(&late, world.epoch);
    world.start(Goal::Cancel(world.now));
    world.finish();
    assert_all_is_spendable(&mut world);
}

/// Known issue: a copy has nothing to check the state of another copy's spend against.
#[test]
#[should_panic(expected = "an altered state is believed")]
fn a_state_that_the_provider_has_altered_is_refused_in_another_copys_spend_too() {
    let mut world = funded(DOLLAR);
    let (backup, lane) = (world.backup(), holding(&world, DOLLAR));
    let spent = world.lanes.lanes[&lane].ticket;
    renew(&mut world, lane);
    put_back(&mut world, &backup);
    let (_, ticket, state) = world.store.ticket(spent).unwrap();
    let ticket = RefundTicket { refund: Refund { state: 99.into(), ..ticket.refund }, ..ticket };
    let robbed = State { left: money(CENT), ..state };
    let settled = world.lanes.settle((spent, ticket, robbed), None, world.now);
    assert!(settled.is_err(), "an altered state is believed");
}

/// The first half of a merge as 0.3.0 makes it: a renewal, and a hold that only this copy knows of.
fn unmarked_hold(world: &mut World, source: LaneId, target: LaneId) -> Step {
    renew(world, target);
    let source = world.lanes.lanes[&source].ticket;
    let held = world.lanes.lanes.get_mut(&target).unwrap();
    held.held_for = Some(source);
    Step::Merge(holds::Hold { source, target: held.ticket, filed: world.epoch, amount: None })
}

/// Known issue: to a copy, the target of such a merge looks like any renewed lane.
#[test]
#[should_panic(expected = "money is sent to a ticket that is spent")]
fn a_call_from_a_copy_between_the_halves_of_an_unmarked_merge_destroys_nothing() {
    let mut world = funded(10 * DOLLAR);
    world.deposit(DOLLAR);
    let (source, target) = (holding(&world, 10 * DOLLAR), holding(&world, DOLLAR));
    let backup = world.backup();
    let second_half = unmarked_hold(&mut world, source, target);
    let late = begun(&mut world, second_half, 1);
    put_back(&mut world, &backup);
    small_call(&mut world);
    world.store.claim(&late, world.epoch);
    world.finish();
    world.lanes.fall_behind();
    assert_all_is_spendable(&mut world);
}

/// Known issue: nothing tells the backup which ticket to look up.
#[test]
#[should_panic(expected = "a transfer is left behind")]
fn a_backup_that_cannot_follow_an_unmarked_merges_source_still_takes_in_its_transfer() {
    let (mut world, backup, old, young) = too_old(100 * DOLLAR, DOLLAR);
    let second_half = unmarked_hold(&mut world, old, young);
    turn(&mut world, second_half);
    put_back(&mut world, &backup);
    small_call(&mut world);
    assert_all_is_spendable(&mut world);
}

/// What is lost if two copies cross, each of which can follow only one of two deposits.
fn lost_by_two_crossings(first_spends_its_gate: bool) -> u64 {
    let mut world = funded(10 * DOLLAR);
    world.deposit(10 * DOLLAR);
    let start = world.backup();
    let lanes: Vec<_> = world.lanes.lanes.keys().copied().collect();
    let [first, second] = [lanes[0], lanes[1]].map(|lane| {
        world.restore(&start);
        for epoch in [2, 200, 400] {
            world.epoch = epoch;
            renew(&mut world, lane);
        }
        world.backup()
    });
    world.store.forget_before(30);
    world.switch();

    put_back(&mut world, &first);
    world.start(Goal::Upkeep);
    let has_sent = |world: &World| world.lanes.lanes.values().any(Lane::is_gate);
    (0..1000).find(|_| (world.round(true), has_sent(&world)).1).expect("it sends to a gate");
    if first_spends_its_gate {
        tend(&mut world);
    }
    let first = world.backup();
    for copy in [second, first] {
        put_back(&mut world, &copy);
        tend(&mut world);
    }
    world.store.deposited - world.store.charged - world.store.alive(world.epoch, world.lifetime)
}

/// Known issue: the store shows a gate only once it is spent.
#[test]
#[should_panic(expected = "two copies sent to one gate")]
fn two_copies_that_each_lost_track_of_other_money_send_to_different_gates() {
    assert_eq!(lost_by_two_crossings(true), 0, "a gate that is spent can be seen");
    assert_eq!(lost_by_two_crossings(false), 0, "two copies sent to one gate");
}
