//! S5: a running call keeps its charge, and an orphan does not wait long.

use quietmeter_protocol::Money;
use quietmeter_shardmap::NodeId;
use quietmeter_store_core::limits::{COVER_LEASE, HEARTBEAT, LEASE};
use quietmeter_store_core::{
    Ballot, Effect, Outcome, Question, ReplicaAnswer, Reply, Request, Unavailable,
};

use crate::stage::{A, B, Pid, SHARD, Stage, accept, charged, prepare, proof, slot, terms};

const X: Pid = 0;
const Y: Pid = 1;
const Z: Pid = 2;

impl Stage {
    fn name_call(&mut self, pid: Pid) {
        self.tell(pid, Request::Running(vec![slot(0)]));
    }

    fn lets_recover(&mut self, pid: Pid) -> bool {
        let ballot = Ballot { round: 9, draw: 0 };
        let question = Question::Prepare { ballot, terms: proof(A), finishing: false };
        self.ask(pid, 0, question).answer != ReplicaAnswer::Running
    }
}

#[test]
fn a_replica_that_the_gateway_cannot_reach_finds_no_majority_to_refund_with() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A) && stage.grants(Y, A));
    for _ in 0..3 * LEASE / HEARTBEAT {
        stage.talk(&[X, Y, Z], HEARTBEAT);
        stage.name_call(Y);
        stage.name_call(Z);
    }
    for pid in [Y, Z] {
        let reply = stage.ask(pid, 0, accept(0, proof(A), charged(proof(A))));
        assert_eq!(reply.answer, ReplicaAnswer::Yes);
    }
}

#[test]
fn a_lease_without_a_record_bars_a_refund_and_a_claim_but_only_until_it_ends() {
    let mut stage = Stage::new(3, 0);
    [X, Z].into_iter().for_each(|pid| stage.name_call(pid));
    assert!(!stage.grants(Z, B));
    assert_eq!(stage.ask(X, 0, Question::LookUp(0..=9)).answer, ReplicaAnswer::Running);
    assert_eq!(stage.ask(X, 0, prepare(1, proof(A))).answer, ReplicaAnswer::Promised(None));

    // A rival's claim comes and goes.
    assert!(stage.grants(Y, B));
    stage.name_call(Y);
    stage.release(Y, B);
    assert!(!stage.lets_recover(Y));

    stage.talk(&[Z], LEASE);
    assert!(stage.lets_recover(Z));
}

#[test]
fn a_pause_does_not_end_a_lease_without_a_record() {
    let mut stage = Stage::new(3, 0);
    stage.name_call(Z);
    stage.talk(&[Z], HEARTBEAT);
    stage.now += 2 * LEASE;
    stage.talk(&[Z], 0);
    assert!(!stage.lets_recover(Z));
}

#[test]
fn a_pause_ends_no_lease_that_had_just_begun_nor_for_the_first_question_after_it() {
    for ticks_first in [false, true] {
        let mut stage = Stage::new(3, 0);
        assert!(stage.grants(Z, A));
        stage.now += 4 * LEASE;
        if ticks_first {
            stage.talk(&[Z], 0);
        }
        assert!(!stage.lets_recover(Z));
    }
}

#[test]
fn a_gateway_names_its_calls_as_soon_as_a_link_is_back() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.coordinator();
    gateway.claim(stage.now, 0, slot(0), proof(A));
    let Outcome::Won(_permit) = stage.serve(&mut gateway, &[X, Y, Z]) else { panic!("it lost") };
    gateway.on_link(stage.now, NodeId(1), None);
    gateway.on_link(stage.now + 4_000, NodeId(1), Some(80));
    let effects: Vec<Effect> = gateway.effects().collect();
    let [Effect::Send { to: NodeId(1), request, within: 0 }, ..] = &effects[..] else {
        panic!("{effects:?}");
    };
    assert_eq!(*request, Request::Running(vec![slot(0)]));
}

/// The gateway dies with X, whose silence is noticed as late as it can be.
#[test]
fn a_cover_does_not_keep_an_orphan_from_its_refund() {
    for dead in [X, Y, Z] {
        let mut stage = Stage::new(3, 0);
        let living = [(dead + 1) % 3, (dead + 2) % 3];
        assert!(stage.grants(dead, A) && stage.grants(living[0], A));
        stage.talk(&living, 4_000);
        for pid in living {
            let now = stage.now;
            stage.node(pid).on_link(now, NodeId(dead as u32), None);
        }
        stage.talk(&living, 5_000);
        assert_eq!(stage.holds(living[0], slot(0)), Some(proof(A).charged(Money::ZERO)));
    }
}

#[test]
fn a_repeat_whose_claim_was_pinned_does_not_keep_an_orphan_from_its_refund() {
    for is_named in [false, true] {
        let mut stage = Stage::new(3, 0);
        assert!(stage.grants(Z, B));
        if is_named {
            stage.name_call(Z);
        }
        stage.ask(Z, 0, prepare(1, proof(A)));
        stage.release(Z, B);
        stage.idle(COVER_LEASE);
        assert_eq!(stage.lets_recover(Z), !is_named);
    }
}

#[test]
fn a_claim_that_its_release_has_overtaken_keeps_no_orphan_from_its_refund() {
    let mut stage = Stage::new(3, 0);
    stage.release(Z, B);
    assert!(stage.grants(Z, B) && stage.lets_recover(Z));
}

/// X is dead, and a repeat holds Z just while Y sweeps.
#[test]
fn a_sweep_that_a_repeat_has_turned_away_is_soon_made_again() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A) && stage.grants(Y, A));
    stage.talk(&[Y, Z], LEASE);
    assert!(stage.grants(Z, B));
    stage.talk(&[Y, Z], 1_500);
    stage.release(Z, B);
    stage.talk(&[Y, Z], 1_000);
    assert_eq!(stage.holds(Y, slot(0)), Some(proof(A).charged(Money::ZERO)));
}

/// A look-up for the spend that ran searches that spend's epoch.
#[test]
fn an_orphan_that_a_later_proof_recovers_is_refunded_on_its_own_terms() {
    for holders in [[X, Y], [Y, Z], [X, Z]] {
        let mut stage = Stage::new(3, 0);
        assert!(holders.iter().all(|pid| stage.grants(*pid, A)));
        stage.idle(LEASE);
        let mut gateway = stage.coordinator();
        gateway.claim(stage.now, 0, slot(0), terms(B, 6, 5));
        let outcome = stage.serve(&mut gateway, &[X, Y, Z]);
        let refund = proof(A).charged(Money::ZERO);
        assert!(matches!(outcome, Outcome::Settled(ref it) if *it == refund), "{outcome:?}");
    }
}

/// The repeat stands fast against the orphan's grant, and its own would keep the sweep out meanwhile.
#[test]
fn a_repeat_beside_a_dead_replica_delays_no_refund() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A));
    stage.name_call(Z);
    stage.talk(&[X, Z], 500);
    stage.name_call(X);
    let orphaned = stage.now + LEASE;
    stage.talk(&[X, Z], LEASE - 1_000);
    let mut gateway = stage.coordinator();
    gateway.on_link(stage.now, NodeId(1), None);
    gateway.claim(stage.now, 0, slot(0), proof(B));
    assert!(!matches!(stage.serve(&mut gateway, &[X, Z]), Outcome::Won(_)));
    assert!(stage.now < orphaned + 200, "it held on for {} ms", stage.now - orphaned);
    assert!(stage.refund(&[X, Z]).is_some());
}

#[test]
fn a_recovery_that_the_horizon_overtakes_says_so_at_once() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A));
    let ReplicaAnswer::Open { record, .. } = stage.ask(X, B, Question::Claim(proof(B))).answer
    else {
        panic!("A holds it")
    };
    let (mut gateway, began) = (stage.coordinator(), stage.now);
    gateway.look_up(began, 0, slot(0), 4..=5);
    let outcome = 'asking: loop {
        for effect in Vec::from_iter(gateway.effects()) {
            match effect {
                Effect::Send { to, request: Request::Ask { tag, question, .. }, .. } => {
                    let orphan = ReplicaAnswer::Open { record: record.clone(), running: false };
                    let answer = question.terms().map_or(orphan, |_| ReplicaAnswer::Expired);
                    let view = stage.map.shard(SHARD).unwrap().view_number;
                    gateway.on_reply(stage.now, to, Reply { tag, view, answer });
                }
                Effect::Send { .. } => {}
                Effect::Done { outcome, .. } => break 'asking outcome,
            }
        }
        stage.now += 1;
        gateway.tick(stage.now);
    };
    assert!(matches!(outcome, Outcome::Unavailable(Unavailable::Expired)), "{outcome:?}");
    assert!(stage.now < began + 100);
}
