//! What a node refuses when it has too much to do.

use super::io::Io;
use crate::limits::{
    MAX_HELD_REPLIES, MAX_OPEN_RECORDS, NARROW_SEARCH, SEALED_SEARCHES_PER_SECOND,
};
use crate::{Question, Slot, Storage, Tag, Tick};

#[derive(Default)]
pub(super) struct Admission {
    pub overloaded: bool,
    /// As last counted.
    pub open_records: usize,
    /// The searches allowed so far use up the allowance until this time, in microseconds.
    searched_until: u64,
}

impl Admission {
    /// New work is refused long before settling is, because a refused claim costs only a retry.
    pub fn admits<S: Storage>(
        &mut self,
        io: &Io<S>,
        slot: Slot,
        tag: Tag,
        question: &Question,
    ) -> bool {
        let (span, full) = match question {
            Question::Prepare { .. } | Question::Accept { .. } => {
                return io.held() < 2 * MAX_HELD_REPLIES;
            }
            Question::Claim(terms) => (
                terms.epoch.saturating_sub(terms.floor),
                self.overloaded
                    || io.held() >= MAX_HELD_REPLIES
                    || self.open_records >= MAX_OPEN_RECORDS,
            ),
            Question::LookUp(epochs) => (epochs.end().saturating_sub(*epochs.start()), false),
        };
        !full && (span <= NARROW_SEARCH || self.admits_search(io, slot, tag, question))
    }

    /// S6. Bounds the sealed files that are read on the thread that serves everyone.
    fn admits_search<S: Storage>(
        &mut self,
        io: &Io<S>,
        slot: Slot,
        tag: Tag,
        question: &Question,
    ) -> bool {
        const SAVED_UP: Tick = 2_000;
        let files = io.storage.sealed_reads(slot, question.epochs());
        if files <= NARROW_SEARCH.into() {
            return true;
        }
        let admitted = self.searched_until <= (io.now + room_for(tag, SAVED_UP)) * 1_000;
        if admitted {
            let cost = files * 1_000_000 / SEALED_SEARCHES_PER_SECOND;
            self.searched_until = self.searched_until.max(io.now * 1_000) + cost;
        }
        admitted
    }
}

/// How much of a node's `whole` room for searches a question with this tag may fill.
///
/// A search is wasted unless a majority makes it, and replicas that each took the first to come would
/// seldom agree. So half of the room is kept for ever rarer tags, which they share.
pub fn room_for(tag: Tag, whole: u64) -> u64 {
    const RANKS: u64 = 10;
    whole / 2 + whole / 2 * RANKS.min(tag.leading_zeros().into()) / RANKS
}
