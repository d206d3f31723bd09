//! What a node refuses when it has too much to do, or too little room.

use std::time::Duration;

use quietmeter_rate::Rate;

use super::Node;
use super::io::Io;
use super::replica::Replica;
use crate::limits::{
    MAX_HELD_REPLIES, MAX_OPEN_PAGE_BYTES, MAX_OPEN_RECORDS, PAGE_BYTES_FILED_PER_SECOND,
    PAGE_BYTES_READ_PER_SECOND, SAVED_UP_PAGE_FILING, SAVED_UP_PAGE_READING,
};
use crate::wide::{OwnReads, room_for};
use crate::{Key, Kind, Question, ReplicaAnswer, Storage, Tag, Tick};

pub(super) struct Admission {
    pub overloaded: bool,
    /// As last counted.
    pub open_records: usize,
    own_reads: OwnReads,
    has_room_for_pages: bool,
    /// As last counted, and all that has been admitted since.
    open_page_bytes: u64,
    /// Both in bytes.
    filed: Rate<Duration>,
    read: Rate<Duration>,
}

impl<S: Storage> Node<S> {
    /// S24: without it, new pages are refused and everything else goes on.
    pub fn set_room_for_pages(&mut self, has_room: bool) {
        self.admission.has_room_for_pages = has_room;
    }
}

impl Admission {
    pub fn new() -> Self {
        Self {
            overloaded: false,
            open_records: 0,
            own_reads: OwnReads::new(),
            has_room_for_pages: true,
            open_page_bytes: 0,
            filed: Rate::per_second(PAGE_BYTES_FILED_PER_SECOND),
            read: Rate::per_second(PAGE_BYTES_READ_PER_SECOND),
        }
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
        let now = Duration::from_millis(io.now);
        let is_full = match question {
            Question::Prepare { .. } | Question::Accept { .. } => io.held() >= 2 * MAX_HELD_REPLIES,
            Question::Claim(terms) if terms.kind == Kind::Page => {
                let has_room = self.takes_pages(io, 1);
                let bytes = if has_room { terms.state.bytes() as u64 } else { 0 };
                self.filed.spend(now, bytes);
                self.open_page_bytes += bytes;
                !has_room
            }
            Question::Claim(_) => !self.takes_claims(io),
            // Half is kept for the pages that have been told of room, and are being paid for.
            Question::RoomForPage => !self.takes_pages(io, 2),
            Question::ReadPage(_) => {
                self.read.backlog(now) > Duration::from_millis(room_for(tag, SAVED_UP_PAGE_READING))
            }
            Question::LookUp(_) => false,
        };
        let files = || replica.wide_reads(&io.storage, key, question);
        !is_full && self.own_reads.admit(io.now, tag, question, files())
    }

    fn takes_claims<S: Storage>(&self, io: &Io<S>) -> bool {
        !self.overloaded && io.held() < MAX_HELD_REPLIES && self.open_records < MAX_OPEN_RECORDS
    }

    /// Whether pages are within one `part` of their limits.
    fn takes_pages<S: Storage>(&self, io: &Io<S>, part: u64) -> bool {
        let burst = Duration::from_millis(SAVED_UP_PAGE_FILING / part);
        self.takes_claims(io)
            && self.has_room_for_pages
            && self.open_page_bytes < MAX_OPEN_PAGE_BYTES / part
            && self.filed.backlog(Duration::from_millis(io.now)) <= burst
    }

    /// A read's size is known only once it has been made.
    pub fn note_answer(&mut self, now: Tick, question: &Question, answer: &ReplicaAnswer) {
        let bytes = match (question, answer) {
            (Question::ReadPage(_), ReplicaAnswer::Decided(page)) => page.long_bytes(),
            (Question::ReadPage(_), ReplicaAnswer::Open { record, .. }) => record.annex_bytes(),
            _ => return,
        };
        self.read.spend(Duration::from_millis(now), bytes as u64);
    }

    /// That walks every undecided record, so it waits until the count is near enough to matter.
    pub fn recount_pages<'a>(&mut self, replicas: impl Iterator<Item = &'a Replica>) {
        if self.open_page_bytes >= MAX_OPEN_PAGE_BYTES / 4 {
            let terms = replicas.flat_map(|it| it.open.values()).map(|open| &open.record.terms);
            let pages = terms.filter(|terms| terms.kind == Kind::Page);
            self.open_page_bytes = pages.map(|page| page.state.bytes() as u64).sum();
        }
    }
}
