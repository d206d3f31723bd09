//! Peers' messages, which wait until a cycle's votes have left.
//!
//! Routine rounds come for all shards at once. On a small part of a core, one such burst takes a second.

use std::collections::VecDeque;

use quietmeter_shardmap::NodeId;
use quietmeter_store_core::{Fetched, PeerMessage};

use crate::limits::{FEW_RECORDS, WAITING_PEER_MESSAGES, WAITING_PORTIONS};

#[derive(Default)]
pub struct FromPeers {
    messages: VecDeque<(NodeId, PeerMessage)>,
    portions: usize,
}

/// A routine round's portion has only a few records.
fn is_portion(message: &PeerMessage) -> bool {
    let PeerMessage::Fetched { fetched, .. } = message else { return false };
    match fetched {
        Fetched::Settled(portion) => portion.settlements.len() > FEW_RECORDS,
        Fetched::Open { records, .. } => records.len() > FEW_RECORDS,
        fetched => fetched.is_portion(),
    }
}

impl FromPeers {
    pub fn push(&mut self, node: NodeId, message: PeerMessage) {
        self.portions += usize::from(is_portion(&message));
        self.messages.push_back((node, message));
    }

    pub fn pop(&mut self) -> Option<(NodeId, PeerMessage)> {
        self.messages.pop_front().inspect(|(_, it)| self.portions -= usize::from(is_portion(it)))
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Whether they take too much memory to wait for another cycle.
    pub fn is_overfull(&self) -> bool {
        self.portions > WAITING_PORTIONS || self.messages.len() > WAITING_PEER_MESSAGES
    }
}
