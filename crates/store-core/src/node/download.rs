//! Copying a peer's sealed file, with many portions on their way at once.

use std::collections::VecDeque;
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{NodeId, ShardId};

use super::io::Io;
use crate::limits::{BYTES_PER_WEIGHT, PORTIONS_UNDER_WAY, SMALL_FILE_BYTES};
use crate::{Fetch, Output, PeerMessage, Storage, Tag, Totals};

/// One of a source's [`PORTIONS_UNDER_WAY`]. Dropping it frees it.
pub(super) type Place = Arc<()>;

pub(super) struct Download {
    epoch: Epoch,
    /// A guess at the file's length, which only decides how far ahead to ask.
    length: u64,
    /// The bytes that have been imported, and the length of the last portion.
    offset: u64,
    stride: u64,
    /// In order of their offsets.
    asked: VecDeque<Asked>,
}

struct Asked {
    tag: Tag,
    offset: u64,
    /// If it has overtaken an earlier one.
    bytes: Option<Vec<u8>>,
    _place: Option<Place>,
}

impl Download {
    pub fn of(epoch: Epoch, totals: Totals) -> Self {
        let length = totals.weight().saturating_mul(BYTES_PER_WEIGHT);
        Self { epoch, length, offset: 0, stride: 0, asked: VecDeque::new() }
    }

    pub fn awaits(&self, tag: Tag) -> bool {
        self.asked.iter().any(|asked| asked.tag == tag)
    }

    /// Whether other shards have all of the source's places.
    pub fn is_queued(&self) -> bool {
        self.asked.is_empty()
    }

    /// Asks for as much more as it may. With `repeats`, also again for all that is still to come.
    pub fn ask<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        shard: ShardId,
        source: NodeId,
        repeats: bool,
    ) {
        let (epoch, before) = (self.epoch, self.asked.len());
        loop {
            let offset = self.asked.back().map_or(self.offset, |last| last.offset + self.stride);
            let is_wanted = self.asked.is_empty() || self.stride > 0 && offset < self.length;
            let is_small = self.asked.is_empty() && self.length <= SMALL_FILE_BYTES;
            let places = io.places.entry(source).or_default();
            if !is_wanted || !is_small && Arc::strong_count(places) > PORTIONS_UNDER_WAY {
                break;
            }
            let _place = (!is_small).then(|| places.clone());
            self.asked.push_back(Asked { tag: io.draw(), offset, bytes: None, _place });
        }
        let due = self.asked.iter().enumerate().filter(|(at, _)| *at >= before || repeats);
        for (_, &Asked { tag, offset, .. }) in due.filter(|(_, asked)| asked.bytes.is_none()) {
            let fetch = Fetch::Sealed { epoch, offset };
            io.send(Output::Peer(source, PeerMessage::Fetch { tag, shard, fetch }));
        }
    }

    /// Imports what has come in order, and returns whether the file has ended.
    pub fn take<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        shard: ShardId,
        tag: Tag,
        bytes: Vec<u8>,
    ) -> bool {
        if let Some(asked) = self.asked.iter_mut().find(|asked| asked.tag == tag) {
            asked.bytes = Some(bytes);
        }
        while let Some(Asked { bytes: Some(bytes), .. }) =
            self.asked.pop_front_if(|first| first.bytes.is_some())
        {
            if bytes.is_empty() {
                return true;
            }
            io.storage.import(shard, self.epoch, self.offset, &bytes);
            self.stride = bytes.len() as u64;
            self.offset += self.stride;
            // A portion of another length than the last puts those after it out of step.
            if self.asked.front().is_some_and(|next| next.offset != self.offset) {
                self.asked.clear();
            }
        }
        false
    }
}
