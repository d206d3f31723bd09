//! S21: a seat moves, and the ledger goes down before the newcomer has its vote.

use std::sync::Arc;

use quietmeter_shardmap::{Bench, Command, NodeId};
use quietmeter_store_core::Outcome;
use quietmeter_store_core::limits::RETURN_PATIENCE;

use crate::stage::{A, B, Pid, SHARD, Stage, proof, slot};

const X: Pid = 0;
const Y: Pid = 1;
const OLD: Pid = 2;
const NEW: Pid = 3;
/// Long enough for a copy and a waiver, and too short for the sweep.
const A_WHILE: u64 = RETURN_PATIENCE + 1_000;

fn covered() -> Stage {
    let mut stage = Stage::new(3, 1);
    stage.bench(OLD);
    stage.talk(&[X, Y, NEW], 500);
    assert_eq!(stage.bench_of(OLD), Bench::Covered);
    stage
}

/// The move is the last that anyone hears from the ledger.
fn moved() -> Stage {
    let mut stage = covered();
    stage.map.apply(&Command::Vacate { shard: SHARD, from: NodeId(2), to: NodeId(3) }).unwrap();
    let (now, map) = (stage.now, Arc::new(stage.map.clone()));
    [X, Y, NEW].into_iter().for_each(|pid| stage.node(pid).on_map(now, map.clone()));
    stage
}

/// Only X and the newcomer hold attempt A.
fn spent_without_the_ledger() -> Stage {
    let mut stage = moved();
    stage.talk_without_ledger(&[], &[X, Y, NEW], A_WHILE);
    let mut gateway = stage.coordinator();
    gateway.claim(stage.now, 0, slot(0), proof(A));
    assert!(matches!(stage.serve(&mut gateway, &[X, NEW]), Outcome::Won(_)));
    stage
}

#[test]
fn a_newcomer_votes_without_the_ledger_and_is_active_once_that_is_back() {
    let mut stage = spent_without_the_ledger();
    assert_eq!(stage.bench_of(NEW), Bench::Covered);
    stage.talk(&[X, NEW], 1_500);
    assert!(stage.node(NEW).is_ready() && stage.votes(X));
}

#[test]
fn no_rejoin_relies_on_a_cover_that_has_been_waived() {
    for restarts_other in [false, true] {
        let mut stage = spent_without_the_ledger();
        let y = if restarts_other { stage.restart_cleanly(Y) } else { Y };
        let x = stage.wipe(X);
        stage.talk_without_ledger(&[x], &[y], 1_500);
        assert!(!stage.votes(x));
        stage.talk(&[x, y], 1_500);
        assert!(!stage.votes(x));
        stage.talk(&[x, y, NEW], 1_500);
        assert!(stage.votes(x) && stage.votes(y) && !stage.grants(x, B));
    }
}

#[test]
fn a_newcomer_needs_the_waiver_of_every_peer() {
    let mut stage = moved();
    stage.talk_without_ledger(&[], &[X, NEW], A_WHILE);
    assert!(!stage.votes(NEW));
}

#[test]
fn a_newcomer_that_dies_after_its_waiver_is_covered_anew() {
    let mut stage = spent_without_the_ledger();
    stage.lose_links(&[X, Y], &[NEW]);
    stage.talk(&[X, Y], 4_000);
    assert_eq!(stage.bench_of(NEW), Bench::Covered);
    let x = stage.wipe(X);
    stage.talk(&[x, Y], 1_000);
    assert!(stage.votes(x) && !stage.grants(x, B));
}

#[test]
fn an_old_waiver_ends_no_later_cover() {
    let mut stage = spent_without_the_ledger();
    let vacate = |from, to| Command::Vacate { shard: SHARD, from: NodeId(from), to: NodeId(to) };
    stage.map.apply(&vacate(3, 2)).unwrap();
    stage.talk(&[X, Y, OLD], 8_000);
    stage.bench(OLD);
    stage.talk(&[X, Y], 500);
    stage.map.apply(&vacate(2, 3)).unwrap();
    stage.talk(&[NEW], 1_500);
    let x = stage.wipe(X);
    stage.talk(&[x, Y, NEW], 3_000);
    assert!(stage.votes(x) && stage.votes(NEW) && !stage.grants(x, B));
}

/// X cannot know that the dead node gave no waiver, so the newcomer may have voted.
#[test]
#[should_panic(expected = "the shard is shut")]
fn a_seat_that_moves_on_after_one_waiver_is_filled_beside_a_dead_node() {
    let mut stage = moved();
    stage.talk_without_ledger(&[], &[X, NEW], A_WHILE);
    stage.map.apply(&Command::Vacate { shard: SHARD, from: NodeId(3), to: NodeId(2) }).unwrap();
    stage.talk(&[X, OLD, NEW], 20_000);
    assert!(stage.votes(OLD), "the shard is shut");
}

/// The ledger may have given the seat away unheard, and spends would then rest on a node without one.
#[test]
#[should_panic(expected = "only two seats vote")]
fn a_node_that_was_benched_for_a_move_votes_again_without_the_ledger() {
    let mut stage = covered();
    stage.talk_without_ledger(&[], &[X, Y, OLD], 20_000);
    assert!(stage.votes(OLD), "only two seats vote");
}
