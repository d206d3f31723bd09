//! Schedules under which a plausible reading of the rules goes wrong. Each leads the production nodes
//! up to the fatal step, and sees them refuse it.

use std::collections::VecDeque;

use quietmeter_protocol::Money;
use quietmeter_shardmap::{Command, NodeId};
use quietmeter_store_core::limits::{DEADLINE, LEASE};
use quietmeter_store_core::{Effect, Outcome, Question, Record, ReplicaAnswer, Reply, Request};

use crate::stage::{A, B, SHARD, Stage, accept, charged, prepare, proof, slot, terms};

const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;

/// Long enough for any rejoin that can finish, and too short for the sweep.
const A_WHILE: u64 = 1_500;

#[test]
fn a_replaced_member_is_no_source_for_its_successor() {
    let (mut stage, spare) = (Stage::new(3, 1), 3);
    let before = stage.backup(X);
    assert!(stage.grants(X, A) && stage.grants(Z, A));
    let forgetful = stage.restore(X, &before);
    stage.map.apply(&Command::Replace { shard: SHARD, from: NodeId(0), to: NodeId(3) }).unwrap();

    // These two were a majority of the old members, and neither knows of A.
    stage.talk(&[spare, forgetful, Y], A_WHILE);
    assert!(!stage.votes(spare));

    stage.talk(&[spare, Y, Z], A_WHILE);
    assert!(stage.votes(spare) && !stage.grants(spare, B));
}

#[test]
fn a_process_that_should_have_died_is_no_source() {
    let mut stage = Stage::new(3, 0);
    let new_x = stage.restart(X);
    stage.talk(&[new_x, Y, Z], A_WHILE);
    let new_y = stage.restart(Y);

    // Reading the old x would leave the new x free to vote with the old y, in the view before.
    stage.talk_without_ledger(&[new_y, Z], &[X], A_WHILE);
    assert!(!stage.votes(new_y));
    assert!(stage.grants(new_x, A) && stage.grants(Y, A));

    stage.talk(&[new_x, new_y, Z], A_WHILE);
    assert!(stage.votes(new_y) && !stage.grants(new_y, B));
}

#[test]
fn two_blank_disks_do_not_vouch_for_each_other() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A) && stage.grants(Z, A));
    let (x, z) = (stage.wipe(X), stage.wipe(Z));
    stage.talk(&[x, Y, z], 30_000);
    assert!(!stage.votes(x) && !stage.votes(z));
}

#[test]
fn an_old_claim_from_a_backup_cannot_be_released_over_the_winners() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, B));
    let holding_the_loser = stage.backup(X);
    stage.release(X, B);
    assert!(stage.grants(X, A) && stage.grants(Z, A));

    let x = stage.restore(X, &holding_the_loser);
    stage.talk(&[x, Y, Z], A_WHILE);
    stage.release(x, B);
    stage.idle(LEASE);
    assert!(stage.refund(&[x, Y]).is_some());
}

#[test]
fn the_same_accept_on_a_majority_is_not_a_decision() {
    let mut stage = Stage::new(3, 0);
    let (charge, refund) = (charged(proof(A)), proof(A).charged(Money::ZERO));
    assert!(stage.grants(X, A) && stage.grants(Y, A));
    assert_eq!(stage.ask(X, 0, accept(0, proof(A), charge.clone())).answer, ReplicaAnswer::Yes);
    for promiser in [Y, Z] {
        assert_eq!(
            stage.ask(promiser, 0, prepare(1, proof(A))).answer,
            ReplicaAnswer::Promised(None)
        );
    }
    // Now x and z both show the charge at ballot 0, though z never voted for it.
    let z = stage.restart(Z);
    stage.talk(&[X, Y, z], A_WHILE);
    assert_eq!(stage.refund(&[X, z]), Some(charge));

    // The charge may be signed only because the look-up has shut out ballot 1, which chose a refund.
    for late in [X, z] {
        assert_ne!(
            stage.ask(late, 0, accept(1, proof(A), refund.clone())).answer,
            ReplicaAnswer::Yes
        );
    }
}

#[test]
fn a_recovery_that_dies_after_a_release_leaves_a_claim_to_recover() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, B));
    stage.release(X, B);
    for promiser in [X, Y] {
        assert_eq!(
            stage.ask(promiser, 0, prepare(1, proof(B))).answer,
            ReplicaAnswer::Promised(None)
        );
    }
    assert!(!stage.grants(X, A) && !stage.grants(Y, A));
    assert_eq!(stage.refund(&[Y, Z]), Some(proof(B).charged(Money::ZERO)));
}

#[test]
fn the_horizon_waits_for_a_renewal_whose_floor_is_behind_it() {
    let mut stage = Stage::new(3, 0);
    let renewal = terms(A, 5, 1);
    for granter in [X, Y] {
        assert_eq!(
            stage.ask(granter, A, Question::Claim(renewal.clone())).answer,
            ReplicaAnswer::Yes
        );
    }
    stage.map.apply(&Command::AnnounceHorizon(3)).unwrap();
    for _ in 0..20 {
        stage.talk(&[X, Y, Z], 1_000);
        for replica in [X, Y] {
            stage.tell(replica, Request::Running(vec![slot(0)]));
        }
    }
    assert_eq!(stage.map.shard(SHARD).unwrap().horizon, 1);
    // Even the replica that never saw the claim is still willing.
    for accepter in [Y, Z] {
        assert_eq!(
            stage.ask(accepter, 0, accept(0, renewal.clone(), charged(renewal.clone()))).answer,
            ReplicaAnswer::Yes
        );
    }
    stage.talk(&[X, Y, Z], 30_000);
    assert_eq!(stage.map.shard(SHARD).unwrap().horizon, 3);
    assert_eq!(stage.refund(&[X, Z]), Some(charged(renewal)));
}

#[test]
fn a_refund_from_before_the_horizon_outlives_the_disk_that_knew_of_it() {
    let mut stage = Stage::new(3, 0);
    let renewal = terms(A, 5, 1);
    stage.map.apply(&Command::AnnounceHorizon(3)).unwrap();
    // z finds nothing undecided on itself or on x, and stops taking the renewal's floor.
    stage.deaf = Some(X);
    stage.talk(&[X, Z], 5_000);
    assert_eq!(stage.ask(Z, A, Question::Claim(renewal.clone())).answer, ReplicaAnswer::Expired);
    for accepter in [X, Y] {
        assert_eq!(
            stage.ask(accepter, 0, accept(0, renewal.clone(), charged(renewal.clone()))).answer,
            ReplicaAnswer::Yes
        );
    }
    stage.tell(X, Request::Decided { slot: slot(0), settlement: charged(renewal.clone()) });
    // x has nothing undecided either, but it alone knows the decision.
    stage.deaf = Some(Z);
    stage.talk(&[X, Z], 20_000);
    stage.deaf = None;
    let x = stage.wipe(X);
    stage.talk(&[x, Y, Z], A_WHILE);
    assert_eq!(stage.refund(&[x, Y]), Some(charged(renewal.clone())));
    // Holding the horizon back for ever would pass the check above.
    stage.talk(&[x, Y, Z], 60_000);
    assert_eq!(stage.map.shard(SHARD).unwrap().horizon, 3);
    assert_eq!(stage.refund(&[x, Y]), Some(charged(renewal)));
}

#[test]
fn a_refund_outlives_a_disk_that_is_lost_after_the_horizon_has_risen() {
    let mut stage = Stage::new(3, 0);
    let renewal = terms(A, 5, 1);
    stage.map.apply(&Command::AnnounceHorizon(3)).unwrap();
    stage.talk(&[X, Y, Z], 500);
    for accepter in [X, Y] {
        assert_eq!(
            stage.ask(accepter, 0, accept(0, renewal.clone(), charged(renewal.clone()))).answer,
            ReplicaAnswer::Yes
        );
    }
    stage.tell(X, Request::Decided { slot: slot(0), settlement: charged(renewal.clone()) });
    while stage.map.shard(SHARD).unwrap().horizon < 3 {
        assert!(stage.now < 60_000);
        stage.talk(&[X, Z], 25);
    }
    let x = stage.wipe(X);
    stage.talk(&[x, Y, Z], A_WHILE);
    assert_eq!(stage.refund(&[x, Y]), Some(charged(renewal)));
}

#[test]
fn a_rejoiner_that_was_superseded_never_finishes() {
    let mut stage = Stage::new(3, 0);
    let before = stage.backup(Z);
    let stalled = stage.wipe(X);
    stage.talk_without_ledger(&[stalled], &[Y], A_WHILE);
    assert!(stage.grants(Y, A));
    assert!(stage.grants(X, B) && stage.grants(Z, B));

    let newest = stage.wipe(X);
    stage.talk(&[newest, Y, Z], A_WHILE);
    assert!(stage.votes(newest));
    let forgetful = stage.restore(Z, &before);
    // With y read already, this would complete its sources, and it could give A a second grant.
    stage.talk_without_ledger(&[forgetful], &[stalled], 10_000);
    assert!(!stage.votes(stalled));
}

#[test]
fn of_five_replicas_two_may_come_back_from_backups() {
    let mut stage = Stage::new(5, 0);
    let backups = [stage.backup(0), stage.backup(1)];
    assert!([0, 1, 2].into_iter().all(|granter| stage.grants(granter, A)));
    let (first, second) = (stage.restore(0, &backups[0]), stage.restore(1, &backups[1]));

    // Each has three sources that were once whole, and none of those knows of A.
    stage.talk(&[first, second, 3, 4], A_WHILE);
    assert!(!stage.votes(first) && !stage.votes(second));

    stage.talk(&[first, second, 2, 3, 4], A_WHILE);
    assert!([first, second].into_iter().all(|pid| stage.votes(pid) && !stage.grants(pid, B)));
}

#[test]
fn a_vouch_revives_an_intact_disk_but_never_a_blank_one() {
    for wiped in [false, true] {
        let mut stage = Stage::new(3, 0);
        let x = if wiped { stage.wipe(X) } else { stage.restart(X) };
        stage.talk(&[x, Y], A_WHILE);
        assert!(!stage.votes(x));
        let member = stage.map.shard(SHARD).unwrap().seat_of(NodeId(0)).unwrap().member;
        stage.map.apply(&Command::Vouch(member)).unwrap();
        stage.talk(&[x, Y], A_WHILE);
        assert_eq!(stage.votes(x), !wiped);
    }
}

#[test]
fn rot_that_is_found_during_a_rebuild_is_made_good_only_by_the_very_same_settlements() {
    for third_has_all in [true, false] {
        let mut stage = Stage::new(3, 0);
        let settlement = charged(proof(A));
        for (number, pid) in [(0, Y), (0, Z), (1, Y), (1, if third_has_all { Z } else { X })] {
            stage
                .tell(pid, Request::Decided { slot: slot(number), settlement: settlement.clone() });
        }
        stage.node(Y).storage().rot_one();
        let x = stage.wipe(X);
        stage.talk(&[x, Y, Z], 10_000);
        assert_eq!([stage.votes(x), stage.votes(Y)], [third_has_all; 2]);
        assert_eq!(stage.holds(x, slot(1)).is_some(), third_has_all);
    }
}

#[test]
fn a_recovery_that_is_outbid_does_not_back_off_past_its_deadline() {
    let mut stage = Stage::new(3, 0);
    for _ in 0..200 {
        let (mut gateway, mut now, mut effects) = (stage.coordinator(), 0, VecDeque::new());
        gateway.look_up(now, 0, slot(0), 0..=9);
        let outcome = loop {
            effects.extend(gateway.effects());
            let Some(effect) = effects.pop_front() else {
                now = gateway.next_tick().unwrap().max(now);
                gateway.tick(now);
                continue;
            };
            let (to, tag, question) = match effect {
                Effect::Done { outcome, .. } => break outcome,
                Effect::Send { to, request: Request::Ask { tag, question, .. }, .. } => {
                    (to, tag, question)
                }
                Effect::Send { .. } => continue,
            };
            let answer = match question {
                _ if now >= DEADLINE * 4 / 5 => ReplicaAnswer::Decided(charged(proof(A))),
                Question::Prepare { ballot, .. } => ReplicaAnswer::Outbid(ballot),
                _ => ReplicaAnswer::Open {
                    record: Record::claim(None, A, proof(A)).into(),
                    running: false,
                },
            };
            now += 20;
            gateway.on_reply(now, to, Reply { tag, view: 1, answer });
        };
        assert!(matches!(outcome, Outcome::Settled(_)), "{outcome:?} at {now}");
    }
}
