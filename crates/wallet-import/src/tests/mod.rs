//! The planner on the model. Its store refuses to see a transfer destroyed, so each test checks that too.

mod copies;
mod crossing;
mod payouts;
mod spends;

use std::panic::{RefUnwindSafe, catch_unwind};

use quietmeter_credit::TicketId;
use quietmeter_protocol::Money;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rayon::iter::Either;

use crate::lanes::Lane;
use crate::model::{Act, Backup, FEE, Goal, Message, Twin, World, money};
use crate::*;

const DOLLAR: u64 = 1_000_000_000;
const CENT: u64 = DOLLAR / 100;

/// Runs `WALLET_SEEDS` seeds, or else `seeds`, and names those that fail.
fn for_each_seed<T: Send>(seeds: u64, run: impl Fn(u64) -> T + Sync + RefUnwindSafe) -> Vec<T> {
    use rayon::prelude::*;
    let seeds = std::env::var("WALLET_SEEDS").map_or(seeds, |seeds| seeds.parse().unwrap());
    let (passed, failed): (Vec<_>, Vec<_>) = (0..seeds)
        .into_par_iter()
        .partition_map(|seed| catch_unwind(|| run(seed)).map_or(Either::Right(seed), Either::Left));
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
    passed
}

#[derive(Clone, Copy, Default)]
struct Weather {
    /// Backups of any age are put back unannounced.
    restores: bool,
    /// A third of the epochs begin a generation, and codes are funded late.
    switches: bool,
    /// A second copy is in use too, and the store forgets what it may.
    has_a_twin: bool,
    payouts: bool,
}

/// The acts of an earlier release and runs of the importer, amid kills, lost and late messages, and dead gateways.
fn run_in(world: &mut World, Weather { restores, switches, has_a_twin, payouts }: Weather) {
    let (mut backups, mut twin) = (vec![world.backup()], Twin::default());
    for _ in 0..3000 {
        match world.rng.random_range(0..1000) {
            0..47 if world.tasks() < 4 => {
                let all = world.totals().balance.max(20 * FEE);
                let some = *[CENT, CENT, 10 * CENT, all / 4].choose(&mut world.rng).unwrap();
                let goal = match world.rng.random_range(0..20) {
                    0..5 => Goal::Follow,
                    5..7 => Goal::Import,
                    7..12 => Goal::Old(Act::Split(some)),
                    12 => Goal::Old(Act::Sign(some)),
                    13..15 => Goal::Old(Act::Merge(Money::MAX.nanos())),
                    15 => Goal::Old(Act::Merge(some)),
                    16 if payouts => Goal::Old(Act::PayOut),
                    _ => Goal::Old(Act::Call(some)),
                };
                world.start(goal);
            }
            47..55 => world.kill(),
            55 if switches => world.switch(),
            60 if switches && world.epoch > 2 => world.fund_a_code_of(world.epoch - 2, DOLLAR / 3),
            55..58 => world.epoch += 1,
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

/// A run may leave work for a later one.
fn tend(world: &mut World) {
    for goal in [Goal::Import, Goal::Follow, Goal::Import, Goal::Import] {
        world.run(goal);
    }
}

fn funded(amount: u64) -> World {
    let mut world = World::new(1, 365);
    world.deposit(amount);
    world
}

fn fees(world: &World) -> u64 {
    world.store.fees.values().sum()
}

fn holding(world: &World, value: u64) -> LaneId {
    world.lanes.lanes.values().find(|lane| lane.value() == value).unwrap().id()
}

/// The money that has reached the current generation, if that has no notes.
fn current(world: &World) -> u64 {
    let scene = world.scene();
    let is_alive = |lane: &&Lane| !lane.is_expired(scene.epoch, scene.lifetime);
    let lanes = world.lanes.lanes.values().filter(is_alive);
    lanes.filter(|lane| lane.is_current(&scene)).map(Lane::value).sum()
}

/// Begins a step as a wallet would, and returns the message that carries it.
fn begun(world: &mut World, step: Step, salt: u64) -> Message {
    world.begin(world.lanes.draft(step, &world.scene()).unwrap(), salt).unwrap()
}

/// The same for an earlier release.
fn acted(world: &mut World, act: Act, lane: LaneId, salt: u64) -> Message {
    let draft = world.draft_act(act, lane).unwrap();
    world.begin(draft, salt).unwrap()
}

fn accepted(world: &mut World, message: &Message) -> Settled {
    assert!(world.store.claim(message, world.epoch));
    world.store.settle(message.draft.ticket, FEE);
    world.take_in(message.draft.ticket, Some(message.claim.salt))
}

/// One built-in call, decided at once.
fn turn(world: &mut World, step: Step) -> Settled {
    let salt = world.rng.random();
    let message = begun(world, step, salt);
    accepted(world, &message)
}

fn split(world: &mut World, lane: LaneId, amount: u64) {
    let salt = world.rng.random();
    let message = acted(world, Act::Split(amount), lane, salt);
    accepted(world, &message);
}

/// It imports first, and is paid only from a lane that nothing holds back.
fn small_call(world: &mut World) {
    world.run(Goal::Import);
    world.run(Goal::Old(Act::Call(CENT)));
}

/// As a file that is put back, and so knows that it is a copy.
fn put_back(world: &mut World, backup: &Backup) {
    world.restore(backup);
    world.lanes.fall_behind();
}
