//! One copy's way from generation to generation, and into notes.

use super::*;
use crate::model::Store;

/// On even seeds backups are put back, and on odd ones credit expires.
fn after_a_storm(seed: u64, prepare: fn(&mut World)) -> World {
    let (restores, switches) = (seed.is_multiple_of(2), seed % 4 < 2);
    let mut world = World::new(seed, if restores { 1000 } else { 6 });
    world.deposit(DOLLAR);
    prepare(&mut world);
    let weather =
        Weather { restores, switches, payouts: seed.is_multiple_of(3), has_a_twin: false };
    run_in(&mut world, weather);
    world.switch_to_notes();
    run_in(&mut world, Weather { switches: false, ..weather });
    // Nobody tells it that it may be behind.
    world.kill();
    world.gateways = crate::model::Gateways::Honest;
    tend(&mut world);
    world
}

#[track_caller]
fn assert_all_has_crossed(world: &World) {
    let Totals { balance, pending, expired, unresolved, .. } = world.totals();
    let (store, withdrawn) = (&world.store, world.lanes.withdrawn());
    assert_eq!((balance, pending), (0, 0), "money is stuck");
    assert_eq!(withdrawn, store.payouts.values().sum::<u64>());
    let gone = expired + unresolved + store.charged + store.lost_at_meetings;
    assert_eq!(store.bridged + withdrawn + gone, store.deposited);
    let mut left = world.lanes.lanes.values().filter(|lane| lane.is_left_behind());
    assert!(left.all(|lane| lane.value() <= 2 * FEE), "money has no gate");
    assert_eq!(world.lanes.import(&Run::default(), &world.scene()), Plan::Done);
}

#[test]
fn money_is_conserved_and_all_reaches_notes_through_any_faults() {
    let runs = for_each_seed(2000, |seed| {
        let world = after_a_storm(seed, |_| {});
        assert_all_has_crossed(&world);
        let Store { fees, payouts, lapses, .. } = &world.store;
        let merges = fees.get("Merge").map_or(0, |it| *it as usize);
        [world.paid, merges, world.lanes.bridges().len(), 20 * payouts.len(), 20 * lapses]
    });
    let sums = [0, 1, 2, 3, 4].map(|at| runs.iter().map(|run| run[at]).sum::<usize>());
    println!("calls, merges, gates, and 20 times the payouts and lapses: {sums:?}");
    assert!(sums.iter().all(|sum| *sum > runs.len()), "the faults left too little to check");
}

#[test]
fn a_false_paid_out_takes_no_money() {
    // On even seeds backups are put back, and a claim that a backup has forgotten is a copy's.
    let lies = for_each_seed(200, |seed| {
        let world = after_a_storm(6 * seed + 1, |it| it.gateways = crate::model::Gateways::Lying);
        assert_all_has_crossed(&world);
        world.lies
    });
    assert!(lies.iter().sum::<usize>() > 2 * lies.len());
}

#[test]
fn two_copies_bring_all_into_notes_through_any_faults() {
    for_each_seed(500, |seed| {
        let lifetime = [8, 1000][seed as usize % 2];
        let mut world = World::new(seed, lifetime);
        world.may_miss_a_deposit = seed.is_multiple_of(5);
        world.deposit(DOLLAR);
        let weather =
            |switches| Weather { restores: true, switches, has_a_twin: true, payouts: false };
        run_in(&mut world, weather(seed.is_multiple_of(3)));
        world.switch_to_notes();
        for _ in 0..2 {
            run_in(&mut world, weather(false));
            if world.notes_since.is_some_and(|it| world.epoch < it + world.code_lifetime()) {
                world.fund_a_code_of(world.notes_since.unwrap() - 1, DOLLAR / 3);
            }
        }
        world.kill();
        world.lanes.fall_behind();
        world.accepts_losses = true;
        tend(&mut world);
        let store = &world.store;
        let left: u64 = store.unspent().map(|(_, value)| value).sum();
        if lifetime == 1000 {
            let gone = store.bridged + store.charged + store.lost_at_meetings;
            assert!(store.deposited <= gone + left, "money has vanished");
            assert!(store.unspent().all(|(_, value)| value <= 4 * FEE + 2), "money is stuck");
        }
    });
}

#[test]
fn deposits_in_several_lanes_end_in_purses_for_the_usual_fees() {
    let mut world = funded(DOLLAR);
    world.deposit(CENT);
    world.switch_to_notes();
    tend(&mut world);
    // Two to merge and one for each gate. The purses pay for spending those.
    assert_eq!(world.store.bridged, DOLLAR + CENT - 4 * FEE);
    assert_eq!((world.lanes.held(), world.lanes.remainder(&world.scene())), (0, None));
}

#[test]
fn a_deposit_of_notes_that_0_3_1_took_for_a_lane_goes_to_the_purses_once() {
    let mut world = funded(DOLLAR);
    world.switch_to_notes();
    let (since, cent) = (world.notes_since, Money::from_nanos(CENT).unwrap());
    world.lanes.deposit(TicketId::first(since.unwrap(), 7), cent);
    assert_eq!([0, 1].map(|_| world.lanes.hand_over(since)), [CENT, 0]);
    assert_eq!(world.lanes.held(), DOLLAR);
}

#[test]
fn one_deposit_crosses_for_two_fees() {
    let mut world = funded(DOLLAR);
    world.switch();
    world.run(Goal::Import);
    assert_eq!(
        (current(&world), world.store.fees),
        (DOLLAR - 2 * FEE, [("Cross".into(), 2)].into())
    );
}

#[test]
fn several_deposits_in_64_lanes_cross_whole_and_fill_the_largest_gates() {
    let mut world = funded(20 * DOLLAR);
    let bulk = holding(&world, 20 * DOLLAR);
    [5 * DOLLAR, CENT, DOLLAR].into_iter().for_each(|amount| world.deposit(amount));
    (0..60).for_each(|_| split(&mut world, bulk, 20 * CENT));
    let call = acted(&mut world, Act::Call(2 * DOLLAR), bulk, 1);
    assert!(world.store.claim(&call, 1));
    world.store.settle(call.draft.ticket, 2 * DOLLAR);
    world.switch();
    world.run(Goal::Import);
    assert_eq!((fees(&world), world.lanes.used_gates.len()), (60 + 2 * 63 + 2 * 2, 2));
    assert_eq!(current(&world), world.store.deposited - world.store.charged);
}

#[test]
fn nothing_is_sent_to_a_gate_while_a_call_is_running() {
    let mut world = funded(DOLLAR);
    world.deposit(CENT);
    let lane = holding(&world, CENT);
    let call = acted(&mut world, Act::Call(CENT), lane, 1);
    assert!(world.store.claim(&call, 1));
    world.switch();
    world.start(Goal::Import);
    while world.tasks() > 0 {
        world.step(0, false);
    }
    assert_eq!((fees(&world), world.network.len()), (0, 0));
    tend(&mut world);
    assert_eq!(current(&world), world.store.deposited - world.store.charged);
}

#[test]
fn a_snapshot_does_not_send_to_a_gate_that_its_original_has_used() {
    // The snapshot has a large gate and no money, so no spend of its own would show that it is old.
    let mut world = funded(DOLLAR);
    let lane = holding(&world, DOLLAR);
    let call = acted(&mut world, Act::Call(DOLLAR), lane, 1);
    assert!(world.store.claim(&call, 1));
    world.store.settle(call.draft.ticket, DOLLAR);
    world.run(Goal::Follow);
    world.deposit(CENT);
    let snapshot = world.backup();
    world.switch();
    world.run(Goal::Import);
    world.restore(&snapshot);
    world.fund_a_code_of(1, 2 * CENT);
    world.run(Goal::Import);
    assert_eq!(current(&world), 3 * CENT - fees(&world) * FEE);
}

#[test]
fn a_lane_whose_shard_is_down_keeps_no_other_from_being_merged() {
    let mut world = funded(DOLLAR);
    (1..4).for_each(|cents| world.deposit(cents * CENT));
    world.switch();
    world.start(Goal::Import);
    while world.network.is_empty() {
        world.round();
    }
    world.step(0, true);
    world.finish();
    assert_eq!((world.totals().lanes, world.lanes.used_gates.len()), (2, 0));
    tend(&mut world);
    assert_eq!(current(&world), world.store.deposited - world.store.charged);
}

#[test]
fn a_wallet_that_slept_through_two_switches_crosses_twice() {
    let mut world = funded(DOLLAR);
    world.switch();
    world.deposit(CENT);
    world.switch();
    world.run(Goal::Import);
    // Two for the first bridge, two to merge, and two for each gate of the second.
    assert_eq!((fees(&world), current(&world)), (8, DOLLAR + CENT - 8 * FEE));
}

#[test]
fn a_lane_that_is_smaller_than_its_fees_stays_behind_and_counts_as_expired() {
    let mut world = funded(DOLLAR);
    world.deposit(2 * FEE);
    world.switch();
    world.run(Goal::Import);
    let totals = world.totals();
    assert_eq!((totals.balance, totals.expired), (DOLLAR - 2 * FEE, 2 * FEE));
    world.kill();
    assert_eq!(world.lanes.import(&Run::default(), &world.scene()), Plan::Done);
}

#[test]
fn a_lane_that_had_expired_before_crossing_is_not_taken_for_a_newer_copys() {
    let mut world = funded(DOLLAR);
    world.epoch = 365;
    world.deposit(CENT);
    world.switch();
    world.epoch += 1;
    world.run(Goal::Import);
    let totals = world.totals();
    assert_eq!((totals.balance, totals.expired, totals.out_of_reach), (CENT - 5 * FEE, DOLLAR, 0));
}

/// Known issue: another copy may be crossing unseen, so three more fees go to a meeting.
#[test]
#[should_panic(expected = "a gate costs 5 fees")]
fn a_gate_costs_two_fees_also_where_deposits_are_unsearched() {
    let mut world = funded(DOLLAR);
    small_call(&mut world);
    world.may_miss_a_deposit = true;
    let with_merges = fees(&world) + 2 * (world.totals().lanes as u64 - 1);
    world.switch();
    world.run(Goal::Import);
    let for_the_gate = fees(&world) - with_merges;
    assert_eq!(for_the_gate, 2, "a gate costs {for_the_gate} fees");
}

#[test]
fn a_backup_that_cannot_follow_its_lanes_finds_the_money_behind_the_gates() {
    let mut world = funded(DOLLAR);
    let backup = world.backup();
    world.epoch = 300;
    world.run(Goal::Import);
    world.switch();
    world.run(Goal::Import);
    let before = current(&world);
    world.epoch = 666;
    world.store.forget_before(301);
    world.restore(&backup);
    world.lanes.fall_behind();
    world.run(Goal::Follow);
    assert_eq!(current(&world), before);
}

#[test]
fn lanes_too_large_to_merge_cross_one_after_the_other() {
    let large = Money::MAX.nanos();
    let mut world = funded(large);
    [large - 1, large / 2, DOLLAR].into_iter().for_each(|amount| world.deposit(amount));
    world.switch();
    world.run(Goal::Import);
    assert_eq!(current(&world), world.store.deposited - world.store.charged);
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
        world.start(Goal::Import);
        while world.tasks() > 0 && fees(&world) < last {
            world.round();
        }
        world.kill();
        kills += 1;
    }
    let needed = 2 * 63 + 2 * world.lanes.used_gates.len() as u64;
    assert!(fees(&world) <= needed + kills * 2);
}

#[test]
fn a_source_that_expires_with_its_merge_on_the_way_does_not_hold_up_the_crossing() {
    let mut world = funded(CENT);
    world.epoch = 300;
    world.deposit(DOLLAR);
    world.switch();
    world.epoch = 366;
    world.start(Goal::Import);
    while world
        .network
        .iter()
        .all(|message| message.draft.send.is_none_or(|it| it.1 == Money::ZERO))
    {
        world.round();
    }
    world.kill();
    world.epoch += 1;
    small_call(&mut world);
    assert_eq!((world.paid, current(&world)), (1, DOLLAR + CENT - world.store.charged));
}
