//! What a node refuses when it has too much to do.

use super::io::Io;
use super::replica::Replica;
use crate::limits::{MAX_HELD_REPLIES, MAX_OPEN_RECORDS};
use crate::wide::OwnReads;
use crate::{Key, Question, Storage, Tag};

pub(super) struct Admission {
    pub overloaded: bool,
    /// As last counted.
    pub open_records: usize,
    own_reads: OwnReads,
}

impl Admission {
    pub fn new() -> Self {
        Self { overloaded: false, open_records: 0, own_reads: OwnReads::new() }
    }

    /// New work is refused long before settling is, because a refused claim costs only a retry.
    pub fn admits<S: Storage>(
        &mut self,
        io: &Io<S>,
        replica: &Replica,
        key: Key,
        tag: Tag,
        question: &Question,
    ) -> bool {
        let is_full = match question {
            Question::Prepare { .. } | Question::Accept { .. } => io.held() >= 2 * MAX_HELD_REPLIES,
            Question::Claim(_) => {
                self.overloaded
                    || io.held() >= MAX_HELD_REPLIES
                    || self.open_records >= MAX_OPEN_RECORDS
            }
            Question::LookUp(_) => false,
        };
        let files = || replica.wide_reads(&io.storage, key, question);
        !is_full && self.own_reads.admit(io.now, tag, question, files())
    }
}
