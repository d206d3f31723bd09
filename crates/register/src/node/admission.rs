//! What a node refuses when it has too much to do.

use super::io::Io;
use super::replica::Replica;
use crate::limits::{
    MAX_HELD_REPLIES, MAX_OPEN_RECORDS, NARROW_SEARCH, SEALED_SEARCHES_PER_SECOND,
};
use crate::{Key, Question, Storage, Tag, Tick};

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
        replica: &Replica,
        key: Key,
        tag: Tag,
        question: &Question,
    ) -> bool {
        const SAVED_UP: Tick = 2_000;
        let (full, overdraft) = match question {
            // A sweep looks before it recovers, so its ballot must outrank other sweeps' look-ups.
            Question::Prepare { .. } | Question::Accept { .. } => {
                (io.held() >= 2 * MAX_HELD_REPLIES, SAVED_UP)
            }
            Question::Claim(_) => (
                self.overloaded
                    || io.held() >= MAX_HELD_REPLIES
                    || self.open_records >= MAX_OPEN_RECORDS,
                0,
            ),
            Question::LookUp(_) => (false, 0),
        };
        if full {
            return false;
        }
        // S6. Bounds the sealed files that are read on the thread that serves everyone. As many as a
        // narrow search may read are free, as when a file was sealed after another thread's search.
        let files = replica.wide_reads(&io.storage, key, question);
        if files <= NARROW_SEARCH.into() {
            return true;
        }
        let admitted =
            self.searched_until <= (io.now + room_for(tag, SAVED_UP) + overdraft) * 1_000;
        if admitted {
            let cost = files * 1_000_000 / SEALED_SEARCHES_PER_SECOND;
            self.searched_until = self.searched_until.max(io.now * 1_000) + cost;
        }
        admitted
    }
}

impl Question {
    /// S6: whether it reaches back over more than a few epochs.
    pub(super) fn is_wide(&self) -> bool {
        let (first, last) = match self {
            Self::LookUp(epochs) => (*epochs.start(), *epochs.end()),
            Self::Claim(terms) | Self::Prepare { terms, .. } | Self::Accept { terms, .. } => {
                (terms.floor, terms.epoch)
            }
        };
        last.saturating_sub(first) >= NARROW_SEARCH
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
