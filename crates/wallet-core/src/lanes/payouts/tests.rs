use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{PaidTo, VoucherId};

use crate::lanes::tests::{
    CENT, DOLLAR, Weather, accepted, begun, funded, run_in, run_with_faults_in,
};
use crate::lanes::{Lanes, Purpose, Refusal, Step, Totals, lane_of};
use crate::model::{FEE, Gateways, Goal, World, money, payee};

fn withdraw(world: &mut World, payee: u64, amount: u64) {
    world.start(Goal::Withdraw(payee, money(amount), world.now));
    world.finish();
}

#[test]
fn money_is_conserved_and_a_payee_gets_one_payout_through_any_faults() {
    use rayon::prelude::*;
    let seeds = std::env::var("WALLET_SEEDS").map_or(500, |seeds| seeds.parse().unwrap());
    let run = |seed: u64| {
        let mut world = run_with_faults_in(seed, seed % 4 < 2, |world| world.payees = 30);
        for _ in 0..3 {
            world.now += 10_000_000;
            world.start(Goal::Upkeep);
            world.finish();
        }
        let Totals { balance, pending, expired, unresolved, .. } = world.totals();
        let store = &world.store;
        let paid_out: u64 = store.payouts.values().map(|(_, amount)| amount).sum();
        let all = balance + expired + unresolved + store.charged + paid_out;
        assert_eq!((all, pending), (store.deposited, 0), "seed {seed}");
        let payees = store.payouts.values().map(|(digest, _)| *digest.as_bytes());
        assert_eq!(BTreeSet::from_iter(payees).len(), store.payouts.len(), "seed {seed}");
        assert_eq!(world.lanes.withdrawn(), paid_out, "seed {seed}");
        (store.payouts.len(), store.lapses)
    };
    let add = |one: (usize, usize), other: (usize, usize)| (one.0 + other.0, one.1 + other.1);
    let (payouts, lapses) = (0..seeds).into_par_iter().map(run).reduce(|| (0, 0), add);
    println!("{payouts} payouts, and {lapses} that lapsed");
    assert!(payouts.min(10 * lapses) as u64 > seeds, "the faults left too little to check");
}

#[test]
fn a_copy_of_any_age_counts_no_payout_twice() {
    use rayon::prelude::*;
    let seeds = std::env::var("WALLET_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let counts_too_much = |seed: &u64| {
        let mut world = World::new(*seed, [3, 4, 8][*seed as usize % 3]);
        world.deposit(DOLLAR);
        let first = world.backup();
        world.payees = 30;
        run_in(
            &mut world,
            Weather { restores: false, switches: true, has_a_twin: false, is_tended: false },
        );
        world.finish();
        world.store.forget_before(world.epoch.saturating_sub(world.lifetime + 1));
        world.restore(&first);
        for _ in 0..2 {
            world.now += 10_000_000;
            world.lanes.fall_behind();
            let check = Goal::Check(world.now);
            run(&mut world, check);
        }
        world.lanes.withdrawn() > world.store.payouts.values().map(|(_, amount)| amount).sum()
    };
    let wrong: Vec<_> = (0..seeds).into_par_iter().filter(counts_too_much).collect();
    assert_eq!(wrong, [0; 0]);
}

#[test]
fn a_whole_deposit_leaves_for_nothing_and_a_part_for_one_fee() {
    for (amount, fees) in [(DOLLAR, 0), (CENT, FEE)] {
        let mut world = funded(DOLLAR);
        withdraw(&mut world, 1, amount);
        assert_eq!((world.lanes.withdrawn(), world.store.charged), (amount, fees));
        assert_eq!(world.totals().balance, DOLLAR - amount - fees);
    }
}

#[test]
fn a_payout_is_not_looked_up_while_it_is_young_and_its_generation_lasts() {
    let mut world = funded(DOLLAR);
    withdraw(&mut world, 1, DOLLAR);
    for switches in [false, true] {
        world.now += 10_000_000;
        if switches {
            world.switch();
        }
        for goal in [Goal::Upkeep, Goal::Check(world.now)] {
            world.start(goal);
            world.finish();
        }
        assert_eq!(world.looks > 0, switches);
    }
}

fn run(world: &mut World, goal: Goal) {
    world.start(goal);
    world.finish();
}

/// A wallet with $1 and a payout of `amount`, which billing has redeemed or never will.
fn with_a_payout(lifetime: u32, amount: u64, is_redeemed: bool) -> (World, (Lanes, Vec<TicketId>)) {
    with_a_payout_from(Gateways::Honest, lifetime, amount, is_redeemed)
}

fn with_a_payout_from(
    gateways: Gateways,
    lifetime: u32,
    amount: u64,
    is_redeemed: bool,
) -> (World, (Lanes, Vec<TicketId>)) {
    let attempt = |seed| {
        let mut world = World::new(seed, lifetime);
        world.gateways = gateways;
        world.deposit(DOLLAR);
        let backup = world.backup();
        withdraw(&mut world, 1, amount);
        let ticket = *world.store.payouts.keys().next().unwrap();
        (world.store.ticket(ticket).is_some() == is_redeemed).then_some((world, backup))
    };
    (0..).find_map(attempt).unwrap()
}

#[test]
fn a_payout_ends_as_a_payment_or_as_credit_for_a_wallet_that_keeps_running() {
    for (lifetime, is_redeemed) in (2..14).flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, _) = with_a_payout(lifetime, 40 * CENT, is_redeemed);
        for _ in 0..3 * lifetime {
            (world.epoch, world.now) = (world.epoch + 1, world.now + 10_000_000);
            world.store.forget_before(world.epoch.saturating_sub(lifetime + 2));
            run(&mut world, Goal::Upkeep);
        }
        let paid = if is_redeemed { 40 * CENT } else { 0 };
        let (kept, withdrawn) = (world.totals().balance, world.lanes.withdrawn());
        assert_eq!((kept + world.store.charged, withdrawn), (DOLLAR - paid, paid), "{lifetime}");
        assert_eq!(world.looks, 1, "each look-up names the customer");
    }
}

#[test]
fn a_wallet_that_keeps_to_its_deadlines_gets_an_unredeemed_payout_back() {
    for (lifetime, first_run) in (2..14).flat_map(|it| (0..it).map(move |age| (it, age))) {
        let (mut world, _) = with_a_payout(lifetime, 40 * CENT, false);
        world.epoch += first_run;
        for _ in 0..3 {
            world.now += 10_000_000;
            world.store.forget_before(world.epoch.saturating_sub(lifetime + 2));
            let renew = Goal::Renew(world.now, world.epoch);
            run(&mut world, renew);
            let reclaim = world.lanes.time_to_reclaim(world.epoch, lifetime).map(|it| *it.end());
            world.epoch = reclaim.into_iter().chain(world.totals().last_epoch).min().unwrap();
        }
        assert_eq!(world.totals().balance + world.store.charged, DOLLAR, "{lifetime}, {first_run}");
    }
}

#[test]
fn an_unredeemed_payout_comes_back_however_early_its_wallet_renews_and_however_late_it_returns() {
    for (lifetime, first_run) in (2..14).flat_map(|it| (0..it).map(move |age| (it, age))) {
        // The second has no counterfoil until its first renewal.
        for made_by in [Gateways::Honest, Gateways::Old] {
            let mut world = with_a_payout_from(made_by, lifetime, 40 * CENT, false).0;
            world.gateways = Gateways::Honest;
            for epochs in [first_run, lifetime - 1, lifetime] {
                (world.epoch, world.now) = (world.epoch + epochs, world.now + 10_000_000);
                world.store.forget_before(world.epoch.saturating_sub(lifetime + 2));
                let renew = Goal::Renew(world.now, world.epoch);
                run(&mut world, renew);
            }
            assert_eq!(
                world.totals().balance + world.store.charged,
                DOLLAR,
                "{lifetime}, {first_run}"
            );
        }
    }
}

#[test]
fn a_lapsed_payout_comes_back_although_a_reopened_shard_has_forgotten_it() {
    let (mut world, _) = with_a_payout(12, 40 * CENT, false);
    (world.epoch, world.now) = (world.epoch + 1, world.now + 10_000_000);
    world.switch();
    world.store.has_lost_payouts = true;
    let renew = Goal::Renew(world.now, world.epoch);
    run(&mut world, renew);
    assert_eq!(
        (world.lanes.withdrawn(), world.totals().balance + world.store.charged),
        (0, DOLLAR)
    );
}

#[test]
fn a_forgotten_payout_with_no_counterfoil_is_shown_as_in_doubt() {
    for (made_by, in_doubt) in [(Gateways::Honest, 0), (Gateways::Old, DOLLAR)] {
        let mut world = with_a_payout_from(made_by, 12, DOLLAR, true).0;
        (world.gateways, world.epoch, world.now) = (Gateways::Honest, 20, world.now + 10_000_000);
        world.store.forget_before(6);
        run(&mut world, Goal::Upkeep);
        assert_eq!((world.lanes.withdrawn(), world.lanes.withdrawn_in_doubt()), (DOLLAR, in_doubt));
    }
}

#[test]
fn a_payout_that_lapsed_at_a_switch_comes_back_to_a_wallet_that_renewed_early() {
    let (mut world, _) = with_a_payout(12, 40 * CENT, false);
    for (epochs, then_switches) in [(4, true), (10, false)] {
        (world.epoch, world.now) = (world.epoch + epochs, world.now + 10_000_000);
        let renew = Goal::Renew(world.now, world.epoch);
        run(&mut world, renew);
        if then_switches {
            world.switch();
        }
    }
    assert!(world.totals().balance > 50 * CENT, "the rest was renewed in time");
    assert_eq!(world.totals().balance + world.store.charged, DOLLAR, "the lapsed payout is lost");
}

#[test]
fn a_payout_that_was_not_voided_is_asked_about_again_in_the_same_epoch() {
    let (mut world, _) = with_a_payout(12, DOLLAR, false);
    world.epoch += 6;
    for (gateways, left) in [(Gateways::Old, DOLLAR), (Gateways::Honest, 0)] {
        (world.gateways, world.now) = (gateways, world.now + 10_000_000);
        let renew = Goal::Renew(world.now, world.epoch);
        run(&mut world, renew);
        assert_eq!(
            (world.lanes.unreclaimed(&world.scene()), world.lanes.withdrawn()),
            (left, left)
        );
    }
}

#[test]
fn a_redeemed_payout_with_a_random_salt_is_known_by_whom_it_paid() {
    let (mut world, backup) = with_a_payout(365, DOLLAR, true);
    let ticket = *world.store.payouts.keys().next().unwrap();
    let paid_to = PaidTo::new(VoucherId([1; 32]), &payee(1));
    world.restore(&backup);
    world.gateways = Gateways::OfAnOldWallet;
    world.lanes.was_paid_to(ticket, paid_to);
    let check = Goal::Check(world.now);
    run(&mut world, check);
    let found =
        Vec::from_iter(world.lanes.found_payouts().map(|it| (it.is_unmarked(), it.paid_to)));
    assert_eq!((world.lanes.withdrawn(), found), (DOLLAR, vec![(true, Some(paid_to))]));
}

#[test]
fn every_command_brings_an_unredeemed_payout_back_to_an_emptied_wallet() {
    let commands: [fn(&mut World); 5] = [
        |world| world.call(CENT, CENT, false, Purpose::Call),
        |world| world.call(CENT, CENT, true, Purpose::Signed),
        |world| world.start(Goal::Check(world.now)),
        |world| world.start(Goal::Cancel(world.now)),
        |world| world.start(Goal::Renew(world.now, world.epoch)),
    ];
    for (number, command) in commands.into_iter().enumerate() {
        for (age, has_just_failed) in [(5, false), (6, false), (6, true), (11, true)] {
            let (mut world, _) = with_a_payout(12, DOLLAR, false);
            (world.epoch, world.now) = (world.epoch + age, world.now + 10_000_000);
            if has_just_failed {
                let ticket = *world.store.payouts.keys().next().unwrap();
                world.lanes.unreachable(ticket, world.now - 1);
            }
            let passed_over = world.lanes.passed_over(&world.scene());
            command(&mut world);
            world.finish();
            let expected = if age < 6 { (DOLLAR, false) } else { (0, true) };
            let found = (world.lanes.withdrawn(), world.looks > 0);
            assert_eq!(found, expected, "command {number} at age {age}");
            assert_eq!(passed_over > 0, has_just_failed);
        }
    }
}

#[test]
fn a_call_does_not_wait_for_a_payout_that_an_old_gateway_cannot_prove() {
    let (mut world, backup) = with_a_payout(365, DOLLAR, false);
    world.gateways = Gateways::Old;
    world.restore(&backup);
    world.lanes.fall_behind();
    world.call(CENT, CENT, false, Purpose::Call);
    world.finish();
    assert_eq!((world.short, world.totals().pending), (1, DOLLAR));
}

#[test]
fn a_backup_counts_the_payout_that_it_missed_and_does_not_spend_it() {
    for (gateways, is_redeemed) in
        [(Gateways::Honest, false), (Gateways::Honest, true), (Gateways::Old, false)]
    {
        let (mut world, backup) = with_a_payout(365, 40 * CENT, is_redeemed);
        world.gateways = gateways;
        world.restore(&backup);
        world.call(CENT, CENT, true, Purpose::Call);
        world.finish();
        let (Totals { balance, pending, .. }, withdrawn) =
            (world.totals(), world.lanes.withdrawn());
        assert_eq!((world.paid, balance + world.store.charged), (1, 60 * CENT));
        let unproved = if gateways == Gateways::Old { 40 * CENT } else { 0 };
        assert_eq!((pending, withdrawn), (unproved, 40 * CENT - unproved));
        let found = Vec::from_iter(world.lanes.found_payouts().map(|it| it.amount.nanos()));
        assert_eq!(found.iter().sum::<u64>(), withdrawn);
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
        let first_half = begun(&mut world, Step::Hold { target, source }, 1);
        let hold = accepted(&mut world, &first_half).hold.unwrap();
        let second_half = begun(&mut world, Step::Merge(hold), 2);
        accepted(&mut world, &second_half);
        withdraw(&mut world, 1, 4 * CENT);
        world.restore(&backup);
        world.lanes.fall_behind();
        let check = Goal::Check(world.now);
        run(&mut world, check);
        assert_eq!(world.lanes.withdrawn(), 4 * CENT, "seed {seed}");
    }
}

#[test]
fn a_false_paid_out_takes_no_money_and_shows_no_other_ticket() {
    use rayon::prelude::*;
    let lies = |seed: u64| {
        let mut world = run_with_faults_in(seed, seed % 4 == 1, |it| it.gateways = Gateways::Lying);
        world.gateways = Gateways::Honest;
        for _ in 0..3 {
            world.now += 10_000_000;
            let since = world.now;
            run(&mut world, Goal::Cancel(since));
        }
        let Totals { balance, pending, expired, unresolved, .. } = world.totals();
        let all = balance + expired + unresolved + world.store.charged;
        assert_eq!((all, pending), (world.store.deposited, 0), "seed {seed}");
        world.lies
    };
    // On even seeds backups are put back, and a claim that a backup has forgotten is a copy's.
    assert!((0..200).into_par_iter().map(|half| lies(2 * half + 1)).sum::<usize>() > 1000);
}

#[test]
fn a_deposit_near_its_end_is_paid_out_from_a_new_ticket_if_the_amount_leaves_a_fee() {
    for (asks_for_all, paid) in [(true, 99 * CENT), (false, DOLLAR)] {
        let mut world = funded(DOLLAR);
        world.epoch += 360;
        let most = world.lanes.most_payable(&world.scene()).nanos();
        withdraw(&mut world, 1, if asks_for_all { most } else { DOLLAR });
        world.epoch += 100;
        let (lanes, scene) = (&world.lanes, world.scene());
        let can_prove =
            lanes.holding(lanes.withdrawal(&payee(1)).unwrap().ticket).unwrap().is_provable(&scene);
        assert_eq!((lanes.withdrawn(), can_prove), (paid, asks_for_all));
    }
}

/// What a backup with an open payout shows as withdrawn, if it is put back `age` epochs later.
fn withdrawn_after_a_void(age: u32) -> u64 {
    let (mut world, _) = with_a_payout(12, 40 * CENT, false);
    let backup = world.backup();
    for _ in 0..age {
        (world.epoch, world.now) = (world.epoch + 1, world.now + 10_000_000);
        world.store.forget_before(world.epoch.saturating_sub(world.lifetime + 2));
        run(&mut world, Goal::Upkeep);
    }
    assert_eq!((world.store.lapses, world.lanes.withdrawn()), (1, 0));
    world.restore(&backup);
    world.lanes.fall_behind();
    let check = Goal::Check(world.now);
    run(&mut world, check);
    world.lanes.withdrawn()
}

#[test]
fn a_backup_of_any_age_learns_that_its_payout_was_voided() {
    assert_eq!(withdrawn_after_a_void(11), 0);
    assert_eq!(withdrawn_after_a_void(16), 0, "a voided payout is shown as withdrawn");
}

#[test]
fn a_snapshot_finds_a_payout_from_a_lane_that_it_takes_for_expired() {
    // A look-up would void one that billing has not redeemed.
    let redeemed = |seed| {
        let mut world = World::new(seed, 12);
        world.deposit(DOLLAR);
        (world.epoch, world.now) = (world.epoch + 5, world.now + 10_000_000);
        world.deposit(5 * DOLLAR);
        let snapshot = world.lanes.clone();
        withdraw(&mut world, 1, DOLLAR);
        world.lanes = snapshot;
        world.store.ticket(*world.store.payouts.keys().next().unwrap()).map(|_| world)
    };
    for age in 8..12 {
        let mut world = (0..).find_map(redeemed).unwrap();
        (world.epoch, world.now) = (world.epoch + age, world.now + 10_000_000);
        withdraw(&mut world, 1, CENT);
        assert_eq!(world.withdrawals.pop(), Some(Err(Refusal::Closed(payee(1)))));
        let found = Vec::from_iter(world.lanes.found_payouts().map(|it| it.amount));
        assert_eq!(found, [money(DOLLAR)], "at an age of {age}");
    }
}
