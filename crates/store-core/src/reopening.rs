//! S16: which shards have lost too many disks to come back, and what reopening one gives up.

use quietmeter_shardmap::{Bench, Command, NodeId, Shard, ShardId, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::limits::SWEPT_WITHIN;
use crate::{ReplicaAnswer, Tick, Trust};

/// What a replica says of itself, for an operator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inspection {
    /// The view in which it has a seat.
    pub view: ViewNumber,
    pub trust: Trust,
    /// For each peer, how long ago this process began its last complete copy of it as a voter.
    pub copied_ago: Vec<(NodeId, Tick)>,
    /// The disk counts as blank only because it is an earlier copy (S18). The kind of answer says so,
    /// which leaves these bytes as earlier releases read them.
    #[serde(skip)]
    pub is_outdated: bool,
}

impl Inspection {
    pub fn into_answer(self) -> ReplicaAnswer {
        match self.is_outdated {
            true => ReplicaAnswer::InspectedOutdated(Box::new(self)),
            false => ReplicaAnswer::Inspected(Box::new(self)),
        }
    }

    pub fn from_answer(answer: ReplicaAnswer) -> Option<Self> {
        match answer {
            ReplicaAnswer::Inspected(said) => Some(*said),
            ReplicaAnswer::InspectedOutdated(said) => Some(Self { is_outdated: true, ..*said }),
            _ => None,
        }
    }
}

/// What can be done for a shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prospect {
    /// Enough disks are whole, so nothing need be given up.
    Recovers,
    /// These nodes may still hold it, and have not said so in the current view.
    Unknown(Vec<NodeId>),
    /// No disk is whole, and none is an earlier copy of one that was.
    Gone,
    Reopens {
        command: Command,
        /// The whole disks, which gateways are to hand their backlogs to first (S29).
        survivors: Vec<NodeId>,
        /// Every call that ended longer ago than this is remembered. `None` if there is no bound.
        window: Option<Tick>,
    },
}

/// `inspect` gives a node's answer, if it gave one.
pub fn prospect<'a>(
    id: ShardId,
    shard: &Shard,
    inspect: impl Fn(NodeId) -> Option<&'a Inspection>,
) -> Prospect {
    let (mut whole, mut lost, mut unknown, mut sources) = (Vec::new(), Vec::new(), Vec::new(), 0);
    for seat in &shard.seats {
        let (node, is_covered) = (seat.member.node, seat.bench == Bench::Covered);
        let said = inspect(node).filter(|said| said.view == shard.view_number);
        let is_whole = said.is_some_and(|said| said.trust > Trust::Blank);
        sources += usize::from(is_whole || is_covered);
        match said {
            Some(said) if is_whole => whole.push(said),
            None if !is_covered => unknown.push(node),
            _ => lost.push(node),
        }
    }
    if !shard.open || sources >= shard.majority() {
        return Prospect::Recovers;
    } else if !unknown.is_empty() {
        return Prospect::Unknown(unknown);
    } else if whole.is_empty() {
        let is_copy = |node: &NodeId| inspect(*node).is_some_and(|said| said.is_outdated);
        let Some(at) = lost.iter().position(is_copy) else { return Prospect::Gone };
        // Nothing is erased, so what the other copies hold is taken in as they rejoin.
        lost.remove(at);
        let command = Command::Reopen { shard: id, view: shard.view_number, lost };
        return Prospect::Reopens { command, survivors: Vec::new(), window: None };
    }
    // A seat that was covered has nothing that the others lacked, and its cover may be long ago.
    let voted = |node: &&NodeId| shard.seat_of(**node).is_some_and(|it| it.bench != Bench::Covered);
    let window = |said: &Inspection| {
        let ago = |node: &NodeId| said.copied_ago.iter().find(|(peer, _)| peer == node);
        lost.iter().filter(voted).try_fold(0, |oldest: Tick, node| Some(oldest.max(ago(node)?.1)))
    };
    // The survivors do not copy each other first, so the one that is furthest behind counts.
    let window = whole.into_iter().try_fold(0, |worst: Tick, said| Some(worst.max(window(said)?)));
    let survivors = shard.nodes().filter(|node| !lost.contains(node)).collect();
    let command = Command::Reopen { shard: id, view: shard.view_number, lost };
    Prospect::Reopens { command, survivors, window: window.map(|ago| ago + SWEPT_WITHIN) }
}
