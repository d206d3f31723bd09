//! S20: a replaced process never takes its node's name back, and an honest one always gets it.

use quietmeter_shardmap::{Command, NodeId, NodeSpec, Restoration};
use quietmeter_sim::{Dice, SimDisk};
use quietmeter_store_core::{Damaged, Output, Tenancy};

use crate::stage::{Pid, SHARD, Stage};

const X: Pid = 0;
const Y: Pid = 1;
const Z: Pid = 2;
const NODE: NodeId = NodeId(0);
const A_WHILE: u64 = 3_000;
const DAMAGE: Damaged = Damaged { shard: SHARD, epoch: 5 };

impl Stage {
    /// The same process opens its disk again.
    fn reopen_disk(&mut self, pid: Pid) -> Pid {
        let (disk, tenancy) = (self.backup(pid), self.node(pid).tenancy().clone());
        self.start_as(NODE, disk, tenancy)
    }

    fn start_elsewhere(&mut self, disk: SimDisk) -> Pid {
        self.start_as(NODE, disk, Tenancy::at("elsewhere".into()))
    }

    fn list_elsewhere(&mut self) {
        let spec = self.map.node(NODE).unwrap().spec.clone();
        self.map.apply(&Command::Add(NodeSpec { address: "elsewhere".into(), ..spec })).unwrap();
    }

    fn comes_to_vote(&mut self, pid: Pid) -> bool {
        self.talk(&[pid, Y, Z], A_WHILE);
        self.votes(pid)
    }
}

#[test]
fn a_process_whose_disk_failed_starts_again_unless_another_has_meanwhile() {
    let mut stage = Stage::new(3, 0);
    let old = stage.reopen_disk(X);
    assert!(stage.comes_to_vote(old));
    let new = stage.wipe(old);
    let old = stage.reopen_disk(old);
    assert!(stage.comes_to_vote(new) && stage.superseded == [old]);
}

#[test]
fn a_process_that_finds_damage_does_not_oust_a_replacement_that_it_had_not_heard_of() {
    let mut stage = Stage::new(3, 0);
    let (new, now) = (stage.wipe(X), stage.now);
    stage.node(X).on_damage(now, DAMAGE);
    stage.node(X).tick(now);
    stage.talk(&[X], A_WHILE);
    assert!(stage.comes_to_vote(new) && stage.superseded == [X]);
}

#[test]
fn a_start_of_its_own_that_a_process_never_heard_of_is_no_replacement() {
    let mut stage = Stage::new(3, 0);
    let now = stage.now;
    stage.node(X).on_damage(now, DAMAGE);
    stage.node(X).tick(now);
    let before = stage.map.version();
    for output in stage.outputs(X) {
        if let Output::Ledger(command) = output {
            stage.map.apply(&command).unwrap();
        }
    }
    assert!(stage.map.node(NODE).unwrap().incarnation > before);
    let next = stage.reopen_disk(X);
    assert!(stage.comes_to_vote(next));
}

#[test]
fn an_empty_disk_at_a_new_address_waits_for_the_operator_and_the_old_machine_then_stays_out() {
    let mut stage = Stage::new(3, 0);
    let new = stage.start_elsewhere(SimDisk::blank(Dice::new(1)));
    stage.talk(&[new], A_WHILE);
    assert!(stage.comes_to_vote(X));
    stage.list_elsewhere();
    assert!(stage.comes_to_vote(new));

    let (on_its_disk, on_an_empty_one) = (stage.restart(X), stage.wipe(X));
    stage.talk(&[on_its_disk, on_an_empty_one], A_WHILE);
    assert!(stage.comes_to_vote(new) && stage.superseded == [on_its_disk]);
}

#[test]
fn a_nodes_last_disk_starts_at_any_address() {
    let (mut stage, mut pid) = (Stage::new(3, 0), X);
    for _ in 0..2 {
        let disk = stage.backup(pid);
        pid = stage.start_elsewhere(disk);
        assert!(stage.comes_to_vote(pid));
    }
}

#[test]
fn a_restored_ledger_takes_any_process() {
    let mut stage = Stage::new(3, 0);
    let restoration = Restoration { version: 1 << 20, ..Restoration::default() };
    stage.map = stage.map.clone().restored(&restoration).unwrap();
    let disk = stage.backup(Y);
    let moved = stage.start_as(NodeId(1), disk, Tenancy::at("elsewhere".into()));
    let pids = [stage.reopen_disk(X), moved, stage.restart(Z)];
    stage.talk(&pids, A_WHILE);
    assert!(pids.iter().all(|pid| stage.votes(*pid)));
}
