//! Asks a shard's replicas in turn for an audit, until one gives it.

use quietmeter_shardmap::{NodeId, ShardId};

use super::wire::Wire;
use crate::limits::{AUDIT_DEADLINE, AUDIT_HEDGE, RESEND};
use crate::{Job, Outcome, ReplicaAnswer, Request, ShardAudit, Tag, Tick, Unavailable};

pub(super) struct Audit {
    job: Job,
    tag: Tag,
    shard: ShardId,
    turn: usize,
    deadline: Tick,
    pub due: Tick,
}

/// Each step returns whether the audit goes on.
impl Audit {
    pub fn new(now: Tick, job: Job, tag: Tag, shard: ShardId) -> Self {
        Self { job, tag, shard, turn: shard.0 as usize, deadline: now + AUDIT_DEADLINE, due: now }
    }

    pub fn on_due(&mut self, now: Tick, wire: &mut Wire) -> bool {
        let up = |node: &NodeId| !wire.links.is_down(*node);
        let reachable: Vec<NodeId> = wire.members(self.shard).filter(up).collect();
        if now >= self.deadline || reachable.is_empty() {
            wire.done(self.job, Outcome::Unavailable(Unavailable::NoMajority));
            return false;
        }
        let request = Request::Audit { tag: self.tag, shard: self.shard };
        wire.send(reachable[self.turn % reachable.len()], request, 0);
        self.turn += 1;
        self.due = now + AUDIT_HEDGE;
        true
    }

    pub fn on_answer(&mut self, now: Tick, wire: &mut Wire, answer: ReplicaAnswer) -> bool {
        let Some(audit) = ShardAudit::from_answer(answer) else {
            self.due = self.due.min(now + RESEND / 4);
            return true;
        };
        wire.done(self.job, Outcome::Audited(audit));
        false
    }
}
