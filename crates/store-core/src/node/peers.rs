//! Whose word a replica takes, and for what (S19).
//!
//! Replicas are assumed not to lie. These rules only keep one stolen certificate from reaching
//! beyond its own shards, or destroying what the others hold.

use quietmeter_shardmap::{NodeId, Shard};

use super::Node;
use crate::{Fetch, Fetched, PeerMessage, Request, Storage};

impl<S: Storage> Node<S> {
    pub(super) fn believes(&self, from: NodeId, message: &PeerMessage) -> bool {
        let (shard, view, pruned) = match message {
            PeerMessage::Request(Request::Ask { slot, .. } | Request::Decided { slot, .. }) => {
                (slot.shard, None, 0)
            }
            // From a former holder (M6). It changes nothing, and tells of no record.
            PeerMessage::Request(Request::Inspect { .. }) => return true,
            // A sweep sends nothing else.
            PeerMessage::Request(_) => return false,
            // It counts only under the tag of a question that its sender was asked.
            PeerMessage::Reply(_) => return true,
            PeerMessage::Fetch {
                shard,
                fetch: Fetch::Open { view, .. } | Fetch::Summary { view, .. },
                ..
            }
            | PeerMessage::Fetched { shard, fetched: Fetched::OtherView(Some(view)), .. } => {
                (*shard, Some(view), 0)
            }
            PeerMessage::Fetched { shard, fetched, .. } => {
                let pruned = fetched.summary().and_then(|summary| summary.pruned.as_ref());
                (*shard, fetched.summary().map(|it| &it.view), pruned.map_or(0, |it| it.below))
            }
            PeerMessage::Fetch { shard, .. }
            | PeerMessage::Copied { shard, .. }
            | PeerMessage::Waive { shard, .. }
            | PeerMessage::Waived { shard, .. } => (*shard, None, 0),
        };
        let Some(replica) = self.replicas.get(&shard) else { return true };
        let mut known = [Some(&replica.view), self.map.shard(shard)].into_iter().flatten();
        // An heir only reads (S25), and has no view to pass on that the ledger will not bring.
        if matches!(message, PeerMessage::Fetch { .. }) && self.map.is_heir(shard, from) {
            return view.is_none_or(|view| {
                view.view_number <= replica.view.view_number && view.horizon <= replica.horizon()
            });
        }
        let is_seated = known.any(|view| view.seat_of(from).is_some());
        // A higher horizon is never lowered to fit: its view may rely on it (S10).
        let highest = self.map.announced_horizon_of(shard).max(replica.horizon());
        let fits =
            |view: &Shard| view.horizon <= highest && view.seats.len() == self.map.replicas();
        // Any other view may be a fork's, and the ledger will bring it if it is not (M2).
        let is_in_line = |view: &Shard| {
            view.view_number <= replica.view.view_number
                || self.map.is_in_line_with(view.view_number)
        };
        is_seated && pruned <= highest && view.is_none_or(|view| fits(view) && is_in_line(view))
    }
}
