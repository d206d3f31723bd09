//! What ordinary calls, rejoins and overload cost, counted in messages and records.

use quietmeter_protocol::Money;
use quietmeter_shardmap::NodeId;
use quietmeter_sim::Dice;
use quietmeter_store_core::limits::{
    HEAD_START_MARGIN, HEARTBEAT, MAX_HEAD_START, MAX_HELD_REPLIES, PORTION_RECORDS, PULL_IDLE,
    SEALED_SEARCHES_PER_SECOND,
};
use quietmeter_store_core::{Effect, Outcome, Output, Question, ReplicaAnswer, Request, Tag, Tick};

use crate::stage::{A, Pid, Stage, accept, charged, posted, prepare, proof, slot, terms};

const ALL: [Pid; 3] = [0, 1, 2];

fn file(stage: &mut Stage, pids: &[Pid], numbers: std::ops::Range<u64>, epoch: u32) {
    for number in numbers {
        let settlement = charged(terms(number, epoch, epoch));
        for pid in pids {
            stage.tell(
                *pid,
                Request::Decided { slot: slot(number), settlement: settlement.clone() },
            );
        }
    }
}

#[test]
fn a_call_involves_two_replicas_and_the_third_learns_of_it_later() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.coordinator();
    for (node, round_trip) in [10, 200, 40].into_iter().enumerate() {
        gateway.on_link(0, NodeId(node as u32), Some(round_trip));
    }
    let writes = stage.node(1).storage().writes();
    gateway.claim(stage.now, 0, slot(0), proof(A));
    let Outcome::Won(permit) = stage.serve(&mut gateway, &ALL) else { panic!("it was alone") };
    gateway.settle(stage.now, 1, permit, Money::from_nanos(7).unwrap(), 0);
    assert!(
        matches!(stage.serve(&mut gateway, &ALL), Outcome::Settled(s) if s == posted(proof(A)))
    );
    assert!(gateway.is_idle());
    assert_eq!(stage.node(1).storage().writes(), writes);

    stage.talk(&ALL, PULL_IDLE);
    assert_eq!(stage.holds(1, slot(0)), Some(posted(proof(A))));
}

#[test]
fn the_nearer_replicas_question_may_wait_but_never_long_enough_to_be_the_last() {
    let waits = |round_trips: [Tick; 3]| {
        let mut gateway = Stage::new(3, 0).coordinator();
        for (node, round_trip) in round_trips.into_iter().enumerate() {
            gateway.on_link(0, NodeId(node as u32), Some(round_trip));
        }
        gateway.claim(0, 0, slot(0), proof(A));
        let wait = |effect| match effect {
            Effect::Send { to, within, .. } => (to.0, within),
            Effect::Done { .. } => panic!("nobody has answered"),
        };
        let mut waits: Vec<_> = gateway.effects().map(wait).collect();
        waits.sort_unstable();
        waits
    };
    assert_eq!(waits([1, 9, 200]), [(0, 0), (1, 0)]);
    assert_eq!(waits([10, 200, 40]), [(0, 30 - HEAD_START_MARGIN), (2, 0)]);
    assert_eq!(waits([250, 200, 1]), [(1, 0), (2, MAX_HEAD_START)]);
}

/// For half a minute, `holders` learn ten settlements a second while `pids` talk.
fn flow(stage: &mut Stage, holders: &[Pid], pids: &[Pid], first: u64) {
    for number in first..first + 300 {
        file(stage, holders, number..number + 1, 5);
        stage.talk(pids, 100);
    }
}

#[test]
fn while_settlements_flow_each_replica_reads_them_once_and_a_restart_still_reads_few() {
    for replicas in [3, 5] {
        let (mut stage, mut pids) = (Stage::new(replicas, 0), Vec::from_iter(0..replicas.into()));
        let (holders, readers) = (pids[..pids.len() / 2 + 1].to_vec(), pids.len());
        flow(&mut stage, &holders, &pids, 0);
        stage.copied = (0, 0);
        flow(&mut stage, &holders, &pids, 300);
        assert!(stage.copied.0 <= readers * 330, "{:?}", stage.copied);
        assert!(pids.iter().all(|&pid| (0..540).all(|n| stage.holds(pid, slot(n)).is_some())));

        stage.copied = (0, 0);
        let last = stage.restart(pids[readers - 1]);
        pids[readers - 1] = last;
        stage.talk(&pids, 500);
        assert!(stage.votes(last));
        assert!((0..600).all(|number| stage.holds(last, slot(number)).is_some()));
        // No pair's cursor is more than ten seconds old.
        assert!(stage.copied.0 <= readers * (readers - 1) * 100, "{:?}", stage.copied);
    }
}

#[test]
fn a_replica_whose_next_peer_falls_silent_reads_the_other_again() {
    for survivor in [0, 1] {
        let mut stage = Stage::new(3, 0);
        flow(&mut stage, &[0, 1], &ALL, 0);
        flow(&mut stage, &[survivor], &[survivor, 2], 300);
        assert!((0..550).all(|number| stage.holds(2, slot(number)).is_some()));
    }
}

#[test]
fn a_round_that_breaks_off_passes_on_no_cursor() {
    for (first, second) in [(0, 1), (1, 0)] {
        let mut stage = Stage::new(3, 0);
        flow(&mut stage, &[0, 1], &[0, 1], 0);
        stage.loses_portions = true;
        stage.talk(&[first, 2], PULL_IDLE);
        stage.loses_portions = false;
        assert_eq!(stage.holds(2, slot(0)), None);
        stage.talk(&[second, 2], 2 * PULL_IDLE);
        assert!((0..300).all(|number| stage.holds(2, slot(number)).is_some()));
    }
}

#[test]
fn a_cursor_that_a_wipe_has_spoilt_is_not_passed_round_for_ever() {
    for wiped in ALL {
        let (mut stage, mut pids) = (Stage::new(3, 0), ALL);
        flow(&mut stage, &[0, 1], &pids, 0);
        pids[wiped] = stage.wipe(wiped);
        stage.talk(&pids, 500);
        flow(&mut stage, &pids[..2], &pids, 300);
        stage.copied = (0, 0);
        flow(&mut stage, &pids[..2], &pids, 600);
        assert!(stage.copied.0 <= 3 * 330, "{:?}", stage.copied);
        assert!(pids.iter().all(|&pid| (0..850).all(|n| stage.holds(pid, slot(n)).is_some())));
    }
}

#[test]
fn a_rejoin_copies_what_was_missed_even_after_the_sources_have_restarted() {
    let mut stage = Stage::new(3, 0);
    file(&mut stage, &[0, 1], 0..1_000, 5);
    file(&mut stage, &[1, 2], 1_000..2_000, 5);
    stage.talk(&ALL, 2 * PULL_IDLE);
    let yesterday = stage.backup(0);
    let mut pids = ALL;
    for seat in [1, 2] {
        pids[seat] = stage.restart(pids[seat]);
        stage.talk(&pids, 500);
    }
    file(&mut stage, &pids[1..], 2_000..2_020, 5);
    file(&mut stage, &pids[2..], 2_020..2_025, 5);

    stage.copied = (0, 0);
    pids[0] = stage.restore(0, &yesterday);
    stage.talk(&pids, 500);
    assert!(stage.votes(pids[0]));
    assert!((0..2_025).all(|number| stage.holds(pids[0], slot(number)).is_some()));
    // Each of the six pairs reads the 25 new settlements at most once.
    assert!((25..=6 * 25).contains(&stage.copied.0), "{:?}", stage.copied);
}

#[test]
fn a_new_disk_takes_sealed_epochs_as_whole_files() {
    let mut stage = Stage::new(3, 0);
    for epoch in 1..=3 {
        file(&mut stage, &ALL, u64::from(epoch) * 100..u64::from(epoch + 1) * 100, epoch);
    }
    for _ in 0..50 {
        ALL.into_iter().for_each(|pid| stage.node(pid).storage().seal_one());
    }
    stage.talk(&ALL, 2 * PULL_IDLE);
    stage.copied = (0, 0);
    let blank = stage.wipe(0);
    stage.talk(&[blank, 1, 2], 5_000);
    assert!(stage.votes(blank));
    assert!((100..400).all(|number| stage.holds(blank, slot(number)).is_some()));
    assert_eq!(stage.copied, (0, 3));
}

#[test]
fn a_rejoin_copies_undecided_records_beyond_the_first_portion() {
    let mut stage = Stage::new(3, 0);
    let count = 2 * PORTION_RECORDS + 1;
    for number in 0..count as u64 {
        stage.tell(
            1,
            Request::Ask { tag: A, slot: slot(number), question: Question::Claim(proof(A)) },
        );
    }
    let blank = stage.wipe(0);
    stage.talk(&[blank, 1, 2], 500);
    assert!(stage.votes(blank));
    assert_eq!(stage.node(blank).open_records(), count);
}

#[test]
fn a_call_of_an_hour_keeps_its_charge_while_each_replica_is_wiped_in_turn() {
    let (mut stage, mut pids) = (Stage::new(3, 0), ALL);
    let mut gateway = stage.coordinator();
    gateway.claim(stage.now, 0, slot(0), proof(A));
    let Outcome::Won(permit) = stage.serve(&mut gateway, &pids) else { panic!("it was alone") };
    for beat in 0..3_600_000 / HEARTBEAT as usize {
        if beat % 100 == 0 {
            let seat = beat / 100 % 3;
            pids[seat] =
                if beat % 200 == 0 { stage.wipe(pids[seat]) } else { stage.restart(pids[seat]) };
        }
        stage.talk(&pids, HEARTBEAT);
        assert_eq!(stage.refund(&pids), None);
        gateway.tick(stage.now);
        for effect in gateway.effects() {
            let Effect::Send { to, request, .. } = effect else { panic!("no job is under way") };
            stage.tell(pids[to.0 as usize], request);
        }
    }
    gateway.settle(stage.now, 1, permit, Money::from_nanos(7).unwrap(), 0);
    assert!(
        matches!(stage.serve(&mut gateway, &pids), Outcome::Settled(s) if s == posted(proof(A)))
    );
}

#[test]
fn a_disk_that_falls_behind_refuses_claims_and_goes_on_settling() {
    let mut stage = Stage::new(3, 0);
    let (now, node) = (stage.now, stage.node(0));
    for number in 1..=MAX_HELD_REPLIES as u64 + 1 {
        node.on_request(
            now,
            0,
            Request::Ask { tag: number, slot: slot(number), question: Question::Claim(proof(A)) },
        );
    }
    let early: Vec<Output> = node.outputs().collect();
    assert!(matches!(&early[..], [Output::Reply(_, reply)] if reply.answer == ReplicaAnswer::Busy));

    let question = accept(0, proof(A), charged(proof(A)));
    node.on_request(now, 0, Request::Ask { tag: 0, slot: slot(0), question });
    assert_eq!(node.outputs().count(), 0);
    let synced = stage.outputs(0);
    assert_eq!(synced.len(), MAX_HELD_REPLIES + 1);
    assert!(
        synced.iter().all(
            |out| matches!(out, Output::Reply(_, reply) if reply.answer == ReplicaAnswer::Yes)
        )
    );
}

#[test]
fn searches_of_many_sealed_epochs_are_limited_and_others_are_not() {
    const EPOCHS: u32 = 20;
    let mut stage = Stage::new(3, 0);
    (1..=EPOCHS).for_each(|epoch| file(&mut stage, &[0], epoch.into()..(epoch + 1).into(), epoch));
    (0..500).for_each(|_| stage.node(0).storage().seal_one());
    let mut wide = || stage.ask_as_peer(0, 0, slot(0), Question::LookUp(1..=EPOCHS));
    let served = (0..1_000).take_while(|_| wide() == ReplicaAnswer::Nothing).count() as u64;
    assert_eq!(served, 1 + 2 * SEALED_SEARCHES_PER_SECOND / u64::from(EPOCHS));
    assert!(stage.grants(0, A));

    stage.now += 100;
    assert_ne!(stage.ask_as_peer(0, 0, slot(0), Question::LookUp(1..=EPOCHS)), ReplicaAnswer::Busy);
}

/// Every replica has one sealed file for each epoch up to `last`. None holds slot 0.
pub fn aged(last: u32) -> Stage {
    let mut stage = Stage::new(3, 0);
    (1..=last).for_each(|epoch| file(&mut stage, &ALL, epoch.into()..(epoch + 1).into(), epoch));
    for pid in ALL {
        (0..500).for_each(|_| stage.node(pid).storage().seal_one());
    }
    stage
}

#[test]
fn any_question_of_more_than_three_epochs_is_wide_unless_its_record_is_at_hand() {
    let mut stage = aged(20);
    let questions = |floor| {
        let terms = terms(A, 20, floor);
        let ballots = [prepare(1, terms.clone()), accept(1, terms.clone(), charged(terms.clone()))];
        ballots.into_iter().chain([Question::Claim(terms), Question::LookUp(floor..=20)])
    };
    assert!(questions(18).all(|question| stage.node(0).wide_reads(slot(0), &question) == 0));
    assert!(questions(17).all(|question| stage.node(0).wide_reads(slot(0), &question) == 4));
    let mut look_up = || stage.ask_as_peer(0, 0, slot(0), Question::LookUp(17..=20));
    let served = (0..5_000).take_while(|_| look_up() == ReplicaAnswer::Nothing).count() as u64;
    assert_eq!(served, 1 + 2 * SEALED_SEARCHES_PER_SECOND / 4);

    assert!(stage.grants(0, A));
    assert!(questions(1).all(|question| stage.node(0).wide_reads(slot(0), &question) == 0));
    assert!(matches!(
        stage.ask_as_peer(0, 0, slot(0), Question::LookUp(1..=20)),
        ReplicaAnswer::Open { .. }
    ));
}

#[test]
fn ballots_that_need_a_wide_search_are_limited_too_but_after_look_ups() {
    const EPOCHS: u32 = 20;
    let mut stage = aged(EPOCHS);
    let renewal = terms(A, EPOCHS, 1);
    while stage.ask_as_peer(0, 0, slot(0), Question::LookUp(1..=EPOCHS)) == ReplicaAnswer::Nothing {
    }
    let mut answer = |number, question| stage.ask_as_peer(0, 0, slot(number), question);
    let promised =
        (100..1_000).take_while(|&n| answer(n, prepare(1, renewal.clone())) != ReplicaAnswer::Busy);
    assert_eq!(promised.count() as u64, 2 * SEALED_SEARCHES_PER_SECOND / u64::from(EPOCHS));
    assert_eq!(
        answer(99, accept(1, renewal.clone(), charged(renewal.clone()))),
        ReplicaAnswer::Busy
    );
    assert_eq!(
        answer(100, accept(1, renewal.clone(), charged(renewal))),
        ReplicaAnswer::Yes,
        "it holds this one"
    );
}

#[test]
fn replicas_that_are_asked_for_far_too_many_searches_choose_the_same_ones() {
    const EPOCHS: u32 = 20;
    const SECONDS: u64 = 20;
    let (mut stage, mut dice) = (aged(EPOCHS), Dice::new(1));
    let mut useful_reads = 0;
    for step in 0..SECONDS * 1_000 * 5 {
        stage.now += Tick::from(step % 5 == 0);
        let random = dice.seed();
        let tag = Tag::from_le_bytes(*random.first_chunk().unwrap());
        // Searches of one width would keep the replicas in step.
        let (first, width) = (usize::from(random[8]) % 3, EPOCHS - u32::from(random[9]) % 15);
        let mut admits = |pid| {
            stage.ask_as_peer(pid, tag, slot(0), Question::LookUp(1..=width)) != ReplicaAnswer::Busy
        };
        if admits(first) & admits((first + 1) % 3) {
            useful_reads += 2 * u64::from(width);
        }
    }
    let allowed = 3 * (SECONDS + 2) * SEALED_SEARCHES_PER_SECOND;
    assert!((allowed * 2 / 3..=allowed).contains(&useful_reads), "{useful_reads} of {allowed}");
}
