//! S18: an earlier copy of a disk counts as an empty one, and the true disk never does.

use quietmeter_shardmap::{Command, Member, NodeId};
use quietmeter_sim::SimDisk;
use quietmeter_store_core::limits::MARK_INTERVAL;
use quietmeter_store_core::reopening::{Prospect, prospect};
use quietmeter_store_core::{Output, Question, Request, Storage, Topic};

use crate::stage::{A, B, Pid, SHARD, Stage, charged, proof, slot};

const X: Pid = 0;
const Y: Pid = 1;
const Z: Pid = 2;
const A_WHILE: u64 = 1_500;

impl Stage {
    /// Copies these disks while their processes run, and then has each grant A.
    fn outdate<const N: usize>(&mut self, pids: [Pid; N]) -> [SimDisk; N] {
        let copies = pids.map(|pid| self.backup(pid));
        assert!(pids.iter().all(|pid| self.grants(*pid, A)));
        self.talk(&pids, MARK_INTERVAL);
        copies
    }

    /// The disk as it would be if version 0.3.0 had written it.
    fn unmarked_backup(&mut self, pid: Pid) -> SimDisk {
        let mut disk = self.backup(pid);
        disk.put_note(Topic::Mark, None);
        disk.put_note(Topic::Rejoined(SHARD), None);
        disk
    }
}

#[test]
fn two_earlier_copies_do_not_vouch_for_each_other_even_if_the_operator_does() {
    let mut stage = Stage::new(3, 0);
    let copies = stage.outdate([X, Y]);
    let [x, y] = [X, Y].map(|pid| stage.restore(pid, &copies[pid]));
    let incarnation = stage.map.node(NodeId(0)).unwrap().incarnation;
    stage.map.apply(&Command::Vouch(Member { node: NodeId(0), incarnation })).unwrap();
    stage.talk(&[x, y, Z], A_WHILE);
    assert!(!stage.votes(x) && !stage.votes(y));

    // Neither has been marked meanwhile, so one true disk is enough.
    let x = stage.restart(X);
    stage.talk(&[x, y, Z], 2 * A_WHILE);
    assert!([x, y].iter().all(|pid| stage.votes(*pid) && !stage.grants(*pid, B)));
}

/// S28. The gateway comes late, and by the second start it has restarted too.
#[test]
fn a_gateway_shows_up_two_copies_that_the_ledger_cannot() {
    let mut stage = Stage::new(3, 0);
    let copies = [X, Y].map(|pid| stage.backup(pid));
    assert!(stage.grants(X, A) && stage.grants(Y, A));
    let held = [X, Y].map(|pid| stage.node(pid).synced_mark().unwrap());
    stage.wait_for_gateways = 2 * A_WHILE;
    let mut pids = [X, Y].map(|pid| stage.restore(pid, &copies[pid]));
    stage.talk(&[pids[0], pids[1], Z], A_WHILE);
    for (pid, mark) in pids.into_iter().zip(held) {
        let now = stage.now;
        stage.node(pid).on_shown_mark(now, mark);
    }
    for _ in 0..2 {
        stage.talk(&[pids[0], pids[1], Z], 8 * A_WHILE);
        assert!(pids.iter().all(|pid| !stage.votes(*pid)), "a spend runs twice");
        pids = pids.map(|pid| stage.restart(pid));
    }

    // One true disk is enough, and its own mark does not condemn it.
    let (x, now) = (stage.restart(X), stage.now);
    stage.node(x).on_shown_mark(now, held[X]);
    stage.talk(&[x, pids[1], Z], 8 * A_WHILE);
    assert!([x, pids[1]].iter().all(|pid| stage.votes(*pid) && !stage.grants(*pid, B)));
}

#[test]
fn a_gateway_is_sent_a_mark_only_once_a_power_cut_would_keep_it() {
    let mut stage = Stage::new(3, 0);
    let (now, question) = (stage.now, Question::Claim(proof(A)));
    stage.node(X).on_request(now, 0, Request::Ask { tag: A, slot: slot(0), question });
    assert!(stage.node(X).wants_sync().is_some() && stage.node(X).synced_mark().is_none());
}

/// Known issue. The gateway has died too, so to all who are left this is a power cut in which nothing
/// was granted.
#[test]
#[should_panic(expected = "a spend runs twice")]
fn two_copies_from_after_their_last_marks_grant_no_second_claim() {
    let mut stage = Stage::new(3, 0);
    let copies = [X, Y].map(|pid| stage.backup(pid));
    let marks = stage.marks.clone();
    assert!(stage.grants(X, A) && stage.grants(Y, A));
    stage.marks = marks;
    let [x, y] = [X, Y].map(|pid| stage.restore(pid, &copies[pid]));
    stage.talk(&[x, y, Z], A_WHILE);
    assert!(
        ![x, y].iter().all(|it| stage.votes(*it) && stage.grants(*it, B)),
        "a spend runs twice"
    );
}

#[test]
fn one_start_on_empty_mounts_does_not_condemn_the_true_disks() {
    let mut stage = Stage::new(3, 0);
    assert!(stage.grants(X, A) && stage.grants(Y, A));
    let wrong = [X, Y, Z].map(|pid| stage.wipe(pid));
    stage.talk(&wrong, 2 * A_WHILE);
    let right = [X, Y, Z].map(|pid| stage.restart(pid));
    stage.talk(&right, A_WHILE);
    assert!(right.iter().all(|pid| stage.votes(*pid) && !stage.grants(*pid, B)));
}

#[test]
fn a_mark_is_reported_only_once_a_power_cut_would_keep_it() {
    let mut stage = Stage::new(3, 0);
    stage.talk(&[X, Y, Z], 2 * MARK_INTERVAL);
    let (now, question) = (stage.now, Question::Claim(proof(A)));
    stage.node(X).on_request(now, 0, Request::Ask { tag: A, slot: slot(0), question });
    stage.node(X).tick(now);
    assert_eq!(stage.node(X).outputs().filter(|it| matches!(it, Output::Mark(_))).count(), 0);
    assert!(stage.outputs(X).iter().any(|it| matches!(it, Output::Mark(_))));
}

#[test]
fn an_idle_node_makes_no_marks() {
    let mut stage = Stage::new(3, 0);
    stage.talk(&[X, Y, Z], 2 * MARK_INTERVAL);
    let before = stage.marks.clone();
    stage.talk(&[X, Y, Z], 200_000);
    assert!(stage.marks == before && !before.is_empty());
}

#[test]
fn a_shard_with_nothing_but_earlier_copies_can_be_reopened_with_all_that_they_hold() {
    let mut stage = Stage::new(3, 0);
    let settlement = charged(proof(A));
    for pid in [X, Y, Z] {
        stage.tell(
            pid,
            Request::Decided { slot: slot(1 + pid as u64), settlement: settlement.clone() },
        );
        let writes = stage.node(pid).storage().writes();
        stage.node(pid).storage().sync(writes);
    }
    let copies = stage.outdate([X, Y, Z]);
    let pids = [X, Y, Z].map(|pid| stage.restore(pid, &copies[pid]));
    stage.talk(&pids, A_WHILE);
    assert!(pids.iter().all(|pid| !stage.votes(*pid)));

    let now = stage.now;
    let said = pids.map(|pid| stage.node(pid).inspect(now, SHARD).unwrap());
    let found = prospect(SHARD, stage.map.shard(SHARD).unwrap(), |node| said.get(node.0 as usize));
    let Prospect::Reopens { command, window: None, .. } = found else { panic!("{found:?}") };
    stage.map.apply(&command).unwrap();
    stage.talk(&pids, 20_000);
    for pid in pids {
        assert!(stage.votes(pid) && (1..=3).all(|number| stage.holds(pid, slot(number)).is_some()));
    }
}

#[test]
fn disks_that_the_last_release_has_filled_since_the_last_marks_are_true_ones() {
    let mut stage = Stage::new(3, 0);
    let (marks, mut pids) = (stage.marks.clone(), [X, Y, Z]);
    for at in 0..3 {
        pids[at] = stage.wipe(pids[at]);
        stage.talk(&pids, A_WHILE);
    }
    stage.marks = marks;
    let disks = pids.map(|pid| stage.unmarked_backup(pid));
    let pids = [X, Y, Z].map(|pid| stage.restore(pid, &disks[pid]));
    stage.talk(&pids, A_WHILE);
    assert!(pids.iter().all(|pid| stage.votes(*pid)));
}

#[test]
fn copies_from_before_an_upgrade_stay_outdated_however_often_they_start() {
    let mut stage = Stage::new(3, 0);
    let copies = [X, Y].map(|pid| stage.unmarked_backup(pid));
    let upgraded = [X, Y].map(|pid| stage.restart(pid));
    stage.talk(&[upgraded[0], upgraded[1], Z], A_WHILE);
    stage.outdate(upgraded);
    let mut pids = [X, Y].map(|pid| stage.restore(pid, &copies[pid]));
    for _ in 0..2 {
        stage.talk(&[pids[0], pids[1], Z], A_WHILE);
        assert!(pids.iter().all(|pid| !stage.votes(*pid)));
        pids = pids.map(|pid| stage.restart(pid));
    }
}
