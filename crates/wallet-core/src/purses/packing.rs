//! Version 2 of a page's text, for a common page that is too large for version 1.
//!
//! A crossing can use a gate of every deposit, and pages list the used gates for a lifetime. Here each takes one bit.
//!
//! Version 3 is the same, followed by what earlier releases must not pass over. It is written only if there is some.

use std::collections::BTreeSet;

use quietmeter_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::encoding::{Damaged, decode, decode_first, encode};
use super::pages::{Gate, PageId, Sheet, TEXT_BYTES, Text};
use super::rooms::Parts;

const PACKED: u8 = 2;
const EXTENDED: u8 = 3;

/// What version 3 adds.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Later {
    parts: Parts,
    overflow: Vec<PageId>,
}

/// For a switch, one bit for each listed deposit, in their order: whether its gate is used.
type Used = (Epoch, Vec<u8>);

impl Sheet {
    /// Its annex is left out if there is no room for that.
    pub(super) fn into_text(mut self) -> Vec<u8> {
        let (annex, text) = (std::mem::take(&mut self.annex).into_text(), self.pack());
        if text.len() + annex.len() <= TEXT_BYTES { [text, annex].concat() } else { text }
    }

    /// Version 1 if that fits. An allowance's page always does, and its owner takes any other for an altered one (L6).
    fn pack(mut self) -> Vec<u8> {
        let later =
            Later { parts: self.listing.parts(), overflow: std::mem::take(&mut self.overflow) };
        let plain = encode(&Text::Common(self.clone()));
        if plain.len() <= TEXT_BYTES && later == Later::default() {
            return plain;
        }
        let (leaves, gates) = (&self.listing.leaves, &mut self.listing.gates);
        let mut used = Vec::<Used>::new();
        for switch in BTreeSet::from_iter(gates.keys().map(|it| it.opened())) {
            let mut bits = vec![0; leaves.len().div_ceil(8)];
            // A few gates take less room as they are.
            if 8 * gates.keys().filter(|it| it.opened() == switch).count() < bits.len() {
                continue;
            }
            for (at, leaf) in leaves.keys().enumerate() {
                if let Some(gate) =
                    leaf.gate(switch).filter(|it| gates.get(it) == Some(&Gate::Used))
                {
                    gates.remove(&gate);
                    bits[at / 8] |= 1 << (at % 8);
                }
            }
            used.push((switch, bits));
        }
        let text = match later == Later::default() {
            true => postcard::to_extend(&(self, used), vec![PACKED]),
            false => postcard::to_extend(&(self, used, later), vec![EXTENDED]),
        };
        text.expect("it is plain data")
    }
}

impl Text {
    pub(super) fn read(bytes: &[u8]) -> Result<Self, Damaged> {
        let (mut text, rest) = Self::unpack(bytes)?;
        if let (Self::Common(sheet), [1..=u8::MAX, ..]) = (&mut text, rest) {
            sheet.annex = decode(rest).unwrap_or_default();
        }
        Ok(text)
    }

    fn unpack(bytes: &[u8]) -> Result<(Self, &[u8]), Damaged> {
        let Some((&version @ (PACKED | EXTENDED), rest)) = bytes.split_first() else {
            return decode_first(bytes);
        };
        let ((mut sheet, used), mut rest): ((Sheet, Vec<Used>), _) =
            postcard::take_from_bytes(rest).map_err(|_| Damaged::Unreadable)?;
        let listing = &mut sheet.listing;
        if version == EXTENDED {
            let parts;
            (Later { parts, overflow: sheet.overflow }, rest) =
                postcard::take_from_bytes(rest).map_err(|_| Damaged::Unreadable)?;
            listing.set_parts(parts);
        }
        for (switch, bits) in used {
            let is_set = |at: usize| bits.get(at / 8).is_some_and(|it| it >> (at % 8) & 1 == 1);
            let leaves = listing.leaves.keys().enumerate().filter(|it| is_set(it.0));
            listing.gates.extend(leaves.filter_map(|it| Some((it.1.gate(switch)?, Gate::Used))));
        }
        Ok((Self::Common(sheet), rest))
    }
}
