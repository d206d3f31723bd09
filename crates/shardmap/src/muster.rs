//! S15: how a restored ledger learns from the store nodes where the shards are.
//!
//! A backup's seats may have moved since. Putting them back would call disks whole that stopped
//! receiving spends long ago. So a restored map starts with no view of any shard, and holds a *muster*:
//! each node restarts and shows what its disk holds, and only then are the shards seated.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::limits::MAX_NODES;
use crate::moves::Moves;
use crate::{
    Bench, Duty, Holding, Incarnation, Member, NamedView, Node, NodeId, NodeSpec, Refusal, Roster,
    Seat, Shard, ShardId, ShardMap, Showing, Standing, Version, ViewNumber,
};

/// What an operator knows when restoring, besides the backup.
#[derive(Clone, Debug, Default)]
pub struct Restoration {
    /// Above any that the lost ledger used.
    pub version: Version,
    /// The store nodes of the present topology.
    pub topology: Option<Vec<NodeSpec>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Muster {
    knows_epoch: bool,
    /// The nodes whose addresses came from the topology, if one was given.
    topology: Option<BTreeSet<NodeId>>,
    /// For each node, the version as of which its duty and address are known.
    described: BTreeMap<NodeId, Version>,
    shown: BTreeSet<NodeId>,
    written_off: BTreeSet<NodeId>,
    /// One for each shard that has no view yet.
    shards: BTreeMap<ShardId, Evidence>,
    /// Stored apart. A muster that version 0.3.0 began has none, and goes on by that one's rules.
    #[serde(skip)]
    pub(crate) ages: Option<Ages>,
}

/// For each node, a version by which the disk that it has shown was in use.
pub(crate) type Ages = BTreeMap<NodeId, Version>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Evidence {
    /// The newest view in the backup or shown since. The shard's seats are that view's.
    newest: ViewNumber,
    /// The nodes that have shown some view of the shard.
    witnesses: BTreeSet<NodeId>,
    /// The nodes whose disks are whole, each with the `seated` number for which it is.
    whole: BTreeMap<NodeId, ViewNumber>,
}

/// A seat, without a process.
#[derive(Clone, Copy)]
struct Place {
    node: NodeId,
    seated: ViewNumber,
    bench: Bench,
}

impl Place {
    fn all_of(shard: &Shard) -> Vec<Self> {
        let place = |it: &Seat| Self { node: it.member.node, seated: it.seated, bench: it.bench };
        shard.seats.iter().map(place).collect()
    }

    fn taken_by(self, incarnation: Incarnation, joined: ViewNumber, standing: Standing) -> Seat {
        let member = Member { node: self.node, incarnation };
        Seat { seated: self.seated, ..Seat::new(member, joined, standing, self.bench) }
    }
}

/// Why a shard of a restored map has no view yet, with the nodes to name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Wait {
    /// These nodes have neither shown their views nor been written off.
    Nodes(Vec<NodeId>),
    /// Too many of the newest view's seats, namely these, have shown no view.
    Witnesses(Vec<NodeId>),
    /// These disks hold no views, and so cannot say which other nodes there are.
    Topology(Vec<NodeId>),
    /// These disks hold no views, and are more than the shard has seats.
    Rivals(Vec<NodeId>),
}

impl Muster {
    /// A drained node may be switched off for good. Had it been given a seat again, that seat's
    /// sources would show a view with it.
    fn awaited(&self, map: &ShardMap) -> Vec<NodeId> {
        let seated: BTreeSet<NodeId> =
            self.shards.keys().flat_map(|id| map.shards[id.0 as usize].nodes()).collect();
        let matters =
            |(id, node): &(NodeId, &Node)| node.duty == Duty::Serving || seated.contains(id);
        let has_answered = |id: &NodeId| self.shown.contains(id) || self.written_off.contains(id);
        map.nodes().filter(matters).map(|(id, _)| id).filter(|id| !has_answered(id)).collect()
    }

    /// Whether each node outside the shard's `newest` view would have shown any later one in which it
    /// had a part. That takes a full list of nodes, and disks that have not been emptied since.
    fn rules_out_successors(&self, map: &ShardMap, shard: &Shard, newest: ViewNumber) -> bool {
        let (Some(topology), Some(ages)) = (&self.topology, &self.ages) else { return false };
        map.nodes().filter(|(id, _)| shard.seat_of(*id).is_none()).all(|(id, node)| {
            let is_retired =
                node.duty == Duty::Draining && !topology.contains(&id) && !self.shown.contains(&id);
            let is_older = ages.get(&id).is_some_and(|since| *since <= newest);
            (is_retired || is_older) && !self.written_off.contains(&id)
        })
    }

    /// Who gets the shard's seats, once no node is awaited. `next` is for new seats.
    fn seating(&self, map: &ShardMap, id: ShardId, next: Version) -> Result<Vec<Place>, Wait> {
        let shard = &map.shards[id.0 as usize];
        let Evidence { newest, witnesses, whole } = &self.shards[&id];
        // A seat moves on only after a majority of the others has synced the view that moves it. Any
        // majority shares a seat with that one, and this seat would have shown the newer view. A
        // benched seat was never needed for that, and may have slept through it all. It counts
        // only if no other node can have taken its place meanwhile.
        let all_count = shard.has_benched() && self.rules_out_successors(map, shard, *newest);
        let is_witness =
            |node: &NodeId| witnesses.contains(node) && (all_count || shard.is_active(*node));
        let silent: Vec<NodeId> = shard.nodes().filter(|node| !is_witness(node)).collect();
        let is_witnessed = shard.seats.len() - silent.len() >= shard.majority();
        if is_witnessed && whole.values().all(|seated| seated <= newest) {
            return Ok(Place::all_of(shard));
        }
        let silent = silent.into_iter().filter(|node| shard.is_active(*node)).collect();

        // Disks of version 0.2.0 say only that they are whole. If all of those get seats, the intact
        // members are among them, and each other seat stands for one that was damaged anyway.
        let holders = whole.iter().filter(|(node, _)| !self.written_off.contains(node));
        let holders: BTreeMap<NodeId, ViewNumber> =
            holders.map(|(node, at)| (*node, *at)).collect();
        let names = || holders.keys().copied().collect();
        if whole.keys().all(|node| witnesses.contains(node)) {
            return Err(Wait::Witnesses(silent));
        } else if self.topology.is_none() {
            return Err(Wait::Topology(names()));
        } else if holders.len() < shard.majority() {
            return Err(Wait::Witnesses(silent));
        } else if holders.len() > shard.seats.len() {
            return Err(Wait::Rivals(names()));
        }
        let mut newcomers = holders.keys().copied().filter(|node| shard.seat_of(*node).is_none());
        let seat = |listed: NodeId| {
            let stays = holders.contains_key(&listed);
            let node = if stays { listed } else { newcomers.next().unwrap_or(listed) };
            Place {
                node,
                seated: holders.get(&node).copied().unwrap_or(next),
                bench: Bench::Active,
            }
        };
        Ok(shard.nodes().map(seat).collect())
    }

    fn is_whole(&self, shard: ShardId, Place { node, seated, .. }: Place) -> bool {
        self.shards[&shard].whole.get(&node) == Some(&seated) && !self.written_off.contains(&node)
    }

    /// The others cannot rejoin until every seat answers (S9). A written-off seat counts as damaged
    /// already, so it goes to a spare node, if there is one and the others can fill it.
    fn replace_written_off(
        &self,
        map: &ShardMap,
        shard: ShardId,
        seats: &mut [Place],
        loads: &mut [usize],
        next: Version,
    ) {
        let whole = seats.iter().filter(|seat| self.is_whole(shard, **seat)).count();
        if whole < crate::majority(seats.len()) {
            return;
        }
        let node = |id: NodeId| &map.nodes[id.0 as usize];
        for at in 0..seats.len() {
            if !self.written_off.contains(&seats[at].node) {
                continue;
            }
            let is_spare = |id: &NodeId| {
                node(*id).duty == Duty::Serving && seats.iter().all(|seat| seat.node != *id)
            };
            let crowd = |id: NodeId| {
                let others = seats.iter().filter(|other| other.node != seats[at].node);
                others.filter(|other| node(other.node).spec.region == node(id).spec.region).count()
            };
            let spares = self.shown.difference(&self.written_off).copied().filter(is_spare);
            if let Some(spare) = spares.min_by_key(|id| (crowd(*id), loads[id.0 as usize])) {
                loads[spare.0 as usize] += 1;
                seats[at] = Place { node: spare, seated: next, ..seats[at] };
            }
        }
    }
}

impl ShardMap {
    /// The map of a backup, with no view of any shard and no process of any node.
    pub fn restored(mut self, restoration: &Restoration) -> Result<Self, Refusal> {
        let Restoration { version, ref topology } = *restoration;
        // The backup may itself be of a ledger that was holding a muster.
        let earlier = self.muster.take();
        let evidence = |(id, shard): (ShardId, &Shard)| {
            let waiting = earlier.as_ref().and_then(|muster| muster.shards.get(&id));
            let newest = waiting.map_or(shard.view_number, |evidence| evidence.newest);
            (id, Evidence { newest, witnesses: BTreeSet::new(), whole: BTreeMap::new() })
        };
        let mut muster = Muster {
            knows_epoch: false,
            topology: topology.as_ref().map(|_| BTreeSet::new()),
            described: self.nodes().map(|(id, node)| (id, node.changed)).collect(),
            shown: BTreeSet::new(),
            written_off: BTreeSet::new(),
            shards: self.shards().map(evidence).collect(),
            ages: Some(Ages::new()),
        };
        for spec in topology.iter().flatten() {
            spec.check()?;
            let id = self.enrol(spec, version)?;
            self.nodes[id.0 as usize].spec = spec.clone();
            muster.topology.get_or_insert_default().insert(id);
        }
        for node in &mut self.nodes {
            (node.incarnation, node.nonce, node.changed) = (version, 0, version);
        }
        for shard in &mut self.shards {
            // It may have opened since the backup, and a second founding would forget its spends.
            shard.open = true;
            shard.list(&Place::all_of(shard), version);
        }
        self.announcements.clear();
        self.close_all_homes(version);
        // What the operator has held back stays so. The rest told of processes that are gone.
        let Moves { is_paused, in_maintenance, .. } = self.moves;
        self.moves = Moves { is_paused, in_maintenance, ..Moves::default() };
        let lineage = self.lineage.restored(version);
        Ok(Self { version, muster: Some(Box::new(muster)), lineage, ..self })
    }

    /// Whether some shard has had no view since the ledger was restored. A node then starts by
    /// [`Command::Show`](crate::Command::Show).
    pub fn is_restoring(&self) -> bool {
        !self.shards.iter().all(Shard::has_view)
    }

    /// Whether a restored ledger's epoch may still be an old one.
    pub fn awaits_epoch(&self) -> bool {
        self.muster.as_ref().is_some_and(|muster| !muster.knows_epoch)
    }

    /// Whether a restored ledger has yet to hear from some store node, which may know of a switch.
    pub fn awaits_nodes(&self) -> bool {
        self.muster.as_ref().is_some_and(|muster| !muster.awaited(self).is_empty())
    }

    /// The map as gateways and store nodes get it.
    pub fn for_watchers(&self) -> Self {
        let (homes, (lineage, announcements, moves)) =
            (self.homes.for_watchers(), Default::default());
        Self { muster: None, milestone: None, homes, lineage, announcements, moves, ..self.clone() }
    }

    /// Why each shard without a view has none. A watcher's copy does not say.
    pub(crate) fn waits(&self) -> BTreeMap<ShardId, Wait> {
        let Some(muster) = &self.muster else { return BTreeMap::new() };
        let awaited = muster.awaited(self);
        let wait = |id: ShardId| match awaited.is_empty() {
            true => muster.seating(self, id, 0).err(),
            false => Some(Wait::Nodes(awaited.clone())),
        };
        muster.shards.keys().filter_map(|id| Some((*id, wait(*id)?))).collect()
    }

    /// The number of the node with this name, which is added if it is new. Its incarnation is one that
    /// no process had, so that a late start from before the restore cannot pass for a showing.
    pub(crate) fn enrol(&mut self, spec: &NodeSpec, next: Version) -> Result<NodeId, Refusal> {
        if let Some(id) = self.node_named(&spec.name) {
            return Ok(id);
        }
        if self.nodes.len() == MAX_NODES {
            return Err(Refusal::Invalid(format!("a cluster has at most {MAX_NODES} store nodes")));
        }
        let (spec, duty) = (spec.clone(), Duty::Serving);
        let (incarnation, heeds_benching) = (next, false);
        self.nodes.push(Node { spec, duty, incarnation, nonce: 0, heeds_benching, changed: next });
        Ok(NodeId(self.nodes.len() as u32 - 1))
    }

    /// The operator's word about a node is newer than any disk's. Returns `changed`.
    pub(crate) fn heed_operator(&mut self, node: NodeId, changed: bool) -> bool {
        if let Some(muster) = self.muster.as_mut().filter(|_| changed) {
            muster.described.insert(node, Version::MAX);
        }
        changed
    }

    /// Takes in what a node that has just started shows.
    pub(crate) fn show(&mut self, node: NodeId, showing: &Showing, next: Version) {
        let Some(mut muster) = self.muster.take() else { return };
        muster.shown.insert(node);
        muster.written_off.remove(&node);
        // Its other showings stay in the evidence, so any of its disks will do.
        if let (Some(ages), Some(since)) = (&mut muster.ages, showing.in_use_since()) {
            ages.entry(node).and_modify(|age| *age = since.min(*age)).or_insert(since);
        }
        self.take_roster(&mut muster, &showing.roster, next);
        for holding in &showing.holdings {
            self.take_holding(&mut muster, node, holding, next);
        }
        self.muster = Some(muster);
    }

    /// Nodes that were added after the backup come to light here, and are then awaited too.
    fn take_roster(&mut self, muster: &mut Muster, roster: &Roster, next: Version) {
        for (spec, duty) in &roster.nodes {
            let Ok(id) = self.enrol(spec, next) else { continue };
            let described = muster.described.entry(id).or_default();
            if roster.version > *described {
                *described = roster.version;
                let node = &mut self.nodes[id.0 as usize];
                (node.duty, node.changed) = (*duty, next);
                if !muster.topology.as_ref().is_some_and(|listed| listed.contains(&id)) {
                    node.spec = spec.clone();
                }
            }
        }
    }

    fn take_holding(&mut self, muster: &mut Muster, node: NodeId, held: &Holding, next: Version) {
        let Some(evidence) = muster.shards.get_mut(&held.shard) else { return };
        evidence.whole.extend(held.whole_since.map(|seated| (node, seated)));
        self.header.announced = self.header.announced.max(held.horizon);
        let view = held.view.as_ref().and_then(|view| Some((view.number, self.seats_of(view)?)));
        let shard = &mut self.shards[held.shard.0 as usize];
        (shard.horizon, shard.changed) = (shard.horizon.max(held.horizon), next);
        let Some((number, seats)) = view else { return };
        evidence.witnesses.insert(node);
        if number > evidence.newest {
            evidence.newest = number;
            shard.list(&seats, next);
        }
    }

    /// `None` for a view that no map of this cluster can have had.
    fn seats_of(&self, view: &NamedView) -> Option<Vec<Place>> {
        let seats = view.seats.iter().map(|seat| {
            Some(Place {
                node: self.node_named(&seat.name)?,
                seated: seat.seated,
                bench: seat.bench,
            })
        });
        let seats: Vec<_> = seats.collect::<Option<_>>()?;
        let nodes: BTreeSet<NodeId> = seats.iter().map(|seat| seat.node).collect();
        (seats.len() == self.replicas() && nodes.len() == seats.len()).then_some(seats)
    }

    /// The shards that [`Self::waive_witnesses`] would seat. A watcher's copy does not say.
    pub fn unwitnessed(&self) -> Vec<ShardId> {
        let Some(muster) = &self.muster else { return Vec::new() };
        let can_be_waived = |(id, wait): &(ShardId, Wait)| {
            let Evidence { newest, witnesses, whole } = &muster.shards[id];
            let is_held = |node| witnesses.contains(&node) && whole.contains_key(&node);
            matches!(wait, Wait::Witnesses(_))
                && self.shards[id.0 as usize].nodes().any(is_held)
                && whole.values().all(|seated| seated <= newest)
        };
        self.waits().into_iter().filter(can_be_waived).map(|(id, _)| id).collect()
    }

    /// S16: the operator takes the newest view that was shown for the last, though too few disks are
    /// left to prove it. If there was a later one, whatever was spent in it may be forgotten.
    pub(crate) fn waive_witnesses(&mut self, id: ShardId) -> Result<bool, Refusal> {
        if !self.unwitnessed().contains(&id) {
            return Err(Refusal::Invalid(format!("shard {id} has changed since it was inspected")));
        }
        let evidence = self.muster.as_mut().and_then(|muster| muster.shards.get_mut(&id));
        evidence.expect("it waits").witnesses.extend(self.shards[id.0 as usize].nodes());
        Ok(true)
    }

    pub(crate) fn write_off(&mut self, node: NodeId) -> Result<bool, Refusal> {
        let unneeded = "no restored ledger waits for store nodes: drain a node that is gone";
        let muster = self.muster.as_mut().ok_or_else(|| Refusal::Invalid(unneeded.into()))?;
        Ok(muster.written_off.insert(node))
    }

    /// Once no node is awaited, gives a view to each shard of which enough has been shown.
    pub(crate) fn seat_mustered(&mut self, next: Version) {
        let Some(mut muster) = self.muster.take() else { return };
        if muster.awaited(self).is_empty() {
            muster.knows_epoch |= !muster.shown.is_empty();
            let mut loads = self.loads();
            for id in muster.shards.keys().copied().collect::<Vec<_>>() {
                let Ok(mut seats) = muster.seating(self, id, next) else {
                    continue;
                };
                muster.replace_written_off(self, id, &mut seats, &mut loads, next);
                let seat = |place: &Place| {
                    let is_whole = muster.is_whole(id, *place);
                    let standing = if is_whole { Standing::Rejoining } else { Standing::Copying };
                    place.taken_by(self.nodes[place.node.0 as usize].incarnation, next, standing)
                };
                let seats = seats.iter().map(seat).collect();
                let shard = &mut self.shards[id.0 as usize];
                shard.seats = seats;
                shard.change_view(next);
                muster.shards.remove(&id);
            }
        }
        self.muster = (!muster.shards.is_empty()).then_some(muster);
    }
}

impl Shard {
    /// Lists these seats in no view, and names no process.
    fn list(&mut self, seats: &[Place], next: Version) {
        let seat = |place: &Place| place.taken_by(0, next, Standing::Rejoining);
        (self.seats, self.view_number, self.changed) = (seats.iter().map(seat).collect(), 0, next);
    }
}
