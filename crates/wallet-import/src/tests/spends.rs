//! Refund tickets that must not be believed, and spends that were left open.

use quietmeter_protocol::SchnorrTicket;

use super::*;
use crate::spend::ATTEMPTS;

#[test]
fn a_spend_that_never_arrived_does_not_hide_another_copys() {
    for later in [0, 1, 40] {
        let mut world = funded(DOLLAR);
        let (lane, backup) = (holding(&world, DOLLAR), world.backup());
        acted(&mut world, Act::Call(CENT), lane, 0);
        let original = world.backup();
        world.epoch += later;
        world.restore(&backup);
        small_call(&mut world);
        let truth = world.totals();
        world.restore(&original);
        world.run(Goal::Follow);
        assert_eq!((world.paid, world.totals()), (1, truth));
    }
}

#[test]
fn a_snapshot_of_any_moment_learns_the_true_balance_and_spends_nothing() {
    for_each_seed(300, |seed| {
        let mut world = World::new(seed, 1000);
        world.deposit(DOLLAR);
        run_in(&mut world, Weather::default());
        let snapshot = world.backup();
        run_in(&mut world, Weather::default());
        world.finish();
        world.restore(&snapshot);
        let charged = world.store.charged;
        world.run(Goal::Follow);
        let Totals { balance, pending, .. } = world.totals();
        assert_eq!(
            (balance + pending, world.store.charged),
            (world.store.deposited - charged, charged)
        );
    });
}

#[test]
fn a_ticket_that_differs_from_the_attempt_is_refused() {
    let mut world = funded(DOLLAR);
    world.run(Goal::Old(Act::Sign(CENT)));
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
        assert!(world.lanes.settle((id, SchnorrTicket { refund, ..ticket }, state), None).is_err());
    }
    assert!(world.lanes.settle((id, ticket, state), None).is_ok());
    assert_eq!(world.totals().balance, DOLLAR - FEE);
}

#[test]
fn a_ticket_that_is_refused_again_and_again_forgets_no_spend() {
    let mut world = funded(DOLLAR);
    let lane = *world.lanes.lanes.keys().next().unwrap();
    let call = acted(&mut world, Act::Call(CENT), lane, 0);
    let cancel = Step::Turn { lane, purpose: Purpose::Cancel };
    let cancels: Vec<_> = (1..1000).map(|salt| begun(&mut world, cancel, salt)).collect();
    assert_eq!(world.lanes.lanes[&lane].attempts.len(), ATTEMPTS);

    for message in [&call, &cancels[0], &cancels[500], &cancels[998]] {
        let mut later = funded(DOLLAR);
        later.lanes = world.lanes.clone();
        let (attempt, charge) = accepted(&mut later, message).own.unwrap();
        assert_eq!((attempt.purpose, charge), (message.draft.purpose, money(FEE)));
        assert!(!later.lanes.is_behind());
    }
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
    assert_eq!(world.lanes.draft(renew, &scene), None);
    world.lanes.not_spent(second_half.draft.ticket, &scene);
    assert!(world.lanes.draft(renew, &scene).is_some());
}

/// Proves one call 17 times, and has the store settle the first proof, which is folded by then.
fn settled_after_folding(world: &mut World) -> (TicketId, SchnorrTicket, quietmeter_credit::State) {
    let lane = *world.lanes.lanes.keys().next().unwrap();
    let proofs: Vec<_> =
        (0..=ATTEMPTS as u64).map(|salt| acted(world, Act::Call(CENT), lane, salt)).collect();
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
            assert!(world.lanes.settle(news, None).is_err());
        }
        let (_, charge) = world.lanes.settle((id, ticket, state), None).unwrap().own.unwrap();
        assert_eq!((charge, world.totals().balance), (money(FEE), DOLLAR - FEE));
    }
}

#[test]
fn a_reserve_counts_as_expired_only_if_its_spend_is_known_not_to_have_arrived() {
    for (looks_in_time, unresolved) in [(false, CENT), (true, 0)] {
        let mut world = funded(DOLLAR);
        let lane = *world.lanes.lanes.keys().next().unwrap();
        acted(&mut world, Act::Sign(CENT), lane, 0);
        for epoch in [if looks_in_time { 3 } else { 2 }, 400] {
            world.epoch = epoch;
            world.run(Goal::Follow);
        }
        let totals = world.totals();
        assert_eq!((totals.expired, totals.unresolved), (DOLLAR - unresolved, unresolved));
        assert_eq!((totals.lanes, totals.out_of_reach), (0, 0));
    }
}
