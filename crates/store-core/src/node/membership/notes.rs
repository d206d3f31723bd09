//! What a node writes down for its next start (S14, S18, S21, S27), and for a restored ledger to learn again (S15).
//!
//! A view is written as it is adopted. Votes, reports and summaries all wait for every earlier write
//! to be synced, so none of them can leave in a view that a power cut would make the disk forget.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{
    DiskMark, Holding, Incarnation, Member, NamedView, Roster, Shard, ShardId, Showing, Version,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::node::io::Io;
use crate::node::replica::Role;
use crate::node::waiver::Waiver;
use crate::{Line, Storage, Subtotal, Topic};

/// A note's format. Variants are only ever added, at the end.
#[derive(Serialize, Deserialize)]
enum Note<T> {
    First(T),
}

#[derive(Default, Serialize, Deserialize)]
struct Cluster {
    epoch: Epoch,
    roster: Roster,
}

/// A process's last write. No vote follows it, so a disk that has it has all that the process promised.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Stop {
    pub incarnation: Incarnation,
    /// Those in which it had caught up.
    pub shards: BTreeSet<ShardId>,
}

/// A note that a later release wrote counts as none, like an empty disk's.
fn decode<T: DeserializeOwned>(note: &[u8]) -> Option<T> {
    let Note::First(note) = postcard::from_bytes(note).ok()?;
    Some(note)
}

fn read<T: DeserializeOwned>(storage: &impl Storage, topic: Topic) -> Option<T> {
    decode(storage.notes().get(&topic)?)
}

/// The signed milestone of this disk's views. The ledger must be shown it before it gives a map (M2).
pub fn noted_milestone(storage: &impl Storage) -> Option<Vec<u8>> {
    read::<(Version, _)>(storage, Topic::Milestone).map(|(_, signed)| signed)
}

/// S18: the last mark that was made on this disk.
pub fn noted_mark(storage: &impl Storage) -> Option<DiskMark> {
    read(storage, Topic::Mark)
}

/// S18: the last process that finished a rejoin of any shard on this disk.
pub fn last_rejoin(storage: &impl Storage) -> Option<Incarnation> {
    let rejoins = storage.notes().iter().filter(|(topic, _)| matches!(topic, Topic::Rejoined(_)));
    rejoins.filter_map(|(_, note)| decode(note)).max()
}

/// S27: the subtotals on this disk that begin at one of these lines, in order.
pub fn subtotals_of(
    storage: &impl Storage,
    shard: ShardId,
    lines: RangeInclusive<Line>,
) -> impl Iterator<Item = Subtotal> {
    let [first, last] = [lines.start(), lines.end()].map(|line| Topic::Subtotal(shard, *line));
    storage.notes().range(first..=last).filter_map(|(topic, note)| {
        let Topic::Subtotal(_, from) = *topic else { return None };
        decode(note).map(|(count, sum)| Subtotal { from, count, sum })
    })
}

impl<S: Storage> Io<S> {
    pub(in crate::node) fn last_stop(&self) -> Option<Stop> {
        self.note(Topic::Stop)
    }

    pub fn disk_mark(&self) -> Option<DiskMark> {
        noted_mark(&self.storage)
    }

    /// The highest mark that a gateway has shown, of those that this disk lacked (S28).
    pub fn shown_mark(&self) -> Option<DiskMark> {
        self.note(Topic::ShownMark)
    }

    pub fn note_shown_mark(&mut self, mark: DiskMark) {
        self.put_note(Topic::ShownMark, mark);
        self.sync_soon();
    }

    pub fn note_mark(&mut self, mark: DiskMark) {
        self.put_note(Topic::Mark, mark);
    }

    /// The last process that finished a rejoin of the shard on this disk.
    pub fn rejoined(&self, shard: ShardId) -> Option<Incarnation> {
        self.note(Topic::Rejoined(shard))
    }

    /// The last view of the shard that named a process on this disk.
    pub fn last_view(&self, shard: ShardId) -> Option<NamedView> {
        self.note(Topic::View(shard))
    }

    /// The latest version of the map in which a process on this disk is known to have had the name.
    pub fn last_seen(&self) -> Option<Incarnation> {
        let views = self.storage.notes().keys().filter_map(|topic| match topic {
            Topic::View(shard) => Some(self.last_view(*shard)?.number),
            _ => None,
        });
        let stop = self.last_stop().map(|stop| stop.incarnation);
        views.chain(stop).chain(self.disk_mark().map(|mark| mark.incarnation)).max()
    }

    pub fn note_rejoin(&mut self, shard: ShardId, incarnation: Incarnation) {
        self.put_note(Topic::Rejoined(shard), incarnation);
    }

    /// The last version of the map by which this disk is known to have been meant to hold the shard.
    pub fn held_until(&self, shard: ShardId) -> Version {
        let view = self.last_view(shard).map(|view| view.number);
        view.or_else(|| self.note(Topic::Heir(shard))).unwrap_or(0)
    }

    /// Only for a disk that has nothing of the shard.
    pub fn note_heir(&mut self, shard: ShardId, version: Version) {
        self.put_note(Topic::Heir(shard), version);
    }

    pub fn waiver(&self, shard: ShardId) -> Option<Waiver> {
        self.note(Topic::Waiver(shard))
    }

    pub fn note_waiver(&mut self, shard: ShardId, waiver: Option<Waiver>) {
        match waiver {
            _ if waiver == self.waiver(shard) => {}
            Some(waiver) => self.put_note(Topic::Waiver(shard), waiver),
            None => self.write().put_note(Topic::Waiver(shard), None),
        }
    }

    pub fn subtotals(
        &self,
        shard: ShardId,
        lines: RangeInclusive<Line>,
    ) -> impl Iterator<Item = Subtotal> {
        subtotals_of(&self.storage, shard, lines)
    }

    pub fn note_subtotal(&mut self, shard: ShardId, Subtotal { from, count, sum }: Subtotal) {
        self.put_note(Topic::Subtotal(shard, from), (count, sum));
    }

    pub fn forget_subtotals(&mut self, shard: ShardId, lines: RangeInclusive<Line>) {
        for Subtotal { from, .. } in Vec::from_iter(self.subtotals(shard, lines)) {
            self.write().put_note(Topic::Subtotal(shard, from), None);
        }
    }

    fn note<T: DeserializeOwned>(&self, topic: Topic) -> Option<T> {
        read(&self.storage, topic)
    }

    fn put_note(&mut self, topic: Topic, note: impl Serialize) {
        let note = postcard::to_stdvec(&Note::First(note)).expect("every field has a known length");
        self.write().put_note(topic, Some(note));
    }

    /// Whether `me` may adopt `view`. It must be able to write it down, and a peer may pass on one with
    /// a node that is still unknown here. Nor may the view rely on a cover that this disk has waived.
    /// Either way the ledger will bring what is lacking.
    pub fn may_enter(&self, shard: ShardId, me: Option<Member>, view: &Shard) -> bool {
        let is_named = view.seats.iter().any(|seat| Some(seat.member) == me);
        let is_void =
            |waiver: Waiver| view.view_number > waiver.view && waiver.is_covered_in(view, self.me);
        let is_known = || view.nodes().all(|node| self.roster.has(node));
        !is_named || is_known() && !self.waiver(shard).is_some_and(is_void)
    }

    /// For a view that names this process.
    pub fn note_view(&mut self, shard: ShardId, view: &Shard) {
        let named = self.roster.name(view).expect("only a view that can be noted is adopted");
        self.put_note(Topic::View(shard), named);
        // The cover has ended since, so any later one is a new one.
        self.note_waiver(shard, self.waiver(shard).filter(|it| it.view >= view.view_number));
    }

    /// A disk that no longer holds a shard is no witness of it.
    pub fn drop_shard(&mut self, shard: ShardId) {
        self.write().put_note(Topic::View(shard), None);
        self.write().put_note(Topic::Rejoined(shard), None);
        self.write().put_note(Topic::Heir(shard), None);
        self.note_waiver(shard, None);
        self.forget_subtotals(shard, Line::first_in(0)..=Line::LAST);
        self.write().drop_shard(shard);
    }
}

impl<S: Storage> Node<S> {
    /// S14: ends the process. Once the storage is synced, the next one can vote without its peers.
    pub fn stop(mut self) -> S {
        if let Some(Member { incarnation, .. }) = self.member() {
            let caught_up = self.replicas.values().filter(|replica| replica.role == Role::Voting);
            let shards = caught_up.map(|replica| replica.id).collect();
            self.io.put_note(Topic::Stop, Stop { incarnation, shards });
        }
        self.io.storage
    }

    /// The ledger's epoch. It is kept so that no restore sets it back.
    pub fn on_epoch(&mut self, epoch: Epoch) {
        let noted: Cluster = self.io.note(Topic::Cluster).unwrap_or_default();
        if epoch > noted.epoch {
            self.io.put_note(Topic::Cluster, Cluster { epoch, ..noted });
            self.io.sync_soon();
        }
    }

    /// Only for a process that the ledger has started. Before that, a restored ledger's map may lack
    /// nodes of which this disk has yet to tell it.
    pub(super) fn note_roster(&mut self) {
        if !self.io.roster.lists(&self.map) {
            self.io.roster = self.map.roster();
            let noted: Cluster = self.io.note(Topic::Cluster).unwrap_or_default();
            self.io.put_note(Topic::Cluster, Cluster { roster: self.map.roster(), ..noted });
            self.io.sync_soon();
        }
    }

    /// M2: it is written before the map's views, so no crash keeps one of those without it.
    pub(super) fn note_milestone(&mut self) {
        let (Some(signed), Some(me)) = (self.map.milestone(), self.member()) else { return };
        let views = self.map.shards_of(me.node).map(|(_, shard)| shard.view_number);
        let noted = self.io.note::<(Version, Vec<u8>)>(Topic::Milestone).map_or(0, |(of, _)| of);
        if views.fold(me.incarnation, Version::max) > noted || noted > self.map.version() {
            self.io.put_note(Topic::Milestone, (self.map.version(), signed));
        }
    }

    pub(super) fn showing(&self) -> Showing {
        if !self.map.is_restoring() {
            return Showing::default();
        }
        let Cluster { epoch, roster } = self.io.note(Topic::Cluster).unwrap_or_default();
        let viewless = self.map.shards().filter(|(_, shard)| !shard.has_view());
        let holdings = viewless.filter_map(|(shard, _)| {
            let view = self.io.last_view(shard);
            let replica = self.replicas.get(&shard);
            let whole_since = replica.and_then(|replica| replica.progress.whole_since);
            let horizon = replica.map_or(0, |replica| replica.horizon());
            let holds = view.is_some() || whole_since.is_some();
            holds.then_some(Holding { shard, view, whole_since, horizon })
        });
        // A disk of version 0.2.0 has no note of the epoch, but has spends that were filed under it.
        let filed = self.replicas.keys().filter_map(|shard| self.io.storage.filed(*shard).pop());
        let epoch = filed.map(|(epoch, _)| epoch).fold(epoch, Epoch::max);
        Showing { epoch, roster, holdings: holdings.collect() }
    }
}
