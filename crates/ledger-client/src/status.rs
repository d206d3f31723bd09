//! What the ledger reports about itself and the store.

use std::fmt;

use quietmeter_protocol::Head;
use quietmeter_shardmap::{Concern, Liveness, ShardMap};
use serde::{Deserialize, Serialize};

use crate::{Peer, Totals};

/// As of a moment during the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub head: Head,
    pub totals: Totals,
    /// The ledger's voting nodes.
    pub members: Vec<Peer>,
    pub map: ShardMap,
    pub liveness: Liveness,
}

impl Status {
    pub fn store_is_healthy(&self) -> bool {
        quietmeter_shardmap::is_healthy(&self.map, &self.liveness) && self.moves().is_none()
    }

    pub fn concerns(&self) -> Vec<Concern> {
        let mut concerns = quietmeter_shardmap::concerns(&self.map, &self.liveness);
        concerns.extend(self.moves());
        concerns.sort_by_key(|concern| concern.severity);
        concerns
    }

    /// A move uses up its shard's fault budget. If `status` were healthy just before one, an operator
    /// who then emptied another disk of that shard would shut it for good.
    fn moves(&self) -> Option<Concern> {
        quietmeter_shardmap::progress(&self.map, &self.liveness)
    }
}

/// What one ledger node is doing. It needs no majority to say so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It holds no ledger, and nor does any peer that answered.
    Unfounded,
    /// It has started, and cannot yet be sure that it has forgotten nothing. The text says what it
    /// waits for and what to do.
    Rejoining(String),
    /// It votes, but is not in touch with a majority.
    CutOff,
    Following,
    Leading,
    /// It needs the operator. The text says why, and what to do.
    Halted(String),
}

impl Phase {
    pub fn is_serving(&self) -> bool {
        matches!(self, Self::Following | Self::Leading)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unfounded => f.write_str("the ledger has not been founded"),
            Self::Rejoining(wait) => write!(f, "rejoining: {wait}"),
            Self::CutOff => f.write_str("not in touch with a majority of the ledger"),
            Self::Following => f.write_str("following"),
            Self::Leading => f.write_str("leading"),
            Self::Halted(cause) => write!(f, "halted: {cause}"),
        }
    }
}
