//! M6: a node that has lost a seat deletes its files last of all.
//!
//! A map only says what the seats' holders once reported, and may be a fork's. So the node asks each of
//! them itself. Until all have answered it keeps the files, and the view that a restore would need.
//! They never vote, since no view names this process, and a seat that comes back is a new one (S9).
//!
//! The files of a closed home go at once, since nobody needs them again (H7).

use std::collections::BTreeSet;

use quietmeter_protocol::Home;
use quietmeter_shardmap::{HomeState, NodeId, Shard, ShardId, ShardMap, ViewNumber};

use super::io::Io;
use super::replica::Replica;
use super::{Node, Output};
use crate::limits::RESEND;
use crate::{PeerMessage, ReplicaAnswer, Reply, Request, Storage, Tag, Tick, Trust};

/// One round of asking the holders, in one view.
pub(super) struct Leaving {
    view: ViewNumber,
    tag: Tag,
    /// The holders that have yet to say that they have caught up and synced.
    awaited: BTreeSet<NodeId>,
    due: Tick,
}

impl Replica {
    /// The map's view of the shard, if neither that nor a later one has a seat for this node, and it is no heir.
    fn left<'a>(&self, me: NodeId, map: &'a ShardMap) -> Option<&'a Shard> {
        let listed = map.shard(self.id).filter(|it| it.has_view() && it.seat_of(me).is_none());
        listed.filter(|_| self.view.seat_of(me).is_none() && !map.is_heir(self.id, me))
    }

    /// Whether the seat was lost by a restore, which may not have heard this disk or may have taken a
    /// fork's view for the last. The holders may then lack spends, so these stay until they expire.
    pub fn is_set_aside<S: Storage>(&self, io: &Io<S>, map: &ShardMap) -> bool {
        self.left(io.me, map).is_some_and(|listed| {
            let filed = || io.storage.filed(self.id).pop().map(|(epoch, _)| epoch);
            let open = self.open.values().map(|open| open.record.terms.epoch);
            map.was_restored_since(io.held_until(self.id))
                && open.chain(filed()).any(|epoch| epoch >= listed.horizon)
        })
    }

    /// Returns when to come back, or `None` once every holder has answered in the view `listed`.
    fn ask_holders<S: Storage>(&mut self, io: &mut Io<S>, listed: &Shard) -> Option<Tick> {
        let view = listed.view_number;
        self.leaving.take_if(|leaving| leaving.view != view);
        let begin = || Leaving { view, tag: io.draw(), awaited: listed.nodes().collect(), due: 0 };
        let leaving = self.leaving.get_or_insert_with(begin);
        if io.now >= leaving.due {
            leaving.due = io.now + RESEND;
            for &holder in &leaving.awaited {
                let request = Request::Inspect { tag: leaving.tag, shard: self.id };
                io.send(Output::Peer(holder, PeerMessage::Request(request)));
            }
        }
        (!leaving.awaited.is_empty()).then_some(leaving.due)
    }
}

impl<S: Storage> Node<S> {
    /// Deletes the shards that may go, and returns when to come back.
    pub(super) fn leave(&mut self) -> Tick {
        let mut due = Tick::MAX;
        // Only a map that shows this process's start is sure to be newer than its disk.
        if self.member().is_none() {
            return due;
        }
        self.replicas.retain(|&shard, replica| {
            if shard.home() != Home::NONE && self.map.home(shard.home()) == HomeState::Closed {
                self.io.drop_shard(shard);
                return false;
            }
            // The holders' reports waited for their syncs, and one view names the same processes.
            let listed = replica.left(self.io.me, &self.map).filter(|it| it.is_caught_up());
            let Some(listed) = listed.filter(|_| !replica.is_set_aside(&self.io, &self.map)) else {
                replica.leaving = None;
                return true;
            };
            let again = replica.ask_holders(&mut self.io, listed);
            match again {
                Some(again) => due = due.min(again),
                None => self.io.drop_shard(shard),
            }
            again.is_some()
        });
        due
    }

    /// A disk that is only whole may be an old copy, so the holder must have caught up.
    pub(super) fn on_inspected(&mut self, from: NodeId, reply: &Reply) {
        let ReplicaAnswer::Inspected(said) = &reply.answer else { return };
        let mut rounds = self.replicas.values_mut().filter_map(|replica| replica.leaving.as_mut());
        if let Some(leaving) = rounds.find(|leaving| leaving.tag == reply.tag)
            && (said.view, said.trust) == (leaving.view, Trust::Voting)
        {
            leaving.awaited.remove(&from);
            self.attend_within(0);
        }
    }

    fn former_shards(&self, are_set_aside: bool) -> impl Iterator<Item = ShardId> {
        let left = self.replicas.values().filter(|it| it.left(self.io.me, &self.map).is_some());
        left.filter(move |it| it.is_set_aside(&self.io, &self.map) == are_set_aside).map(|it| it.id)
    }

    /// How many shards of homes it has files of.
    pub fn home_shards(&self) -> usize {
        self.replicas.keys().filter(|shard| shard.home() != Home::NONE).count()
    }

    /// The shards whose files this node keeps until their holders have answered.
    pub fn shards_leaving(&self) -> impl Iterator<Item = ShardId> {
        self.former_shards(false)
    }

    /// The shards that a restore gave to others, and whose files this node keeps until they expire.
    pub fn shards_set_aside(&self) -> impl Iterator<Item = ShardId> {
        self.former_shards(true)
    }
}
