use quietmeter_protocol::Element;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::*;
use crate::model::{FEE, Goal, World, money};
use crate::once::{Asker, Effect, Input, Loss};

/// Calls go through a relay that keeps every spend, has gateways refuse many, and delivers any of
/// them again at any time. At the end it delivers them all.
fn behind_a_hostile_relay(seed: u64) -> World {
    let mut world = World::new(seed, 4);
    world.has_hostile_relay = true;
    for _ in 0..1500 {
        world.now += world.rng.random_range(0..200);
        match world.rng.random_range(0..1000) {
            0..50 if world.tasks() < 6 => {
                let digest = world.rng.random::<u64>().into();
                world.start(Goal::Pay(digest));
            }
            50..55 => world.start(Goal::Upkeep),
            300..320 => repeat_a_refused_call(&mut world),
            55..58 => world.kill(),
            58..60 => world.epoch += 1,
            60..100 => {
                if let Some(message) = world.network.choose(&mut world.rng) {
                    world.store.claim(message, world.epoch);
                }
            }
            100..300 => {
                if let Some(&id) = world.store.running().choose(&mut world.rng) {
                    let charge = if world.rng.random_ratio(1, 8) { 0 } else { FEE };
                    world.store.settle(id, charge);
                }
            }
            _ if world.tasks() > 0 => {
                let at = world.rng.random_range(0..world.tasks());
                world.step(at);
            }
            _ => {}
        }
    }
    world.has_hostile_relay = false;
    world.finish();
    for message in &world.network {
        world.store.claim(message, world.epoch);
    }
    world.start(Goal::Cancel);
    world.finish();
    world
}

/// As an app does after a 503. The wallet lets it through only once no doubt about it is left.
fn repeat_a_refused_call(world: &mut World) {
    let is_refused = |(_, verdict): &(Element, Verdict)| *verdict == Verdict::Refused;
    let Some(at) = world.verdicts.iter().position(is_refused) else { return };
    let (digest, since) = (world.verdicts[at].0, world.now);
    match world.once.handle(since, Input::Asks(Asker::of(digest, None))).unwrap() {
        Effect::Refuse(Loss::Charged(charge)) => world.verdicts[at].1 = Verdict::Ran(charge),
        // A full refund can hide a run only if some refusal was a relay's word, and no gateway's.
        Effect::Refuse(Loss::MayHaveRun) if world.met_hearsay.contains(&digest) => {
            let is_refunded = world.store.charges().any(|charge| charge == (Some(digest), 0));
            assert!(is_refunded, "a call that has never won its ticket is said to have run");
            world.verdicts[at].1 = Verdict::Refunded
        }
        other @ (Effect::Refuse(_) | Effect::Collect | Effect::Defer) => {
            panic!("a refused call has ended as {other:?}")
        }
        Effect::Decide(_) => world.start(Goal::Cancel),
        Effect::Pay => {
            world.verdicts.remove(at);
            world.start(Goal::Pay(digest));
        }
    }
}

#[test]
fn whatever_a_relay_holds_back_a_call_runs_at_most_once_and_as_reported() {
    let seeds = std::env::var("WALLET_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let run = |seed| {
        let world = behind_a_hostile_relay(seed);
        let runs = &world.store.runs;
        assert!(runs.iter().all(|run| world.store.runs_of(*run) == 1), "seed {seed}: run twice");
        let charged: u64 = world.store.charges().map(|(_, charge)| charge).sum();
        assert_eq!(world.spent, charged, "seed {seed}: the wallet's balance is wrong");
        for (digest, verdict) in &world.verdicts {
            let own = world.store.charges().filter(|(it, _)| *it == Some(*digest));
            let charge = money(own.map(|(_, charge)| charge).sum());
            match verdict {
                Verdict::Ran(said) => assert_eq!(*said, charge, "seed {seed}"),
                Verdict::InDoubt | Verdict::Refused => {}
                _ => assert_eq!(charge, Money::ZERO, "seed {seed}: {verdict:?}"),
            }
            let expected = match verdict {
                Verdict::NotRun | Verdict::KeptFailing => 0,
                Verdict::Ran(_) => 1,
                Verdict::InDoubt | Verdict::Refunded | Verdict::Refused => continue,
            };
            assert_eq!(world.store.runs_of(*digest), expected, "seed {seed}: {verdict:?}");
        }
        Vec::from_iter(world.verdicts.iter().map(|(_, verdict)| *verdict))
    };
    let verdicts: Vec<_> = (0..seeds).into_par_iter().flat_map(run).collect();
    for kind in [Verdict::NotRun, Verdict::InDoubt, Verdict::Refunded, Verdict::Ran(money(FEE))] {
        let count = verdicts.iter().filter(|verdict| **verdict == kind).count();
        println!("{count} calls ended as {kind:?}");
        assert!(count as u64 > seeds / 10, "the relay left too little to check");
    }
}

#[test]
fn after_an_unanswered_offer_at_a_home_only_a_models_call_is_paid_again() {
    let after_a_cancel = |is_unanswered, may_repeat| {
        let mut call = Call::new(may_repeat);
        let mut delivery = Delivery::new(TicketId::first(1, 1), 0, 0);
        delivery.saved();
        delivery.leaves(true);
        if is_unanswered {
            delivery.heard(Heard::Silence, 0);
        }
        call.left_open(&delivery);
        assert_eq!(call.overtaken(), Move::Close);
        call.shut_out()
    };
    assert_eq!(after_a_cancel(true, false), Move::Report(Verdict::Refunded));
    assert_eq!([after_a_cancel(true, true), after_a_cancel(false, false)], [Move::AnyTicket; 2]);
}
