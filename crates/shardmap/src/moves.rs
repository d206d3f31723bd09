//! What the planner goes by besides the seats: heirs (S25), the nodes' disks, and the operator's holds.
//!
//! None of it bears on who may vote.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::MOVES_END_AFTER;
use crate::{Command, Member, NodeId, Refusal, ShardId, ShardMap, Version};

/// A node that copies a shard before the seat of `from` is benched for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heir {
    pub from: NodeId,
    pub to: NodeId,
    /// It has copied all that one voter held.
    pub is_ready: bool,
}

/// At most one for each shard.
pub type Heirs = BTreeMap<ShardId, Heir>;

/// A node's disk, in bytes, as it last reported it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Room {
    /// By its records.
    pub used: u64,
    /// 0 if it is putting work off for lack of room.
    pub free: u64,
}

/// One step in the move of a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    /// Makes `to` the shard's heir.
    Invite,
    Dismiss,
    /// As [`Command::Vacate`].
    Vacate,
    /// As [`Command::Replace`].
    Replace,
}

/// What the planner wants done next for one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    pub step: Step,
    pub shard: ShardId,
    pub from: NodeId,
    pub to: NodeId,
}

impl Move {
    /// By itself, and with no date.
    pub fn command(self) -> Command {
        let Self { step, shard, from, to } = self;
        match step {
            Step::Vacate => Command::Vacate { shard, from, to },
            Step::Replace => Command::Replace { shard, from, to },
            Step::Invite | Step::Dismiss => Command::Move { moves: vec![self], date: 0 },
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Moves {
    pub heirs: Heirs,
    pub rooms: BTreeMap<NodeId, Room>,
    pub is_paused: bool,
    pub in_maintenance: BTreeSet<NodeId>,
    pub run: Run,
}

/// The moves since the last long rest. Dates are in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Run {
    began: u64,
    latest: u64,
    pub moved: u32,
}

impl Run {
    /// How long so many more would take at this rate.
    pub fn time_for(self, seats: usize) -> Option<Duration> {
        let took = Duration::from_secs(self.latest.saturating_sub(self.began));
        (took * seats as u32).checked_div(self.moved).filter(|_| !took.is_zero())
    }
}

/// The moves that the operator has held back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds {
    is_paused: bool,
    /// By name, since a restore may number later nodes differently.
    in_maintenance: BTreeSet<String>,
}

impl ShardMap {
    pub fn holds(&self) -> Holds {
        let nodes = self.moves.in_maintenance.iter().filter_map(|id| self.node(*id));
        let in_maintenance = nodes.map(|it| it.spec.name.clone()).collect();
        Holds { is_paused: self.moves.is_paused, in_maintenance }
    }

    /// The commands that put `holds` in place of this map's own.
    pub fn commands_for(&self, holds: &Holds) -> Vec<Command> {
        let changes = self.nodes().filter_map(|(node, it)| {
            let is_on = holds.in_maintenance.contains(&it.spec.name);
            (is_on != self.moves.in_maintenance.contains(&node))
                .then_some(Command::Maintain { node, is_on })
        });
        let pause =
            (holds.is_paused != self.moves.is_paused).then_some(Command::Pause(holds.is_paused));
        changes.chain(pause).collect()
    }

    /// Watchers get these beside the map.
    pub fn heirs(&self) -> &Heirs {
        &self.moves.heirs
    }

    /// A watcher's copy, with the heirs that came beside it.
    pub fn with_heirs(mut self, heirs: Heirs) -> Self {
        self.moves.heirs = heirs;
        self
    }

    /// Whether `node` is to copy `shard`, in which it has no seat yet.
    pub fn is_heir(&self, shard: ShardId, node: NodeId) -> bool {
        self.moves.heirs.get(&shard).is_some_and(|heir| heir.to == node)
    }

    /// What a node last reported. A watcher's copy does not say.
    pub fn room(&self, node: NodeId) -> Option<Room> {
        self.moves.rooms.get(&node).copied()
    }

    /// The mean size of a seat, on the nodes that have reported.
    pub(crate) fn seat_bytes(&self) -> u64 {
        let loads = self.loads();
        let holders =
            self.moves.rooms.iter().map(|(node, room)| (room.used, loads[node.0 as usize]));
        let (bytes, seats) =
            holders.filter(|(_, seats)| *seats > 0).fold((0u64, 0), |sum, (bytes, seats)| {
                (sum.0.saturating_add(bytes), sum.1 + seats as u64)
            });
        bytes.checked_div(seats).unwrap_or(0)
    }

    /// A step that is refused is passed over. It was planned from an earlier map.
    pub(crate) fn take_steps(&mut self, moves: &[Move], date: u64, next: Version) -> bool {
        let run = &self.moves.run;
        let has_rested =
            self.moves.heirs.is_empty() && date > run.latest + MOVES_END_AFTER.as_secs();
        let before = self.moves.run;
        let began = if has_rested { Run { began: date, ..Run::default() } } else { before };
        self.moves.run = Run { latest: date.max(began.latest), ..began };
        let changed =
            moves.iter().filter(|step| self.take_step(**step, next) == Ok(true)).count() > 0;
        if !changed {
            self.moves.run = before;
        }
        changed
    }

    fn take_step(
        &mut self,
        Move { step, shard, from, to }: Move,
        next: Version,
    ) -> Result<bool, Refusal> {
        self.known(to)?;
        let seats = self.shard(shard).ok_or(Refusal::UnknownShard(shard))?;
        let heir = Heir { from, to, is_ready: false };
        match step {
            // One version may make only one view of a shard.
            _ if seats.changed == next => Ok(false),
            Step::Invite if seats.seat_of(from).is_none() || seats.seat_of(to).is_some() => {
                Ok(false)
            }
            // A restore may yet find that the seat has moved (S15).
            Step::Invite if !seats.has_view() => Ok(false),
            Step::Invite if self.moves.heirs.contains_key(&shard) => Ok(false),
            Step::Invite => Ok(self.moves.heirs.insert(shard, heir).is_none()),
            Step::Dismiss => {
                Ok(self.is_heir(shard, to) && self.moves.heirs.remove(&shard).is_some())
            }
            Step::Vacate => self.vacate(shard, from, to, next),
            Step::Replace => self.replace(shard, from, to, next),
        }
    }

    pub(crate) fn note_ready(&mut self, member: Member, shards: &[ShardId]) -> bool {
        let mut changed = false;
        for shard in shards {
            if let Some(heir) = self.moves.heirs.get_mut(shard).filter(|it| it.to == member.node) {
                changed |= !std::mem::replace(&mut heir.is_ready, true);
            }
        }
        changed
    }

    /// The heir of another seat goes on, unless it has been given this one.
    pub(crate) fn note_move(&mut self, shard: ShardId, from: NodeId, to: NodeId) {
        let Moves { heirs, run, .. } = &mut self.moves;
        if heirs.get(&shard).is_some_and(|heir| heir.from == from || heir.to == to) {
            heirs.remove(&shard);
        }
        // Logs of format 3 must replay to the same map.
        run.moved = run.moved.saturating_add((run.latest > 0).into());
    }
}
