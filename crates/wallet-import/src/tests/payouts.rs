//! Payouts that earlier releases made, which the switch to notes finds redeemed or lets lapse.

use quietmeter_protocol::{PaidTo, VoucherId};

use super::*;
use crate::model::{Gateways, payee};

/// A wallet with $1 that has paid out 40 cents, and a backup from before that.
fn with_a_payout(gateways: Gateways, lifetime: u32, is_redeemed: bool) -> (World, Backup) {
    let mut world = World::new(1, lifetime);
    world.gateways = gateways;
    world.deposit(DOLLAR);
    let (backup, bulk) = (world.backup(), holding(&world, DOLLAR));
    split(&mut world, bulk, 40 * CENT);
    let lane = holding(&world, 40 * CENT);
    pay_out(&mut world, lane, is_redeemed);
    world.run(Goal::Follow);
    (world, backup)
}

/// The model's billing redeems those whose salts are even.
fn pay_out(world: &mut World, lane: LaneId, is_redeemed: bool) {
    let payout = acted(world, Act::PayOut, lane, u64::from(!is_redeemed));
    assert!(world.store.claim(&payout, world.epoch));
    world.store.settle(payout.draft.ticket, FEE);
}

#[track_caller]
fn assert_imports_all_but(world: &mut World, withdrawn: u64) {
    tend(world);
    assert_eq!(world.lanes.withdrawn(), withdrawn);
    assert_eq!(world.store.bridged + world.store.charged + withdrawn, DOLLAR);
}

#[test]
fn a_reference_stays_used_if_it_was_redeemed_and_is_free_if_it_has_lapsed() {
    for (is_redeemed, is_a_backup) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, backup) = with_a_payout(Gateways::Honest, 365, is_redeemed);
        let use_of = |world: &World, number| world.lanes.use_of(&payee(number), |_, _| number == 1);
        assert!(is_redeemed || use_of(&world, 1) == Some(Use::Undecided));
        world.switch_to_notes();
        if is_a_backup {
            world.restore(&backup);
        }
        assert_imports_all_but(&mut world, if is_redeemed { 40 * CENT } else { 0 });
        assert_eq!(use_of(&world, 1), is_redeemed.then_some(Use::Paid(money(40 * CENT), None)));
        assert_eq!(use_of(&world, 2), None);
    }
}

#[test]
fn a_redeemed_payout_with_a_random_salt_is_known_by_whom_it_paid() {
    let (mut world, backup) = with_a_payout(Gateways::OfAnOldWallet, 365, true);
    let ticket = *world.store.payouts.keys().next().unwrap();
    world.restore(&backup);
    world.start(Goal::Follow);
    while !world.lanes.is_next(ticket) {
        world.round();
    }
    world.lanes.was_paid_to(ticket, PaidTo::new(VoucherId([1; 32]), &payee(1)));
    world.finish();
    let uses = [1, 2].map(|it| world.lanes.use_of(&payee(it), |_, _| true).is_some());
    assert_eq!((world.lanes.withdrawn(), uses), (40 * CENT, [true, false]));
}

#[test]
fn a_lapsed_payout_comes_back_although_a_reopened_shard_has_forgotten_it() {
    let (mut world, _) = with_a_payout(Gateways::Honest, 12, false);
    world.switch_to_notes();
    world.store.has_lost_payouts = true;
    assert_imports_all_but(&mut world, 0);
}

#[test]
fn a_payout_that_lapsed_at_the_switch_comes_back_after_its_own_lifetime() {
    let (mut world, _) = with_a_payout(Gateways::Honest, 12, false);
    world.epoch += 7;
    world.run(Goal::Import);
    world.switch_to_notes();
    world.epoch += 8;
    world.store.forget_before(world.epoch - 13);
    assert_imports_all_but(&mut world, 0);
}

#[test]
fn a_forgotten_payout_with_no_counterfoil_is_shown_as_in_doubt() {
    let (mut world, _) = with_a_payout(Gateways::Old, 12, false);
    (world.gateways, world.epoch) = (Gateways::Honest, 20);
    world.switch_to_notes();
    world.store.forget_before(6);
    tend(&mut world);
    assert_eq!([world.lanes.withdrawn(), world.lanes.withdrawn_in_doubt()], [40 * CENT; 2]);
}

#[test]
fn a_backup_counts_the_payout_that_it_missed_and_does_not_spend_it() {
    for (gateways, is_redeemed) in
        [(Gateways::Honest, false), (Gateways::Honest, true), (Gateways::Old, false)]
    {
        let (mut world, backup) = with_a_payout(gateways, 365, is_redeemed);
        world.restore(&backup);
        world.run(Goal::Follow);
        let (Totals { balance, pending, .. }, withdrawn) =
            (world.totals(), world.lanes.withdrawn());
        let unproved = if gateways == Gateways::Old { 40 * CENT } else { 0 };
        assert_eq!(
            (balance, pending, withdrawn),
            (60 * CENT - FEE, unproved, 40 * CENT - unproved)
        );
    }
}

#[test]
fn a_backup_counts_all_of_a_payout_that_it_finds_before_the_merge_that_funded_it() {
    for seed in 0..16 {
        let mut world = World::new(seed, 365);
        world.deposit(2 * CENT + FEE);
        world.deposit(2 * CENT + FEE);
        let backup = world.backup();
        // Catching up goes through the lanes in this order.
        let [target, source] = [0, 1].map(|at| lane_of(world.lanes.tickets().nth(at).unwrap()));
        let hold = turn(&mut world, Step::Hold { target, source }).hold.unwrap();
        turn(&mut world, Step::Merge(hold));
        pay_out(&mut world, target, seed % 2 == 0);
        put_back(&mut world, &backup);
        world.run(Goal::Follow);
        assert_eq!(world.lanes.withdrawn(), 4 * CENT, "seed {seed}");
    }
}

#[test]
fn a_copy_of_any_age_counts_no_payout_twice() {
    for_each_seed(1000, |seed| {
        let mut world = World::new(seed, [3, 4, 8][seed as usize % 3]);
        world.deposit(DOLLAR);
        let first = world.backup();
        run_in(&mut world, Weather { switches: true, payouts: true, ..Weather::default() });
        world.finish();
        world.store.forget_before(world.epoch.saturating_sub(world.lifetime + 1));
        world.restore(&first);
        for _ in 0..2 {
            world.lanes.fall_behind();
            world.run(Goal::Follow);
        }
        assert!(world.lanes.withdrawn() <= world.store.payouts.values().sum());
    });
}
