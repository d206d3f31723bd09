//! What a node refuses when it has too much to do.

use quietmeter_shardmap::ShardId;

use super::io::Io;
use crate::limits::{
    MAX_HELD_REPLIES, MAX_OPEN_RECORDS, NARROW_SEARCH, SEALED_SEARCHES_PER_SECOND,
};
use crate::{Question, Storage, Tag, Tick};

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
        shard: ShardId,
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
        !full && (span <= NARROW_SEARCH || self.admits_search(io, shard, tag, question))
    }

    /// S6. Each sealed epoch in a search costs a disk read, on the thread that serves everyone.
    fn admits_search<S: Storage>(
        &mut self,
        io: &Io<S>,
        shard: ShardId,
        tag: Tag,
        question: &Question,
    ) -> bool {
        const SAVED_UP: Tick = 2_000;
        const RANKS: Tick = 10;
        let epochs = question.epochs();
        let filed = io.storage.filed(shard);
        let files = filed.iter().filter(|(e, filed)| epochs.contains(e) && filed.sealed.count > 0);
        let files = files.count() as u64;
        if files <= NARROW_SEARCH.into() {
            return true;
        }
        // A search is wasted unless a majority makes it, and replicas that each took the first to come
        // would seldom agree. So half of what is saved up is kept for ever rarer tags, which they share.
        let rank = RANKS.min(tag.leading_zeros().into());
        let allowed = SAVED_UP / 2 + SAVED_UP / 2 * rank / RANKS;
        let admitted = self.searched_until <= (io.now + allowed) * 1_000;
        if admitted {
            let cost = files * 1_000_000 / SEALED_SEARCHES_PER_SECOND;
            self.searched_until = self.searched_until.max(io.now * 1_000) + cost;
        }
        admitted
    }
}
