//! What a common page says after its listing, with a version byte of its own. Release 0.4.0 takes it for padding.

use std::collections::BTreeMap;

use quietmeter_protocol::{Epoch, Nullifier};
use serde::{Deserialize, Serialize};

use super::encoding::encode;
use super::{Note, PurseId, limits};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Annex {
    /// The last grants that were delivered, each with its allowance's key (L3).
    pub delivered: Vec<(u64, Note)>,
    /// The merges that have not been followed whole, by their sources (F23).
    pub halves: BTreeMap<Nullifier, Half>,
}

/// One end of a merge whose other end has not been met.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Half {
    pub purse: Option<PurseId>,
    pub epoch: Epoch,
    /// What its source has sent, less what has been made up for. `None` if only its target was met.
    pub sent: Option<u64>,
}

impl Annex {
    /// The most that it takes of a page.
    pub fn bytes(&self) -> usize {
        self.delivered.len() * limits::TIP_BYTES + 64 * self.halves.len().min(limits::STRAYS)
    }

    pub fn into_text(self) -> Vec<u8> {
        if self == Self::default() { Vec::new() } else { encode(&self) }
    }
}
