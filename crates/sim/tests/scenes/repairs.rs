//! S9: damage in one shard costs no other shard a vote, however often it comes.

use quietmeter_shardmap::ShardId;
use quietmeter_store_core::limits::{MAX_RESTART_DELAY, REPORT_INTERVAL};
use quietmeter_store_core::{Damaged, Question, ReplicaAnswer, Request, Slot};

use crate::stage::{Pid, Stage, slot};

const X: Pid = 0;
const Y: Pid = 1;
const ALL: [Pid; 3] = [0, 1, 2];
const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];

impl Stage {
    fn damage(&mut self, pid: Pid, shard: ShardId) {
        let now = self.now;
        self.node(pid).on_damage(now, Damaged { shard, epoch: 5 });
    }

    /// Until it would wait for a minute before its next start.
    fn damage_often(&mut self, pid: Pid, shard: ShardId) {
        for _ in 0..7 {
            self.damage(pid, shard);
            self.talk(&ALL, MAX_RESTART_DELAY);
        }
    }

    fn voters(&mut self, pids: [Pid; 3]) -> [usize; 2] {
        SHARDS.map(|shard| {
            let (slot, question) = (Slot { shard, ..slot(0) }, Question::LookUp(0..=0));
            let ask = Request::Ask { tag: 0, slot, question };
            let answers = pids.map(|pid| self.tell(pid, ask.clone()).unwrap().answer);
            answers.iter().filter(|answer| **answer != ReplicaAnswer::NotVoting).count()
        })
    }
}

#[test]
fn two_nodes_that_wait_to_mend_different_shards_leave_each_a_majority() {
    let mut stage = Stage::with_shards(3, 0, 2);
    stage.damage_often(X, SHARDS[0]);
    stage.damage_often(Y, SHARDS[1]);
    stage.damage(X, SHARDS[0]);
    stage.talk(&ALL, 10_000);
    stage.damage(Y, SHARDS[1]);
    assert_eq!(stage.voters(ALL), [2, 2]);
    for _ in 0..MAX_RESTART_DELAY / REPORT_INTERVAL {
        stage.talk(&ALL, REPORT_INTERVAL);
        assert!(stage.voters(ALL).iter().all(|voters| *voters >= 2));
    }
    assert_eq!(stage.voters(ALL), [3, 3]);
}

#[test]
fn a_node_does_not_wait_to_mend_a_shard_in_which_a_peer_has_restarted() {
    let mut stage = Stage::with_shards(3, 0, 2);
    stage.damage_often(X, SHARDS[0]);
    stage.damage(X, SHARDS[0]);
    let pids = [X, stage.restart(Y), 2];
    stage.talk(&pids, REPORT_INTERVAL);
    assert_eq!(stage.voters(pids), [3, 3]);
}
