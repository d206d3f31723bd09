//! Every way in which a map can change.

use std::collections::BTreeSet;

use quietmeter_protocol::{Epoch, Home, HomeList};
use serde::{Deserialize, Serialize};

use crate::keeping::Admission;
use crate::limits::{MAX_NODES, MAX_REGIONS, VERSION_BITS};
use crate::{
    Duty, HomePolicy, Incarnation, Member, Move, Node, NodeId, NodeSpec, Outlook, Room, RoundTrip,
    Seat, ShardId, ShardMap, Showing, Standing, Version, ViewNumber,
};

/// Any command may be repeated or arrive late. A report that has been overtaken is ignored, so a
/// member repeats its reports until the map shows them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// [`Show`](Self::Show) with nothing to show. Stored logs have it, and so does the first start of a
    /// node of the last release.
    Start {
        node: NodeId,
        nonce: u64,
        after: Incarnation,
    },
    /// From a member that has founded or rejoined these shards, each with the view it did so in.
    CaughtUp {
        member: Member,
        shards: Vec<(ShardId, ViewNumber)>,
    },
    /// From a member that has closed for these horizons in these views. A shard's horizon rises in
    /// the same step once a majority has closed in its current view (S10).
    Closed {
        member: Member,
        shards: Vec<(ShardId, ViewNumber, Epoch)>,
    },
    /// From the ledger, once no gateway accepts a floor below this.
    AnnounceHorizon(Epoch),
    /// Gives a seat to another node, if the fault budget allows (S9).
    Replace {
        shard: ShardId,
        from: NodeId,
        to: NodeId,
    },
    /// Adds a node. For a known name it sets the address and ends any draining.
    Add(NodeSpec),
    Drain(NodeId),
    /// From the operator: this process runs on a disk that holds all it ever acknowledged. That word
    /// does not count for homes (H7).
    Vouch(Member),
    /// From a starting process: a new incarnation, and a new view of each of the node's shards (S7).
    /// `nonce` is random, and [`ShardMap::started`] finds the incarnation by it. Nothing happens unless
    /// `after` is the node's current incarnation, or a dead process's late start would oust a live one.
    /// `showing` is empty unless the map [is being restored](ShardMap::is_restoring) (S15).
    Show {
        node: NodeId,
        nonce: u64,
        after: Incarnation,
        showing: Box<Showing>,
    },
    /// From the operator: a restored ledger need not wait for this node. Its seats count as damaged.
    WriteOff(NodeId),
    /// From a member that heeds benching, with its outlook on these shards in these views (S12). A seat
    /// is benched or covered in the same step, once a majority agrees.
    Observe {
        member: Member,
        shards: Vec<(ShardId, ViewNumber, Outlook)>,
    },
    /// From the operator, who has found these nodes' disks lost in this view, and gives up whatever
    /// only they held (S16). View 0 is that of a shard for which a restored ledger lacks witnesses.
    Reopen {
        shard: ShardId,
        view: ViewNumber,
        lost: Vec<NodeId>,
    },
    /// From the ledger: one step in moving the seat of a node that lives. It benches the seat, and
    /// once that is covered gives it away (S17).
    Vacate {
        shard: ShardId,
        from: NodeId,
        to: NodeId,
    },
    /// From the operator: the distances by which seats are placed from now on. Only the ledger plans,
    /// so no [`Delta`](crate::Delta) carries them.
    SetRoundTrips(Vec<RoundTrip>),
    /// From a member that has waived the covers of the seats at these positions, which may have voted
    /// since. Each becomes active if its shard is still in that view (S21).
    Unbench {
        member: Member,
        seats: Vec<(ShardId, ViewNumber, u8)>,
    },
    /// From the ledger: shard 0's nodes have kept this version. What it had announced is done (M4).
    Keep(Version),
    /// From a ledger whose every node has restarted: skips the versions that a rollback may have lost,
    /// and goes on from this one at the least (M3).
    Resume(Version),
    /// From the ledger: a round of the planner's steps, at a date in seconds.
    Move {
        moves: Vec<Move>,
        date: u64,
    },
    /// From an heir that has copied these shards (S25).
    Ready {
        member: Member,
        shards: Vec<ShardId>,
    },
    /// From a node, about its own disk.
    Measured {
        node: NodeId,
        room: Room,
    },
    /// From the operator: while set, no move begins but from a dead node.
    Pause(bool),
    /// From the operator: while `is_on`, the node keeps its seats however long it is down, and gets no others.
    Maintain {
        node: NodeId,
        is_on: bool,
    },
    /// From the operator: what the topology says of homes.
    SetHomes(HomePolicy),
    /// Founds a home, whose name is the version that this makes (H1). Nothing happens unless `after` is
    /// [the region's newest](ShardMap::home_of).
    FoundHome {
        region: String,
        after: Home,
    },
    /// Drops a home from the map (H7).
    CloseHome(Home),
    /// From the ledger: as [`AnnounceHorizon`](Self::AnnounceHorizon), for the shards of homes.
    AnnounceHomeHorizon(Epoch),
    /// From a restored ledger: the list that its keepers have.
    RecallHomes(HomeList),
}

impl Command {
    /// Whether it only describes nodes, and touches no shard. A ledger that waits for shard 0's nodes takes
    /// these, since one of those may need a new address (M3).
    pub fn only_describes(&self) -> bool {
        matches!(self, Self::Add(_) | Self::Drain(_) | Self::SetRoundTrips(_) | Self::SetHomes(_))
    }

    /// The first of the ledger's formats that has this command.
    pub fn format(&self) -> u16 {
        match self {
            Self::Keep(_) | Self::Resume(_) | Self::Move { .. } | Self::Ready { .. } => 4,
            Self::Measured { .. } | Self::Pause(_) | Self::Maintain { .. } => 4,
            Self::SetHomes(_) | Self::FoundHome { .. } | Self::CloseHome(_) => 4,
            Self::AnnounceHomeHorizon(_) | Self::RecallHomes(_) => 4,
            Self::Vacate { .. } | Self::SetRoundTrips(_) | Self::Unbench { .. } => 3,
            Self::Show { .. } | Self::WriteOff(_) | Self::Observe { .. } | Self::Reopen { .. } => 2,
            _ => 1,
        }
    }
}

/// Why a command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("there is no store node number {0}")]
    UnknownNode(NodeId),
    #[error("there is no shard {0}")]
    UnknownShard(ShardId),
    #[error("the node has started again since")]
    Superseded,
    #[error("shard {0} would be left without a majority of caught-up members: try again later")]
    OverBudget(ShardId),
    #[error("the shard map waits for a majority of shard 0's nodes: start those that are down")]
    Unkept,
}

impl ShardMap {
    /// Raises the version if anything changed. A refusal changes nothing.
    pub fn apply(&mut self, command: &Command) -> Result<(), Refusal> {
        self.check_unkept(command)?;
        let mut next = self.version + 1;
        let changed = match command {
            Command::Keep(version) => self.keep(*version, next),
            Command::Resume(at_least) => self.leap(*at_least, next).map(|end| next = end).is_some(),
            Command::Start { node, .. } if self.wants_showing(*node) => {
                let cause = "a start must show the ledger its disk: upgrade the node";
                return Err(Refusal::Invalid(cause.into()));
            }
            Command::Start { node, nonce, after } => {
                self.known(*node)?.incarnation == *after && self.start(*node, *nonce, next)
            }
            Command::CaughtUp { member, shards } => self.caught_up(*member, shards, next)?,
            Command::Closed { member, shards } => self.closed(*member, shards, next)?,
            Command::AnnounceHorizon(horizon) => {
                let before = self.header.announced;
                self.header.announced = before.max(*horizon);
                self.header.announced > before
            }
            Command::Replace { shard, from, to } => self.replace(*shard, *from, *to, next)?,
            Command::Vacate { shard, from, to } => self.vacate(*shard, *from, *to, next)?,
            Command::Move { moves, date } => self.take_steps(moves, *date, next),
            Command::Ready { member, shards } => {
                self.check_current(*member)?;
                self.note_ready(*member, shards)
            }
            Command::Measured { node, room } => {
                self.known(*node)?;
                self.moves.rooms.insert(*node, *room) != Some(*room)
            }
            Command::Pause(is_on) => std::mem::replace(&mut self.moves.is_paused, *is_on) != *is_on,
            Command::Maintain { node, is_on } => {
                self.known(*node)?;
                let nodes = &mut self.moves.in_maintenance;
                if *is_on { nodes.insert(*node) } else { nodes.remove(node) }
            }
            Command::Add(spec) => {
                let changed = self.add(spec, next)?;
                self.heed_operator(self.node_named(&spec.name).expect("it was added"), changed)
            }
            Command::SetRoundTrips(trips) => {
                std::mem::replace(&mut self.round_trips, trips.clone()) != *trips
            }
            Command::Drain(node) => {
                let changed = self.drain(*node, next)?;
                self.heed_operator(*node, changed)
            }
            Command::Vouch(member) => self.vouch(*member, next)?,
            Command::Show { node, nonce, after, showing } => {
                // The restore's own version rests on a date, which may have been wrong.
                if showing.version() >> (VERSION_BITS - 1) > 0 {
                    return Err(Refusal::Invalid("no ledger has used such a version".into()));
                }
                next = next.max(showing.version() + 1);
                let starts =
                    self.known(*node)?.incarnation == *after && self.start(*node, *nonce, next);
                if starts {
                    self.nodes[node.0 as usize].heeds_benching = true;
                    if self.awaits_nodes() {
                        self.lineage.count_as_kept(next);
                    }
                    self.show(*node, showing, next);
                }
                starts
            }
            Command::Observe { member, shards } => {
                self.check_current(*member)?;
                self.observe(*member, shards, next)
            }
            Command::Unbench { member, seats } => {
                self.check_current(*member)?;
                self.unbench(member.node, seats, next)
            }
            Command::Reopen { shard, view: 0, .. } => self.waive_witnesses(*shard)?,
            Command::Reopen { shard, view, lost } => self.reopen(*shard, *view, lost, next)?,
            Command::WriteOff(node) => {
                self.known(*node)?;
                self.write_off(*node)?
            }
            Command::SetHomes(policy) => self.homes.set_policy(policy),
            Command::FoundHome { region, after } => self.found_home(region, *after, next)?,
            Command::CloseHome(name) => self.close_home(*name, next),
            Command::AnnounceHomeHorizon(horizon) => self.homes.announce(*horizon),
            Command::RecallHomes(kept) => {
                // No disk shows a home's name, and none may come again if the restore's date was wrong.
                next = next.max(kept.number + 1);
                self.recall_homes(kept, next)
            }
        };
        if changed {
            self.seat_mustered(next);
            self.list_opened_homes(next);
            self.drop_lapsed_announcements();
            self.version = next;
        }
        Ok(())
    }

    pub(crate) fn known(&self, node: NodeId) -> Result<&Node, Refusal> {
        self.node(node).ok_or(Refusal::UnknownNode(node))
    }

    fn check_current(&self, member: Member) -> Result<(), Refusal> {
        let current = self.known(member.node)?.incarnation;
        if current == member.incarnation && current > 0 { Ok(()) } else { Err(Refusal::Superseded) }
    }

    fn start(&mut self, node: NodeId, nonce: u64, next: Version) -> bool {
        if self.started(node, nonce).is_some() {
            return false;
        }
        let entry = &mut self.nodes[node.0 as usize];
        (entry.incarnation, entry.nonce, entry.changed) = (next, nonce, next);
        for shard in self.shards.iter_mut().chain(self.homes.shards_mut()) {
            let open = shard.open;
            let Some(seat) = shard.seat_mut(node) else { continue };
            seat.restart(next, open);
            shard.change_view(next);
        }
        true
    }

    fn caught_up(
        &mut self,
        member: Member,
        reports: &[(ShardId, ViewNumber)],
        next: Version,
    ) -> Result<bool, Refusal> {
        self.check_current(member)?;
        let mut changed = false;
        for &(id, view) in reports {
            let Some(shard) = self.shard_mut(id) else { continue };
            let Some(seat) = shard.seat_mut(member.node) else { continue };
            // An older view speaks of an earlier stay: the node was moved out and back in.
            if view >= seat.joined && seat.standing != Standing::CaughtUp {
                seat.standing = Standing::CaughtUp;
                shard.changed = next;
                changed = true;
                if !shard.open && shard.is_caught_up() {
                    self.announce(id, Admission::Open, next);
                }
            }
        }
        Ok(changed)
    }

    fn closed(
        &mut self,
        member: Member,
        reports: &[(ShardId, ViewNumber, Epoch)],
        next: Version,
    ) -> Result<bool, Refusal> {
        self.check_current(member)?;
        let mut changed = false;
        for &(id, view, horizon) in reports {
            let announced = self.announced_horizon_of(id);
            let Some(shard) = self.shard_mut(id) else { continue };
            let counts = shard.open && view == shard.view_number && horizon <= announced;
            let Some(seat) = shard.seat_mut(member.node) else { continue };
            if counts && horizon > seat.closed {
                seat.closed = horizon;
                shard.raise_horizon();
                shard.changed = next;
                changed = true;
            }
        }
        Ok(changed)
    }

    pub(crate) fn replace(
        &mut self,
        id: ShardId,
        from: NodeId,
        to: NodeId,
        next: Version,
    ) -> Result<bool, Refusal> {
        let heeds_benching = self.known(to)?.heeds_benching;
        let shard = self.shard(id).ok_or(Refusal::UnknownShard(id))?;
        match (shard.seat_of(from), shard.seat_of(to)) {
            (Some(_), None) => {}
            (None, Some(_)) => return Ok(false),
            _ => {
                return Err(Refusal::Invalid(format!(
                    "a seat of shard {id} moves from a node that has one to a node that has none"
                )));
            }
        }
        if shard.has_benched() && !heeds_benching {
            let cause = format!("shard {id} has a benched seat: start the node that is to join it");
            return Err(Refusal::Invalid(cause));
        }
        if !shard.can_lose(from) {
            return Err(Refusal::OverBudget(id));
        }
        Ok(self.announce(id, Admission::Move { from, to }, next))
    }

    pub(crate) fn give_seat(&mut self, id: ShardId, from: NodeId, to: NodeId, next: Version) {
        let incarnation = self.nodes[to.0 as usize].incarnation;
        let shard = self.shard_mut(id).expect("an announcement goes with its home");
        let standing = if shard.open { Standing::Copying } else { Standing::Founding };
        let seat = shard.seat_mut(from).expect("the view is the announcement's");
        *seat = Seat::new(Member { node: to, incarnation }, next, standing, seat.bench);
        shard.change_view(next);
        self.note_move(id, from, to);
    }

    fn add(&mut self, spec: &NodeSpec, next: Version) -> Result<bool, Refusal> {
        spec.check()?;
        if let Some(node) = self.nodes.iter_mut().find(|node| node.spec.name == spec.name) {
            if node.spec.region != spec.region {
                return Err(Refusal::Invalid(format!(
                    "{} is in region {}: give the node in {} a new name",
                    spec.name, node.spec.region, spec.region
                )));
            }
            let changed = node.spec != *spec || node.duty != Duty::Serving;
            if changed {
                (node.spec, node.duty, node.changed) = (spec.clone(), Duty::Serving, next);
            }
            return Ok(changed);
        }
        let specs = self.nodes.iter().map(|node| &node.spec).chain([spec]);
        let regions: BTreeSet<&str> = specs.map(|spec| spec.region.as_str()).collect();
        if self.nodes.len() == MAX_NODES || regions.len() > MAX_REGIONS {
            return Err(Refusal::Invalid(format!(
                "a cluster has at most {MAX_NODES} store nodes in {MAX_REGIONS} regions"
            )));
        }
        let id = self.enrol(spec, next)?;
        if self.muster.is_none() {
            self.nodes[id.0 as usize].incarnation = 0;
        }
        Ok(true)
    }

    fn drain(&mut self, node: NodeId, next: Version) -> Result<bool, Refusal> {
        if self.known(node)?.duty == Duty::Draining {
            return Ok(false);
        }
        let replicas = self.replicas();
        if self.nodes.iter().filter(|node| node.duty == Duty::Serving).count() <= replicas {
            return Err(Refusal::Invalid(format!(
                "{replicas} replicas need {replicas} serving nodes: add one first"
            )));
        }
        let entry = &mut self.nodes[node.0 as usize];
        (entry.duty, entry.changed) = (Duty::Draining, next);
        Ok(true)
    }

    fn vouch(&mut self, member: Member, next: Version) -> Result<bool, Refusal> {
        self.check_current(member)?;
        let mut changed = false;
        for shard in &mut self.shards {
            // A copy may have finished just before a restart, unreported. The member can tell.
            let waiting =
                |seat: &&mut Seat| matches!(seat.standing, Standing::Rejoining | Standing::Copying);
            if let Some(seat) = shard.seat_mut(member.node).filter(waiting) {
                seat.standing = Standing::Vouched;
                shard.changed = next;
                changed = true;
            }
        }
        Ok(changed)
    }
}
