//! One payout for a reference, whatever the wallet's copies do (W10, W11). The model's store asserts that.

use std::panic::catch_unwind;

use quietmeter_protocol::Voucher;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::lanes::tests::{CENT, DOLLAR, for_each_seed, funded, tend};
use crate::lanes::{Purpose, Refusal, Totals};
use crate::limits;
use crate::model::{FEE, Gateways, Goal, SlipMistake, Twin, World, money, payee};

/// Three copies withdraw for three references, amid kills, snapshots, lost and late messages, voids,
/// redemptions, switches and pruning. Most payouts are whole deposits, which no other copy's spend gives away.
fn race(seed: u64, mistake: Option<SlipMistake>) -> World {
    let mut world = World::new(seed, 1000);
    [1, 2, 3, 4, 1, 2, 3, 4, 20].into_iter().for_each(|cents| world.deposit(cents * CENT));
    world.mistake = mistake;
    let (mut snapshots, mut others) = (vec![world.backup()], [Twin::default(), Twin::default()]);
    for other in &mut others {
        world.swap(other);
        world.restore(&snapshots[0]);
    }
    for _ in 0..2000 {
        world.now += world.rng.random_range(1..200);
        let [reference, former] = [(); 2].map(|()| world.rng.random_range(1..=3));
        match world.rng.random_range(0..1000) {
            0..80 if world.tasks() < 2 => {
                let amount = money(world.rng.random_range(1..=4) * CENT);
                world.start(Goal::Withdraw(reference, amount, world.now));
            }
            80..110 if world.tasks() < 2 => {
                world.start(Goal::InsteadOf(reference, former, world.now))
            }
            110..113 if world.tasks() < 4 => world.call(FEE, CENT / 10, true, Purpose::Call),
            113..118 => world.kill(),
            118..130 => snapshots.push(world.backup()),
            130..136 => {
                let snapshot = snapshots.choose(&mut world.rng).unwrap();
                world.restore(snapshot);
            }
            136 if seed.is_multiple_of(2) => world.switch(),
            137..140 => world.epoch += 1,
            140..155 => world.close_a_payout(false),
            155..157 => world.close_a_payout(true),
            157..165 => world.disturb_slips(),
            165..200 if !world.network.is_empty() => {
                let at = world.rng.random_range(0..world.network.len());
                let message = world.network.swap_remove(at);
                world.store.claim(&message, world.epoch);
            }
            200..350 => {
                if let Some(&(id, ..)) = world.store.running().choose(&mut world.rng) {
                    let charge = if world.rng.random_ratio(1, 4) { 0 } else { FEE };
                    world.store.settle(id, charge);
                }
            }
            350..420 => world.swap(&mut others[reference as usize % 2]),
            _ if world.tasks() > 0 => {
                let (at, lose) =
                    (world.rng.random_range(0..world.tasks()), world.rng.random_ratio(1, 60));
                world.step(at, lose);
            }
            _ => {}
        }
    }
    world
}

#[test]
fn racing_copies_make_one_payout_for_a_reference_and_money_is_conserved() {
    let counts = for_each_seed(300, |seed| {
        let mut world = race(seed, None);
        let vouchers = world.withdrawals.iter().flatten().count();
        world.finish();
        world.lanes.fall_behind();
        run(&mut world, Goal::Cancel);
        tend(&mut world);
        let Totals { balance, pending, expired, .. } = world.totals();
        assert_eq!((world.lanes.withdrawn(), pending), (paid_out(&world), 0));
        assert_eq!(
            balance + expired + world.store.charged + paid_out(&world),
            world.store.deposited
        );
        assert!(withdraw(&mut world, 4, CENT).is_ok(), "a new reference gets no voucher");
        (vouchers, world.store.lapses)
    });
    let (vouchers, lapses) = counts.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    println!("{vouchers} vouchers and {lapses} lapses");
    assert!(vouchers.min(5 * lapses) > 5 * counts.len(), "the faults left too little to check");
}

#[test]
fn each_planted_mistake_gives_a_reference_two_payouts() {
    use SlipMistake::*;
    use rayon::prelude::*;
    let mistakes = [
        FilesNoSlip,
        DoesNotReadAgain,
        StopsAtAFreePlace,
        PassesAnUnspentTicket,
        TakesAnErrorForAFreePlace,
        TakesRedeemedForDead,
    ];
    for mistake in mistakes {
        let is_caught = |seed: &u32| {
            let panic = catch_unwind(|| race((*seed).into(), Some(mistake))).err();
            panic.is_some_and(|it| it.downcast_ref() == Some(&"one reference has two payouts"))
        };
        let seed = (0..3000).into_par_iter().by_exponential_blocks().find_first(is_caught);
        println!("{mistake:?} is caught by seed {seed:?}");
        assert!(seed.is_some(), "{mistake:?} goes unnoticed");
    }
}

fn run(world: &mut World, goal: impl FnOnce(u64) -> Goal) {
    world.now += 1;
    world.start(goal(world.now));
    world.finish();
}

fn withdraw(world: &mut World, reference: u64, amount: u64) -> Result<Voucher, Refusal> {
    run(world, |now| Goal::Withdraw(reference, money(amount), now));
    world.withdrawals.pop().unwrap()
}

fn instead_of(world: &mut World, reference: u64, former: u64) -> Result<Voucher, Refusal> {
    run(world, |now| Goal::InsteadOf(reference, former, now));
    world.withdrawals.pop().unwrap()
}

fn paid_out(world: &World) -> u64 {
    world.store.payouts.values().map(|(_, amount)| amount).sum()
}

/// A wallet whose vouchers billing holds until it is told what to do.
fn held(deposit: u64) -> World {
    let mut world = funded(deposit);
    world.store.holds_vouchers = true;
    world
}

#[test]
fn a_snapshot_from_before_a_void_finds_the_payout_that_was_made_from_its_money() {
    let mut world = held(DOLLAR);
    withdraw(&mut world, 1, 8 * CENT).unwrap();
    world.call(CENT, CENT, false, Purpose::Call);
    world.finish();
    let snapshot = world.backup();
    world.close_a_payout(false);
    world.lanes.fall_behind();
    let voucher = withdraw(&mut world, 2, 8 * CENT).unwrap();
    world.restore(&snapshot);
    assert_eq!(withdraw(&mut world, 2, 8 * CENT), Ok(voucher));
    assert_eq!((paid_out(&world), world.lanes.withdrawn()), (8 * CENT, 8 * CENT));
}

#[test]
fn a_snapshot_knows_a_payout_by_its_second_reference_open_or_redeemed() {
    let mut world = held(DOLLAR);
    withdraw(&mut world, 1, DOLLAR).unwrap();
    world.deposit(5 * DOLLAR);
    let snapshot = world.backup();
    let voucher = instead_of(&mut world, 2, 1).unwrap();
    world.restore(&snapshot);
    assert_eq!(withdraw(&mut world, 2, CENT), Err(Refusal::OtherAmount(payee(2), money(DOLLAR))));
    assert_eq!(withdraw(&mut world, 2, DOLLAR), Ok(voucher));
    assert_eq!(world.store.charged, 0, "a slip costs nothing");
    world.close_a_payout(true);
    world.switch();
    world.restore(&snapshot);
    assert_eq!(withdraw(&mut world, 2, DOLLAR), Err(Refusal::Closed(payee(2))));
}

#[test]
fn a_copy_takes_up_the_ticket_of_a_run_that_stopped_at_any_step() {
    for (steps, amount) in (0..12).flat_map(|it| [(it, DOLLAR), (it, CENT)]) {
        let mut world = held(DOLLAR);
        let snapshot = world.backup();
        world.start(Goal::Withdraw(1, money(DOLLAR), world.now));
        (0..steps).for_each(|_| world.round(true));
        let was_made = !world.store.payouts.is_empty();
        world.restore(&snapshot);
        let outcome = withdraw(&mut world, 1, amount);
        for message in std::mem::take(&mut world.network) {
            assert!(
                !world.store.claim(&message, world.epoch),
                "the first run's payout is still made"
            );
        }
        assert_eq!(outcome.is_ok(), amount == DOLLAR || !was_made, "after {steps} steps");
        assert_eq!(paid_out(&world), if was_made { DOLLAR } else { amount });
    }
}

#[test]
fn a_reference_whose_places_are_used_up_is_refused_for_no_fee() {
    let mut world = held(DOLLAR);
    for _ in 0..limits::SLIP_PLACES {
        withdraw(&mut world, 1, CENT).unwrap();
        world.close_a_payout(false);
    }
    assert_eq!(withdraw(&mut world, 1, 2 * CENT), Err(Refusal::UsedUp(payee(1))));
    assert_eq!((world.totals().balance, world.looks), (DOLLAR - FEE, limits::SLIP_PLACES));
}

#[test]
fn a_snapshot_from_before_slips_finds_a_payout_and_its_second_reference() {
    for (is_after_the_payout, is_redeemed) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut world = held(DOLLAR);
        world.deposit(5 * DOLLAR);
        world.mistake = Some(SlipMistake::FilesNoSlip);
        let early = world.backup();
        let first = withdraw(&mut world, 1, DOLLAR).unwrap();
        let late = world.backup();
        let second = instead_of(&mut world, 2, 1).unwrap();
        if is_redeemed {
            world.close_a_payout(true);
        }
        world.restore(if is_after_the_payout { &late } else { &early });
        world.upgrade();
        assert_eq!(withdraw(&mut world, 2, CENT), Err(Refusal::Unclear(vec![money(DOLLAR)])));
        let closed = Refusal::Closed(payee(1));
        let has_the_first = is_after_the_payout || !is_redeemed;
        assert_eq!(
            withdraw(&mut world, 1, DOLLAR),
            has_the_first.then_some(first).ok_or(closed.clone())
        );
        assert_eq!(instead_of(&mut world, 2, 1), (!is_redeemed).then_some(second).ok_or(closed));
        assert!(withdraw(&mut world, 3, DOLLAR).is_ok());
        assert_eq!(paid_out(&world), 2 * DOLLAR);
    }
}

#[test]
fn a_state_from_before_slips_stops_catching_up_and_no_ticket_that_it_showed_pays_for_a_call() {
    let mut world = held(DOLLAR);
    world.call(CENT, CENT, true, Purpose::Call);
    world.finish();
    world.upgrade();
    withdraw(&mut world, 1, CENT).unwrap();
    assert_eq!(world.looks, 2);
    world.call(CENT, CENT, true, Purpose::Call);
    world.finish();
    assert_eq!(world.store.fees["Renew"], 1);
    world.epoch += limits::UPGRADE_EPOCHS;
    for reference in [2, 3] {
        withdraw(&mut world, reference, CENT).unwrap();
        assert_eq!(world.looks, 2 + 3);
    }
}

#[test]
fn an_upgraded_copy_finds_a_payout_that_an_old_one_made_while_the_gateways_rolled() {
    let mut world = held(DOLLAR);
    [2, 3].into_iter().for_each(|dollars| world.deposit(dollars * DOLLAR));
    let old = world.backup();
    world.upgrade();
    withdraw(&mut world, 1, DOLLAR).unwrap();
    let upgraded = world.backup();
    world.restore(&old);
    world.mistake = Some(SlipMistake::FilesNoSlip);
    withdraw(&mut world, 2, 2 * DOLLAR).unwrap();
    world.restore(&upgraded);
    (world.mistake, world.epoch) = (None, 100);
    let refusal = Refusal::OtherAmount(payee(2), money(2 * DOLLAR));
    assert_eq!(withdraw(&mut world, 2, 3 * DOLLAR), Err(refusal));
}

#[test]
fn a_backup_takes_the_one_unmarked_payout_that_it_has_missed_and_does_not_guess_among_two() {
    for missed in [1, 2] {
        let mut world = held(DOLLAR);
        (world.gateways, world.mistake) = (Gateways::OfAnOldWallet, Some(SlipMistake::FilesNoSlip));
        let backup = world.backup();
        let vouchers = Vec::from_iter((1..=missed).map(|it| withdraw(&mut world, it, CENT)));
        world.restore(&backup);
        world.upgrade();
        let unclear = Err(Refusal::Unclear(vec![money(CENT); 2]));
        assert_eq!(
            &withdraw(&mut world, 1, CENT),
            if missed == 1 { &vouchers[0] } else { &unclear }
        );
        assert!(withdraw(&mut world, 3, 2 * CENT).is_ok());
        assert_eq!(paid_out(&world), (missed + 2) * CENT);
    }
}

/// A gateway of 0.3.0 filed no note of a further reference, and that wallet spent nothing for it.
#[test]
fn a_snapshot_withdraws_nothing_for_a_second_reference_that_0_3_0_served() {
    let mut world = held(DOLLAR);
    (world.gateways, world.mistake) = (Gateways::OfAnOldWallet, Some(SlipMistake::FilesNoSlip));
    withdraw(&mut world, 1, CENT).unwrap();
    let snapshot = world.backup();
    instead_of(&mut world, 2, 1).unwrap();
    world.restore(&snapshot);
    world.upgrade();
    assert_eq!(withdraw(&mut world, 2, CENT), Err(Refusal::Unclear(vec![money(CENT)])));
    assert_eq!(paid_out(&world), CENT);
}
