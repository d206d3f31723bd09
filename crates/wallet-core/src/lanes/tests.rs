use std::panic::{RefUnwindSafe, catch_unwind};

use quietmeter_protocol::Nullifier;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rayon::iter::Either;

use super::*;
use crate::model::{FEE, Goal, Message, Twin, World, money};

pub(super) const DOLLAR: u64 = 1_000_000_000;
pub(super) const CENT: u64 = DOLLAR / 100;

/// Calls, signatures and deposits amid kills, lost and late messages, and dead gateways. On even
/// seeds backups of any age are put back unannounced. On odd ones credit expires.
///
/// With `switches`, a third of the epochs begin a generation, and codes are funded late.
pub(super) fn run_with_faults(seed: u64, switches: bool) -> World {
    run_with_faults_in(seed, switches, |_| {})
}

pub(super) fn run_with_faults_in(seed: u64, switches: bool, prepare: fn(&mut World)) -> World {
    let restores = seed.is_multiple_of(2);
    let mut world = World::new(seed, if restores { 1000 } else { 6 });
    world.deposit(DOLLAR);
    prepare(&mut world);
    run_in(&mut world, Weather { restores, switches, ..Weather::default() });
    world.finish();
    if restores {
        // It is not told that it may be behind, and must notice by spending from its lanes.
        spend_from_every_lane(&mut world);
    } else {
        world.start(Goal::Cancel(world.now));
        world.finish();
    }
    world
}

/// Spends from each lane once. A renewal passes over those with a signed spend out, so it is repeated,
/// in the same epoch, once they have been collected.
fn spend_from_every_lane(world: &mut World) {
    world.epoch += 1;
    world.start(Goal::Renew(world.now, world.epoch));
    world.finish();
    world.start(Goal::Cancel(world.now));
    world.finish();
    world.start(Goal::Renew(world.now, world.epoch));
    world.finish();
    world.start(Goal::Cancel(world.now));
    world.finish();
}

/// Runs `WALLET_SEEDS` seeds, or else `seeds`, and names those that fail.
pub(super) fn for_each_seed<T: Send>(
    seeds: u64,
    run: impl Fn(u64) -> T + Sync + RefUnwindSafe,
) -> Vec<T> {
    use rayon::prelude::*;
    let seeds = std::env::var("WALLET_SEEDS").map_or(seeds, |seeds| seeds.parse().unwrap());
    let (passed, failed): (Vec<_>, Vec<_>) = (0..seeds)
        .into_par_iter()
        .partition_map(|seed| catch_unwind(|| run(seed)).map_or(Either::Right(seed), Either::Left));
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
    passed
}

#[derive(Default)]
pub(super) struct Weather {
    pub restores: bool,
    pub switches: bool,
    /// A second copy is in use too, and the store forgets what it may.
    pub has_a_twin: bool,
    /// In every other epoch the faults pause, and upkeep runs.
    pub is_tended: bool,
}

pub(super) fn run_in(world: &mut World, weather: Weather) {
    let Weather { restores, switches, has_a_twin, is_tended } = weather;
    let mut tended_in = 0;
    let (mut backups, mut twin) = (vec![world.backup()], Twin::default());
    for _ in 0..3000 {
        if is_tended && world.epoch >= tended_in + 2 {
            tended_in = world.epoch;
            tend(world);
        }
        world.now += world.rng.random_range(0..40);
        match world.rng.random_range(0..1000) {
            0..35 if world.tasks() < 12 => {
                let all = world.totals().balance.max(2 * FEE);
                let tier = *[CENT, CENT, 10 * CENT, all / 2, all - all / 10]
                    .choose(&mut world.rng)
                    .unwrap();
                let purpose =
                    if world.rng.random_ratio(1, 12) { Purpose::Signed } else { Purpose::Call };
                let shares = world.rng.random_ratio(3, 4) || purpose == Purpose::Signed;
                world.call((tier / 2).max(FEE), tier, shares, purpose);
            }
            35..45 => world.start(Goal::Upkeep),
            45..47 => world.start(Goal::Cancel(world.now)),
            47..55 => world.kill(),
            55 if switches => world.switch(),
            60 if switches && world.epoch > 2 => world.fund_a_code_of(world.epoch - 2, DOLLAR / 3),
            55..58 => world.epoch += 1,
            58..60 => world.now += 700_000,
            60..61 => world.deposit(DOLLAR / 2),
            61..90 => backups.push(world.backup()),
            90..96 if restores => {
                let recent =
                    backups.len().saturating_sub(*[2, 6, 100].choose(&mut world.rng).unwrap());
                let backup = backups[recent..].choose(&mut world.rng).unwrap();
                world.restore(backup);
            }
            96..150 if !world.network.is_empty() => {
                let at = world.rng.random_range(0..world.network.len());
                let message = world.network.swap_remove(at);
                world.store.claim(&message, world.epoch);
            }
            150..330 => {
                if let Some(&(id, reserve, _)) = world.store.running().choose(&mut world.rng) {
                    let charge =
                        *[0, FEE, FEE, reserve / 50, reserve / 50].choose(&mut world.rng).unwrap();
                    world.store.settle(id, if charge == 0 { 0 } else { charge.max(FEE) });
                }
            }
            330..350 if has_a_twin => {
                world.swap(&mut twin);
                world.store.forget_before(world.epoch.saturating_sub(world.lifetime + 1));
            }
            _ if world.tasks() > 0 => {
                let (at, lose) =
                    (world.rng.random_range(0..world.tasks()), world.rng.random_ratio(1, 40));
                world.step(at, lose);
            }
            _ => {}
        }
    }
}

/// Upkeep passes over a lane that has just failed, and waits before it asks again.
pub(super) fn tend(world: &mut World) {
    for _ in 0..3 {
        world.now += 10_000_000;
        world.start(Goal::Upkeep);
        world.finish();
    }
}

#[test]
fn a_wallet_that_runs_now_and_then_lets_only_dust_expire_through_any_faults() {
    for_each_seed(500, |seed| {
        let mut world = World::new(seed, 6);
        world.deposit(DOLLAR);
        let switches = seed.is_multiple_of(2);
        run_in(&mut world, Weather { switches, is_tended: true, ..Weather::default() });
        let expired = world.store.unspent().filter(|(born, _)| world.epoch > born + world.lifetime);
        assert!(expired.map(|(_, value)| value).max() <= Some(2 * FEE));
    });
}

#[test]
fn money_is_conserved_and_stays_spendable_through_any_faults() {
    use rayon::prelude::*;
    let seeds = std::env::var("WALLET_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let run = |seed| {
        let mut world = run_with_faults(seed, false);
        let Totals { balance, pending, expired, unresolved, lanes, .. } = world.totals();
        let store = &world.store;
        assert_eq!(
            (balance + expired + unresolved + store.charged, pending),
            (store.deposited, 0),
            "seed {seed}"
        );
        assert_eq!(balance, store.alive(world.epoch, world.lifetime), "seed {seed}");

        let (price, paid) = (balance.saturating_sub(4 * FEE * (lanes as u64 + 1)), world.paid);
        if price >= FEE {
            world.call(price, 2 * price, true, Purpose::Call);
            world.finish();
            assert_eq!(world.paid, paid + 1, "seed {seed}: the last cent cannot be spent");
        }
        (paid, world.store.fees.get("Merge").copied().unwrap_or(0))
    };
    let (calls, merges) =
        (0..seeds).into_par_iter().map(run).reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    println!("{calls} calls answered and {merges} merge steps");
    assert!(calls as u64 > 5 * seeds && merges > 5 * seeds, "the faults left too little to check");
}

pub(super) fn funded(amount: u64) -> World {
    let mut world = World::new(1, 365);
    world.deposit(amount);
    world
}

/// Counts the rounds until `calls` paid calls are running at once.
pub(super) fn rounds_until_running(world: &mut World, calls: usize) -> usize {
    let running = |world: &World| world.store.running().len() == calls;
    (1..200).find(|_| (world.round(false), running(world)).1).expect("they all start")
}

#[test]
fn lanes_double_for_a_burst_at_one_fee_each() {
    for deposit in [DOLLAR, 20 * DOLLAR] {
        let mut world = funded(deposit);
        world.call(CENT, CENT, true, Purpose::Call);
        let one = rounds_until_running(&mut world, 1);
        (0..63).for_each(|_| world.call(CENT, CENT, true, Purpose::Call));
        let burst = rounds_until_running(&mut world, 64);
        assert!(burst <= 6 * one, "{burst} rounds, where one call takes {one}");
        assert_eq!(world.store.fees, [("Split".into(), 64)].into());

        world.finish();
        world.now += 601_000;
        world.start(Goal::Upkeep);
        world.finish();
        assert_eq!(world.totals().lanes, 2);
    }
}

fn check(world: &mut World) {
    (world.now, world.looks) = (world.now + 1, 0);
    world.start(Goal::Check(world.now));
    world.finish();
}

/// Between bursts of any size and reserve, the wallet is put back to where it was before the burst.
#[test]
fn one_look_up_tells_a_wallet_whether_it_is_an_old_copy() {
    let (mut bursts, mut missed) = (0, 0);
    for seed in 0..100 {
        let mut world = World::new(seed, 365);
        world.deposit(20 * DOLLAR);
        for _ in 0..20 {
            check(&mut world);
            assert_eq!(world.looks, 1, "seed {seed}");
            let snapshot = world.backup();
            world.epoch += *[0, 0, 0, 1, 3].choose(&mut world.rng).unwrap();
            let shares = world.rng.random();
            for _ in 0..*[1, 1, 1, 2, 9].choose(&mut world.rng).unwrap() {
                let tier = *[CENT / 10, CENT, 10 * CENT, DOLLAR].choose(&mut world.rng).unwrap();
                world.call(tier, tier, shares, Purpose::Call);
            }
            world.finish();
            let (truth, lanes) = (world.totals(), world.lanes.clone());
            world.restore(&snapshot);
            check(&mut world);
            bursts += 1;
            missed += usize::from(world.totals() != truth);
            world.lanes = lanes;
        }
    }
    assert_eq!(missed, 0, "of {bursts}");
}

#[test]
fn a_snapshot_from_mid_burst_shows_the_true_balance() {
    for later_calls in [0, 1, 10, 100] {
        for seed in 0..300 {
            let mut world = World::new(seed, 365);
            world.deposit(20 * DOLLAR);
            (0..9).for_each(|_| world.call(CENT, CENT, true, Purpose::Call));
            world.finish();
            let mut snapshots = Vec::new();
            for _ in 0..world.rng.random_range(2..10) {
                world.call(CENT, CENT, true, Purpose::Call);
                world.round(false);
                snapshots.push(world.backup());
            }
            world.finish();
            for _ in 0..later_calls {
                world.call(CENT, CENT, true, Purpose::Call);
                world.finish();
            }
            let (truth, snapshot) = (world.totals(), snapshots.choose(&mut world.rng).unwrap());
            world.restore(snapshot);
            check(&mut world);
            assert_eq!(world.totals(), truth, "seed {seed}");
            check(&mut world);
            assert_eq!(world.looks, 1, "seed {seed}: it asks about every lane again");
        }
    }
}

#[test]
fn a_spend_that_never_arrived_does_not_hide_another_copys() {
    for (is_refused, later) in [(false, 1), (true, 0), (true, 1), (false, 40)] {
        let mut world = funded(DOLLAR);
        let lane = *world.lanes.lanes.keys().next().unwrap();
        let step = Step::Pay { lane, reserve: money(CENT), purpose: Purpose::Call };
        let lost = begun(&mut world, step, 0);
        if is_refused {
            world.lanes.refused(lost.draft.ticket, 0, world.now);
        }
        let original = world.backup();
        world.epoch += later;
        world.call(CENT, CENT, false, Purpose::Call);
        world.finish();
        let truth = world.totals();
        world.restore(&original);
        check(&mut world);
        assert_eq!(world.totals(), truth);
    }
}

/// A renewal leaves a signed spend's lane alone, so only a second one meets the original's next spend.
#[test]
fn a_snapshot_with_a_signed_spend_out_catches_up_once_it_spends_from_that_lane() {
    let mut world = funded(DOLLAR);
    world.call(CENT, CENT, false, Purpose::Signed);
    world.finish();
    check(&mut world);
    let (snapshot, signed) = (world.backup(), world.network.pop().unwrap());
    accepted(&mut world, &signed);
    world.call(CENT, CENT, false, Purpose::Call);
    world.finish();
    world.restore(&snapshot);
    spend_from_every_lane(&mut world);
    assert_eq!(world.totals().balance, DOLLAR - world.store.charged);
}

#[test]
fn calls_one_at_a_time_pay_one_fee_for_their_deposit() {
    let mut world = funded(DOLLAR);
    for _ in 0..50 {
        world.call(CENT, CENT, false, Purpose::Call);
        world.finish();
        world.epoch += u32::from(world.paid.is_multiple_of(10));
    }
    assert_eq!((world.paid, world.store.fees), (50, [("Renew".into(), 1)].into()));
}

#[test]
fn calls_queue_while_the_money_is_held() {
    let mut world = funded(5 * CENT);
    (0..20).for_each(|_| world.call(CENT, CENT, true, Purpose::Call));
    (0..40).for_each(|_| world.round(false));
    assert_eq!((world.tasks(), world.short), (20, 0));
    world.finish();
    assert_eq!(world.paid, 20);
}

#[test]
fn a_signed_spend_is_taken_back_after_ten_minutes_and_not_before() {
    let mut world = funded(DOLLAR);
    (0..3).for_each(|_| world.call(CENT, CENT, true, Purpose::Signed));
    world.finish();
    for (wait, pending) in [(590_000, 3 * CENT), (20_000, 0)] {
        world.now += wait;
        world.start(Goal::Upkeep);
        world.finish();
        assert_eq!(world.totals().pending, pending);
    }
}

#[test]
fn upkeep_renews_in_time_and_credit_expires_without_it() {
    let mut world = funded(DOLLAR);
    for _ in 0..1000 {
        world.epoch += 1;
        world.start(Goal::Upkeep);
        world.finish();
    }
    assert_eq!(world.totals().balance, DOLLAR - 5 * FEE);
    world.epoch = world.totals().last_epoch.unwrap() + 1;
    world.call(CENT, CENT, false, Purpose::Call);
    world.finish();
    assert_eq!((world.short, world.totals().expired), (1, DOLLAR - 5 * FEE));
}

#[test]
fn calls_alone_keep_every_lane_from_expiring() {
    let mut world = funded(1000 * DOLLAR);
    for _ in 0..1000 {
        world.epoch += 1;
        world.call(CENT, CENT, true, Purpose::Call);
        world.finish();
    }
    assert_eq!((world.short, world.totals().expired), (0, 0));
}

#[test]
fn a_ticket_that_differs_from_the_attempt_is_refused() {
    let mut world = funded(DOLLAR);
    world.call(CENT, CENT, false, Purpose::Signed);
    world.finish();
    let message = world.network.pop().unwrap();
    world.store.claim(&message, 1);
    world.store.settle(message.draft.ticket, FEE);
    let (id, ticket, state) = world.store.ticket(message.draft.ticket).unwrap();
    let refund = ticket.refund;
    for refund in [
        quietmeter_protocol::Refund { amount: money(CENT + 1), ..refund },
        quietmeter_protocol::Refund { epoch: 0, ..refund },
        quietmeter_protocol::Refund { state: 1.into(), ..refund },
    ] {
        assert!(
            world.lanes.settle((id, SchnorrTicket { refund, ..ticket }, state), None, 0).is_err()
        );
    }
    assert!(world.lanes.settle((id, ticket, state), None, 0).is_ok());
    assert_eq!(world.totals().balance, DOLLAR - 2 * FEE);
}

/// Begins a step as a wallet would, and returns the message that carries it.
pub(super) fn begun(world: &mut World, step: Step, salt: u64) -> Message {
    let draft = world.lanes.draft(step, &world.scene(), TicketId::first(world.epoch, 0)).unwrap();
    let (nullifier, state, epoch) = (Nullifier(0.into()), salt.into(), draft.epoch);
    let claim = Claim { nullifier, salt, state, reserve: draft.reserve, epoch, floor: draft.born };
    assert!(world.lanes.begin(&draft, claim, ("", None, Element::default()), world.now));
    world.store.unmarked.extend(world.spends_unmarked.then_some(salt));
    Message { draft, claim, digest: Element::default() }
}

pub(super) fn accepted(world: &mut World, message: &Message) -> Settled {
    assert!(world.store.claim(message, world.epoch));
    world.store.settle(message.draft.ticket, FEE);
    world.take_in(message.draft.ticket, Some(message.claim.salt))
}

#[test]
fn a_ticket_that_is_refused_again_and_again_rests_and_forgets_no_spend() {
    let mut world = funded(DOLLAR);
    let lane = *world.lanes.lanes.keys().next().unwrap();
    let call =
        begun(&mut world, Step::Pay { lane, reserve: money(CENT), purpose: Purpose::Call }, 0);
    let cancel = Step::Turn { lane, purpose: Purpose::Cancel };
    let cancels: Vec<_> = (1..1000).map(|salt| begun(&mut world, cancel, salt)).collect();
    assert_eq!(world.lanes.lanes[&lane].attempts.len(), limits::ATTEMPTS);
    world.now += 900_000;
    assert_eq!(world.lanes.upkeep(true, &world.scene()), Plan::Nothing);
    world.now += 100_000;
    assert_ne!(world.lanes.upkeep(true, &world.scene()), Plan::Nothing);

    for message in [&call, &cancels[0], &cancels[500], &cancels[998]] {
        let mut later = funded(DOLLAR);
        later.lanes = world.lanes.clone();
        let (attempt, charge) = accepted(&mut later, message).own.unwrap();
        assert_eq!((attempt.purpose, charge), (message.draft.purpose, money(FEE)));
        assert!(!later.lanes.is_behind());
    }
}

#[test]
fn another_copys_merge_is_not_lost_while_a_call_is_out_on_its_source() {
    let mut world = funded(DOLLAR);
    world.deposit(10 * CENT);
    let with = |value| *world.lanes.lanes.iter().find(|(_, lane)| lane.value() == value).unwrap().0;
    let (target, source, backup) = (with(DOLLAR), with(10 * CENT), world.backup());
    let first_half = begun(&mut world, Step::Hold { target, source }, 1);
    let hold = accepted(&mut world, &first_half).hold.unwrap();
    let second_half = begun(&mut world, Step::Merge(hold), 2);
    accepted(&mut world, &second_half);

    world.restore(&backup);
    begun(&mut world, Step::Pay { lane: source, reserve: money(CENT), purpose: Purpose::Call }, 3);
    let scene = Scene { busy: [(source, Busy::Paying)].into(), ..world.scene() };
    world.lanes.settle(world.store.ticket(first_half.draft.ticket).unwrap(), None, 0).unwrap();
    let (ticket, _, search) = world.lanes.look_up(target, &scene).unwrap();
    world.lanes.not_spent(ticket, search, &scene);
    let renew = Step::Turn { lane: target, purpose: Purpose::Renew };
    assert_eq!(world.lanes.draft(renew, &scene, TicketId::first(1, 0)), None);
}

#[test]
fn a_higher_fee_does_not_free_the_target_of_a_merge_that_may_have_happened() {
    let mut world = funded(DOLLAR);
    world.deposit(CENT);
    let with = |value| *world.lanes.lanes.iter().find(|(_, lane)| lane.value() == value).unwrap().0;
    let (target, source) = (with(DOLLAR), with(CENT));
    let first_half = begun(&mut world, Step::Hold { target, source }, 1);
    let hold = accepted(&mut world, &first_half).hold.unwrap();
    let second_half = begun(&mut world, Step::Merge(hold), 2);

    let scene = Scene { fee: money(2 * CENT), ..world.scene() };
    let renew = Step::Turn { lane: target, purpose: Purpose::Renew };
    assert_eq!(world.lanes.draft(renew, &scene, TicketId::first(1, 0)), None);
    let (.., search) = world.lanes.look_up(source, &scene).unwrap();
    world.lanes.not_spent(second_half.draft.ticket, search, &scene);
    assert!(world.lanes.draft(renew, &scene, TicketId::first(1, 0)).is_some());
}

/// Proves one call 17 times, and has the store settle the first proof, which is folded by then.
fn settled_after_folding(world: &mut World) -> (TicketId, SchnorrTicket, quietmeter_credit::State) {
    let lane = *world.lanes.lanes.keys().next().unwrap();
    let step = Step::Pay { lane, reserve: money(CENT), purpose: Purpose::Call };
    let proofs: Vec<_> =
        (0..=limits::ATTEMPTS as u64).map(|salt| begun(world, step, salt)).collect();
    assert!(world.store.claim(&proofs[0], 1));
    world.store.settle(proofs[0].draft.ticket, FEE);
    world.store.ticket(proofs[0].draft.ticket).unwrap()
}

#[test]
fn a_changed_state_is_refused_however_often_its_request_was_proved() {
    for format_1 in [false, true] {
        let mut world = funded(DOLLAR);
        let (id, ticket, state) = settled_after_folding(&mut world);
        for attempt in world.lanes.lanes.values_mut().flat_map(|lane| &mut lane.attempts) {
            if format_1 && !attempt.earlier.is_empty() {
                attempt.earlier = serde_json::from_str("[0]").unwrap();
            }
        }
        world.kill();
        let refund = quietmeter_protocol::Refund { state: 99.into(), ..ticket.refund };
        let robbed = quietmeter_credit::State { left: money(8 * CENT), ..state };
        let diverted = quietmeter_credit::State { sent: money(91 * CENT), ..robbed };
        for changed in [robbed, diverted] {
            let news = (id, SchnorrTicket { refund, ..ticket }, changed);
            assert!(world.lanes.settle(news, None, 0).is_err());
        }
        let (_, charge) = world.lanes.settle((id, ticket, state), None, 0).unwrap().own.unwrap();
        assert_eq!((charge, world.totals().balance), (money(FEE), DOLLAR - FEE));
    }
}

#[test]
fn a_reserve_counts_as_expired_only_if_its_spend_is_known_not_to_have_arrived() {
    for (looks_in_time, unresolved) in [(false, CENT), (true, 0)] {
        let mut world = funded(DOLLAR);
        let lane = *world.lanes.lanes.keys().next().unwrap();
        begun(&mut world, Step::Pay { lane, reserve: money(CENT), purpose: Purpose::Signed }, 0);
        for epoch in [if looks_in_time { 3 } else { 2 }, 400] {
            (world.epoch, world.now) = (epoch, world.now + 1);
            world.start(Goal::Check(world.now));
            world.finish();
        }
        let totals = world.totals();
        assert_eq!((totals.expired, totals.unresolved), (DOLLAR - unresolved, unresolved));
        assert_eq!((totals.lanes, totals.out_of_reach), (0, 0));
    }
}
