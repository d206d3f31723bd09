//! S12 to S14, S16 and S17: schedules that a simulator seldom reaches, each up to the step that would be fatal.

use std::time::Duration;

use quietmeter_shardmap::limits::BENCHINGS_PER_MOVE;
use quietmeter_shardmap::{
    Bench, Command, Liveness, Member, Mover, NodeId, Outlook, Refusal, Seat,
};
use quietmeter_store_core::limits::RESEND;
use quietmeter_store_core::reopening::{Prospect, prospect};
use quietmeter_store_core::{Effect, Outcome, Record, ReplicaAnswer, Reply, Request};

use crate::stage::{A, B, Pid, SHARD, Stage, charged, proof, slot};

const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;
/// Long enough for any copy that can finish, and too short for the sweep or for a benching.
const A_WHILE: u64 = 1_500;

impl Stage {
    /// The seat of the node with this number, and its position.
    fn seat(&self, node: usize) -> (usize, Seat) {
        let mut seats = self.map.shard(SHARD).unwrap().seats.iter().copied().enumerate();
        seats.find(|(_, seat)| seat.member.node == NodeId(node as u32)).unwrap()
    }

    fn view(&self) -> u64 {
        self.map.shard(SHARD).unwrap().view_number
    }

    pub fn bench_of(&self, node: usize) -> Bench {
        self.seat(node).1.bench
    }

    fn say(&mut self, node: usize, view: u64, outlook: Outlook) {
        let (member, shards) = (self.seat(node).1.member, vec![(SHARD, view, outlook)]);
        self.map.apply(&Command::Observe { member, shards }).unwrap();
    }

    /// The other seats ask for it, whatever its state.
    pub fn bench(&mut self, node: usize) {
        let (view, misses) = (self.view(), 1 << self.seat(node).0);
        for other in (0..self.map.replicas()).filter(|other| *other != node) {
            self.say(other, view, Outlook { misses, ..Outlook::default() });
        }
        assert_eq!(self.bench_of(node), Bench::Benched);
    }

    pub fn lose_links(&mut self, from: &[Pid], to: &[usize]) {
        for &pid in from {
            let now = self.now;
            to.iter().for_each(|node| self.node(pid).on_link(now, NodeId(*node as u32), None));
        }
    }

    pub fn restart_cleanly(&mut self, pid: Pid) -> Pid {
        let mut disk = self.stop(pid);
        disk.sync(disk.writes());
        self.start(self.processes[pid].0, disk)
    }
}

#[test]
fn a_dead_peer_is_covered_and_then_a_lost_disk_needs_no_operator() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A) && stage.grants(Z, A));
    stage.lose_links(&[X, Y], &[Z]);
    stage.talk(&[X, Y], 2_500);
    assert_eq!(stage.bench_of(Z), Bench::Covered);

    let x = stage.wipe(X);
    stage.talk(&[x, Y], A_WHILE);
    assert!(stage.votes(x) && !stage.grants(x, B) && !stage.grants(Y, B));
}

#[test]
fn a_claim_that_a_cover_has_copied_can_still_win() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A));
    stage.bench(Z);
    stage.talk(&[X, Y], A_WHILE);
    assert_eq!(stage.bench_of(Z), Bench::Covered);
    assert!(stage.grants(X, A) && stage.grants(Y, A));
}

/// It could otherwise neither win nor be withdrawn, and its caller would wait out its lease.
#[test]
fn so_can_one_that_a_rejoin_has_copied_though_another_replica_then_dies() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A) && stage.grants(Y, A));
    let z = stage.wipe(Z);
    stage.talk(&[X, Y, z], A_WHILE);
    assert!(!stage.grants(z, B) && stage.grants(X, A) && stage.grants(z, A));
}

/// If B could still be released, Y would be left with no trace of the spend that ran.
#[test]
fn a_cover_pins_a_grant_that_meets_another_claim() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A) && stage.grants(Z, A) && stage.grants(Y, B));
    stage.bench(Z);
    stage.talk(&[X, Y], A_WHILE);
    assert_eq!(stage.bench_of(Z), Bench::Covered);
    assert!(!stage.grants(Y, B));
}

/// Were Z covered now, an emptied Y would be rebuilt from X alone, which never heard of A.
#[test]
fn a_cover_waits_until_a_majority_has_copied() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(Y, A) && stage.grants(Z, A));
    stage.bench(Z);
    stage.deaf = Some(X);
    stage.talk(&[X, Y], A_WHILE);
    assert!(stage.seat(Y).1.has_copied && stage.bench_of(Z) == Bench::Benched);

    let y = stage.wipe(Y);
    stage.talk(&[X, y], A_WHILE);
    assert!(!stage.grants(y, B));
}

#[test]
fn a_cover_waits_for_a_peer_that_is_rejoining() {
    let mut stage = Stage::new(5, 0);
    let before = [stage.backup(2), stage.backup(3)];
    assert!([2, 3, 4].iter().all(|pid| stage.grants(*pid, A)));
    stage.bench(4);
    let old = [stage.restore(2, &before[0]), stage.restore(3, &before[1])];
    // These four are all the active seats, and none of them knows of A.
    stage.talk(&[X, Y, old[0], old[1]], A_WHILE);
    assert!(stage.map.shard(SHARD).unwrap().seats.iter().all(|seat| !seat.has_copied));

    stage.talk(&[X, Y, old[0], old[1], 4], A_WHILE);
    assert!(old.iter().all(|pid| stage.votes(*pid) && !stage.grants(*pid, B)));
}

#[test]
fn a_copy_from_an_earlier_benching_covers_nothing() {
    let mut stage = Stage::new(3, 0);
    stage.bench(Z);
    let first = stage.view();
    stage.say(Z, first, Outlook { returns: true, ..Outlook::default() });
    stage.bench(Z);
    for node in [X, Y] {
        stage.say(node, first, Outlook { has_copied: true, ..Outlook::default() });
    }
    assert_eq!(stage.bench_of(Z), Bench::Benched);
}

#[test]
fn an_audit_does_not_count_a_benched_seat() {
    let mut stage = Stage::new(5, 0);
    stage.bench(4);
    stage.talk(&[0, 1, 2, 3], A_WHILE);
    stage.tell(X, Request::Audit { tag: 9, shard: SHARD });
    // With the benched seat these would be three of five. They must not answer without a third voter.
    stage.talk_without_ledger(&[X, Y], &[4], A_WHILE);
    assert_eq!(stage.audits.len(), 0);
    stage.talk(&[0, 1, 2, 3], 4 * A_WHILE);
    assert_eq!(stage.audits.len(), 1);
}

#[test]
fn a_replica_that_is_benched_again_and_again_waits_unless_it_is_needed() {
    let mut stage = Stage::new(3, 0);
    for is_back_at_once in [true, false] {
        stage.bench(Z);
        stage.talk(&[X, Y, Z], 500);
        assert_eq!(stage.bench_of(Z) == Bench::Active, is_back_at_once);
    }
    let now = stage.now;
    stage.node(Z).on_link(now, NodeId(0), None);
    stage.talk(&[Y, Z], 100);
    assert!(stage.grants(Y, A) && stage.grants(Z, A));
}

#[test]
fn two_benched_replicas_return_together_to_make_three_of_five() {
    let mut stage = Stage::new(5, 0);
    for node in [X, Y] {
        stage.bench(node);
        stage.talk(&[2, 3, 4], A_WHILE);
    }
    stage.lose_links(&[X, Y, Z], &[3, 4]);
    stage.talk(&[X, Y, Z], A_WHILE);
    assert!([X, Y, Z].iter().all(|pid| stage.grants(*pid, A)));
}

#[test]
fn a_shard_serves_again_by_itself_whenever_nodes_die_during_a_drain() {
    for (replicas, rounds) in [3, 5].into_iter().flat_map(|n| (1..6).map(move |rounds| (n, rounds)))
    {
        let mut stage = Stage::new(replicas, 1);
        let (newcomer, mut mover) = (usize::from(replicas), Mover::default());
        let old: Vec<Pid> = (0..newcomer).collect();
        assert!(old.iter().all(|pid| stage.grants(*pid, A)));
        stage.map.apply(&Command::Drain(NodeId(0))).unwrap();
        // The newcomer is slow, and has copied nothing when the others die.
        for _ in 0..rounds {
            let now = Duration::from_millis(stage.now);
            for step in mover.plan(&stage.map, &Liveness::default(), now) {
                stage.map.apply(&step.command()).unwrap();
            }
            stage.talk(&old, 500);
        }
        let dead: Vec<Pid> = (1..=newcomer / 2).collect();
        let living: Vec<Pid> = (0..=newcomer).filter(|pid| !dead.contains(pid)).collect();
        stage.lose_links(&living, &dead);
        stage.talk(&living, A_WHILE);

        let shard = stage.map.shard(SHARD).unwrap().clone();
        assert!(rounds < 3 || shard.seat_of(NodeId(0)).is_none(), "the seat did not move");
        let seated = living.iter().filter(|pid| shard.seat_of(NodeId(**pid as u32)).is_some());
        for &pid in seated {
            assert!(stage.votes(pid) && !stage.grants(pid, B), "{replicas} seats, {rounds} rounds");
        }
    }
}

impl Stage {
    /// The ledger plans every half second, and takes every node for up. Returns whether X has left.
    fn drain_for(&mut self, mover: &mut Mover, pids: &[Pid], time: u64) -> bool {
        for _ in 0..time / 500 {
            for step in mover.plan(&self.map, &Liveness::default(), Duration::from_millis(self.now))
            {
                self.map.apply(&step.command()).unwrap();
            }
            self.talk(pids, 500);
        }
        self.map.shard(SHARD).unwrap().seat_of(NodeId(0)).is_none()
    }
}

#[test]
fn a_node_that_cannot_reach_one_peer_is_drained_all_the_same() {
    let mut stage = Stage::new(3, 1);
    stage.lose_links(&[X], &[Y]);
    stage.lose_links(&[Y], &[X]);
    stage.talk(&[X, Y, Z, 3], 5_000);
    stage.map.apply(&Command::Drain(NodeId(0))).unwrap();
    assert!(stage.drain_for(&mut Mover::default(), &[X, Y, Z, 3], 5_000));
}

#[test]
fn a_ledger_that_plans_only_every_three_seconds_moves_a_seat_with_one_benching() {
    let (mut stage, mut mover) = (Stage::new(3, 1), Mover::default());
    stage.map.apply(&Command::Drain(NodeId(0))).unwrap();
    assert!(!stage.drain_for(&mut mover, &[X, Y, Z, 3], 500));
    stage.talk(&[X, Y, Z, 3], 2_500);
    assert!(stage.drain_for(&mut mover, &[X, Y, Z, 3], 500));
}

#[test]
fn a_drain_goes_on_as_soon_as_a_peer_that_crashed_is_back() {
    let (mut stage, mut mover) = (Stage::new(3, 1), Mover::default());
    stage.map.apply(&Command::Drain(NodeId(0))).unwrap();
    stage.lose_links(&[X, Z], &[Y]);
    assert!(!stage.drain_for(&mut mover, &[X, Z, 3], 2_500) && stage.votes(X));
    stage.drain_for(&mut mover, &[X, Z, 3], 10_000);
    let (y, now) = (stage.restart(Y), stage.now);
    [X, Z].into_iter().for_each(|pid| stage.node(pid).on_link(now, NodeId(1), Some(1)));
    assert!(stage.drain_for(&mut mover, &[X, y, Z, 3], 10_000));
}

#[test]
fn a_drain_whose_cover_never_finishes_leaves_the_seat_its_vote_and_tries_again_later() {
    let (mut stage, mut mover, mut benchings) = (Stage::new(3, 1), Mover::default(), 0);
    stage.map.apply(&Command::Drain(NodeId(0))).unwrap();
    stage.deaf = Some(Y);
    while stage.map.shard(SHARD).unwrap().seat_of(NodeId(0)).is_some() {
        assert!(stage.now < 400_000, "the seat never moved");
        let now = Duration::from_millis(stage.now);
        for step in mover.plan(&stage.map, &Liveness::default(), now) {
            benchings += u32::from(stage.bench_of(X) == Bench::Active);
            stage.map.apply(&step.command()).unwrap();
        }
        stage.talk(&[X, Y, Z, 3], 500);
        if stage.now > 200_000 && stage.deaf.take().is_some() {
            assert!(benchings == BENCHINGS_PER_MOVE && stage.votes(X), "{benchings}");
        }
    }
    assert_eq!(stage.deaf, None);
}

#[test]
fn a_release_that_would_vote_on_the_bench_cannot_start() {
    let mut stage = Stage::new(3, 0);
    let Member { node, incarnation: after } = stage.seat(Z).1.member;
    let refusal = stage.map.apply(&Command::Start { node, nonce: 1, after });
    assert!(matches!(refusal, Err(Refusal::Invalid(cause)) if cause.contains("upgrade the node")));
}

#[test]
fn a_reopening_keeps_what_the_survivor_copied_and_voids_the_lost_nodes_votes() {
    let mut stage = Stage::new(3, 0);
    let settlement = charged(proof(A));
    stage.tell(X, Request::Decided { slot: slot(1), settlement: settlement.clone() });
    let decided = stage.now;
    stage.talk(&[X, Y, Z], 40_000);
    let [x, y] = [X, Y].map(|pid| stage.wipe(pid));
    stage.talk(&[x, y, Z], 10_000);

    let now = stage.now;
    let said = [x, y, Z].map(|pid| stage.node(pid).inspect(now, SHARD).unwrap());
    let shard = stage.map.shard(SHARD).unwrap();
    let Prospect::Reopens { command, window: Some(window), .. } =
        prospect(SHARD, shard, |node| said.get(node.0 as usize))
    else {
        panic!("{said:?}");
    };
    assert!((10_000..now - decided).contains(&window), "{window}");
    stage.map.apply(&command).unwrap();
    stage.talk(&[x, y], A_WHILE);
    assert!(!stage.votes(x) && !stage.votes(y));
    stage.talk(&[x, y, Z], A_WHILE);
    assert!(stage.votes(x) && stage.votes(y) && stage.holds(y, slot(1)) == Some(settlement));

    // The old processes were only cut off, and still agree on their view.
    let mut gateway = stage.coordinator();
    gateway.claim(stage.now, 0, slot(0), proof(B));
    assert!(matches!(stage.serve(&mut gateway, &[X, Y]), Outcome::Unavailable(_)));
}

#[test]
fn a_clean_stop_is_believed_once() {
    let mut stage = Stage::new(3, 0);
    let [x, y] = [X, Y].map(|pid| stage.restart_cleanly(pid));
    let stopped = stage.backup(x);
    stage.talk(&[x, y], 0);
    assert!(stage.grants(x, A) && stage.grants(y, A));

    let rolled_back = stage.restore(x, &stopped);
    stage.talk(&[rolled_back, Z], A_WHILE);
    assert!(!stage.votes(rolled_back));
}

/// A newcomer has copied the claim, and so refuses it, while the others' views are still changing.
#[test]
fn a_claim_that_a_majority_grants_in_different_views_is_asked_again_and_wins() {
    let mut stage = Stage::new(3, 0);
    let mut gateway = stage.coordinator();
    gateway.claim(stage.now, 0, slot(0), proof(A));
    let (mut view, changes_until) = (stage.view(), stage.now + 2 * RESEND);
    loop {
        for effect in gateway.effects().collect::<Vec<_>>() {
            let Effect::Send { to, request: Request::Ask { tag, .. }, .. } = effect else {
                let has_won = matches!(effect, Effect::Done { outcome: Outcome::Won(_), .. });
                return assert!(has_won, "{effect:?}");
            };
            view += u64::from(stage.now < changes_until);
            let record = Box::new(Record::won(proof(A)));
            let copied = ReplicaAnswer::Open { record, running: true };
            let answer = if to == NodeId(0) { copied } else { ReplicaAnswer::Yes };
            gateway.on_reply(stage.now, to, Reply { tag, view, answer });
        }
        stage.now += 1;
        gateway.tick(stage.now);
    }
}
