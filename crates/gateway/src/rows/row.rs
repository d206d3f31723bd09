//! One answer's rules: who gets it, what is kept of it, and for how long. No clock or lock is involved.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quietmeter_protocol::{RESUME_TIME, RefundTicket, STALL_TIME};
use quietmeter_seal::Folded;
use serde::{Deserialize, Serialize};

use super::cellar::{Cellar, State};
use super::deed::{Deed, End, Head};
use super::growth::Growth;
use super::packed::{Lying, Packed, Place};
use super::tail::Tail;
use super::waybills::Word;
use super::wiped::Wiped;
use crate::cause::Cause;
use crate::exchange::Trailers;
use crate::http::Header;
use crate::limits::{
    ASKING_PERIOD, EVENT_BLOCK_BYTES, LAST_RESUMES_TIME, OWED_TAIL_BYTES, PACKED_ROW_BYTES,
    PACKED_TAIL_BYTES, PARKED_BYTES, RESUMED_PIECE_BYTES, RESUMED_WINDOW_BYTES, ROW_BYTES,
    SPARE_ROOM_SHARE, SPARE_ROW_WEIGHT, TAIL_BYTES,
};
use crate::scratch::BLOCK_BYTES;

/// What a row says to a request with its token. `is_due` is false if it is free or was asked lately.
#[derive(Serialize, Deserialize)]
pub enum Part {
    /// There is no such row here.
    Unknown,
    /// The call is here, and this request does not have its answer.
    Running {
        is_due: bool,
    },
    /// The bytes that were asked for will never be sent.
    Gone,
    /// The offset is past all that the answer has had.
    Beyond,
    /// The call has been stopped and settled.
    Stopped(Box<RefundTicket>),
    /// This request has the answer. Its head, its body and its end or its break follow.
    Taken {
        is_due: bool,
        is_paid: bool,
    },
    Head(Head),
    Body(Bytes),
    End(Box<Trailers>),
    /// As a first answer: it is not here, but another process of this name may have it.
    Broken,
    /// What a session answers to a letter.
    Count(u64),
    /// The call waits to hear that all before this has left.
    HandOver,
    /// The same, when only trailers are to follow.
    LastHandOver,
}

/// The connection that an answer goes out on.
#[derive(Clone, Copy, PartialEq)]
enum Link {
    /// That of the request with this turn.
    Held(u32),
    /// There is none. The row is owed until `until`, which a sign of life moves. It goes by `latest`.
    Lost { until: Instant, latest: Instant },
}

/// How far the body has come in leaving the gateways, which its call's settlement waits for.
#[derive(Clone, Copy, PartialEq)]
pub enum Handover {
    /// Nothing waits, or it has left.
    Done,
    Due,
    /// The present link has been asked about it.
    Asked,
}

/// Whether a disk has the answer as it has ended (A12).
#[derive(Clone, Copy, PartialEq)]
pub enum Stored {
    No,
    /// One will, unless it is confirmed first.
    Due,
    Parked,
    /// None has taken it.
    Refused,
}

/// What a [copy](Row::copy) has of its row.
pub enum Extent {
    /// All that is kept, and this end if it has none yet.
    Kept(End),
    /// What its caller has not confirmed. That is enough for a stream that other calls pay for, which no repeat collects.
    Unconfirmed(Sequel),
}

/// Bytes of a body from this offset on, which its call has and its row may have had no room for.
#[derive(Default)]
pub struct Sequel(pub u64, pub Bytes);

impl Sequel {
    fn after(&self, offset: u64) -> &[u8] {
        let known = offset.checked_sub(self.0).expect("the copy would have a hole");
        self.1.get(known as usize..).unwrap_or_default()
    }
}

/// All that outlives a connection.
pub struct Row {
    pub is_paid: bool,
    /// The highest turn so far.
    pub turn: u32,
    link: Link,
    /// The turn of the present or the last link, and what is known of its far end.
    word: (u32, Word),
    /// Its half minute without a link is over.
    is_overdue: bool,
    /// Its call is to cost nothing (A10).
    pub is_waived: bool,
    /// A later request than the call's own has taken it.
    is_resumed: bool,
    asked: Option<Instant>,
    head: Option<Arc<Head>>,
    head_bytes: u32,
    is_events: bool,
    tail: Tail,
    pub cellar: Cellar,
    /// A request has asked in vain for bytes that only lack of room has dropped.
    has_failed_a_resume: bool,
    pub growth: Growth,
    /// Its head, its tail's bytes, its trailers and its ticket, while it is packed.
    packed: Option<Packed>,
    /// A request has looked for it, so it must stay unpacked.
    is_sought: bool,
    /// How much of the body the present or the last link has been given.
    sent: u64,
    /// The most that an earlier link was given, in KiB.
    sent_before: u32,
    /// How much of it its caller has said that it has.
    confirmed: u64,
    /// Another call has been charged for bytes that only the next machine is known to have.
    pub has_charged_bytes: bool,
    /// It was read from a disk, and its stream may have gone on since it was written.
    is_provisional: bool,
    pub handover: Handover,
    /// Only trailers are to follow.
    pub has_its_body: bool,
    pub stored: Stored,
    /// With its time.
    end: Option<(End, Instant)>,
    /// Why nobody will get any more of it, so that its call must stop.
    closed_by: Option<Cause>,
    /// Once the call is settled: its ticket, unless the store was out of reach.
    pub ticket: Option<Option<Box<RefundTicket>>>,
}

impl Row {
    /// For the request with this turn, whose call is about to run.
    pub fn new(turn: u32, is_paid: bool) -> Self {
        let (asked, head, head_bytes, is_events, tail, sent, end, closed_by, ticket) =
            Default::default();
        let link = Link::Held(turn);
        Self {
            is_paid,
            turn,
            link,
            word: (turn, Word::None),
            is_overdue: false,
            is_waived: false,
            is_resumed: false,
            asked,
            head,
            head_bytes,
            is_events,
            tail,
            cellar: Cellar::default(),
            has_failed_a_resume: false,
            growth: Growth::default(),
            packed: None,
            is_sought: false,
            handover: Handover::Done,
            has_its_body: false,
            stored: Stored::No,
            sent,
            sent_before: 0,
            confirmed: 0,
            has_charged_bytes: false,
            is_provisional: false,
            end,
            closed_by,
            ticket,
        }
    }

    /// One that was parked, with all of its `body` that was.
    pub fn unparked(deed: Deed, body: &[u8], now: Instant) -> Self {
        let Deed { turn, word, head, start, end, ticket, .. } = deed;
        // Only a copy from after its call's settlement shows that there is no more.
        let is_provisional =
            matches!(end, End::Broken) && (head.ticket.is_some() || ticket.is_none());
        let link = Link::Lost { until: now + RESUME_TIME, latest: now + STALL_TIME };
        let (tail, end, ticket) = (Tail::starting_at(start), Some((end, now)), Some(ticket));
        let mut row =
            Self { link, word, tail, end, ticket, is_provisional, ..Self::new(turn, true) };
        row.begin(head.into());
        row.tail.push(body, row.is_events);
        (row.stored, row.is_sought, row.sent) = (Stored::Parked, true, start);
        row
    }

    /// Whether it is paid for, or may yet be, and its caller may lack it.
    pub fn is_worth_parking(&self) -> bool {
        self.is_paid && !self.is_closed() && !self.has_arrived()
    }

    /// Whether it has just come to need a disk.
    pub fn becomes_due(&mut self) -> bool {
        let is_due = self.stored == Stored::No && self.end.is_some() && self.is_worth_parking();
        is_due.then(|| self.stored = Stored::Due).is_some()
    }

    pub fn awaits_a_disk(&self) -> bool {
        self.stored == Stored::Due && self.is_worth_parking()
    }

    /// The part of its body that a [copy](Self::copy) has.
    pub fn parked_part(&self, extent: &Extent) -> Range<u64> {
        let Range { start, end } = self.kept();
        let (start, end) = match extent {
            Extent::Kept(_) => (start, end),
            Extent::Unconfirmed(sequel) => {
                (start.max(self.confirmed), end + sequel.after(end).len() as u64)
            }
        };
        start.max(end.saturating_sub(PARKED_BYTES as u64))..end
    }

    /// What is parked of it, but for what only its cellar has.
    pub fn copy(&mut self, extent: Extent) -> Option<(Deed, Wiped)> {
        self.is_worth_parking().then(|| self.unpack_for_now())?;
        let (Range { start, .. }, kept) = (self.parked_part(&extent), self.tail.kept().end);
        let start = start.max(self.tail.kept().start);
        let (end, sequel) = match &extent {
            Extent::Kept(end) => (end.clone(), &[][..]),
            Extent::Unconfirmed(sequel) => (End::Broken, sequel.after(kept.max(start))),
        };
        let deed = Deed { start, ..self.describe(end)? };
        let own = Wiped(if start < kept { self.tail.read(start, usize::MAX) } else { Vec::new() });
        Some((deed, if sequel.is_empty() { own } else { Wiped([&own, sequel].concat()) }))
    }

    /// Whether a request with this turn would take it, if only it had the bytes from `offset` on, which a disk may.
    pub fn lacks(&self, turn: u32, offset: u64) -> bool {
        let kept = self.kept();
        let is_lacking = offset < kept.start || (self.is_provisional && offset >= kept.end);
        is_lacking && turn > self.turn && self.stored == Stored::Parked && !self.is_closed()
    }

    fn describe(&self, end: End) -> Option<Deed> {
        Some(Deed {
            turn: self.turn,
            word: self.word,
            head: self.head()?.clone(),
            start: self.tail.kept().start,
            sent: self.sent,
            end: self.end.clone().map_or(end, |it| it.0),
            ticket: self.ticket.clone().flatten(),
            time_left: Duration::ZERO,
        })
    }

    /// Whether no byte from `offset` on has been dropped.
    pub fn keeps(&self, offset: u64) -> bool {
        offset >= self.kept().start
    }

    /// All that it takes.
    pub fn memory(&self) -> usize {
        let unpacked = ROW_BYTES + self.head_bytes as usize + self.tail.memory();
        self.packed.as_ref().map_or(unpacked, |it| PACKED_ROW_BYTES + it.memory())
    }

    /// The part of that which holds bytes that have yet to be sent.
    pub fn unsent_memory(&self) -> usize {
        self.tail.memory() - self.sent_memory()
    }

    /// What its sent bytes may take even when memory is short (A7).
    pub fn owed(&self) -> usize {
        let Range { start, end } = OWED_TAIL_BYTES;
        match (self.is_paid, self.is_events) {
            (false, _) => 0,
            (true, false) => end,
            // The half minute's first events may lie in a block from before it.
            (true, true) => (self.growth.bytes() + EVENT_BLOCK_BYTES.end + 256).clamp(start, end),
        }
    }

    /// Compresses it, if it is short, settled and delivered, and nobody has looked for it.
    pub fn pack(&mut self) {
        if self.is_delivered()
            && !(self.is_sought || self.is_closed())
            && self.tail.memory() <= PACKED_TAIL_BYTES
            && let Some((end @ End::Whole(_), _)) = &mut self.end
            && let Some(ticket) = self.ticket.take()
            && let End::Whole(trailers) = std::mem::replace(end, End::Broken)
        {
            let head = Arc::unwrap_or_clone(self.head.take().expect("it would have been closed"));
            self.packed = Some(Packed::new(&(head, *trailers, ticket), &mut self.tail));
        }
    }

    /// Comes before any request about it. One that is [stowed](Self::place) stays packed until it is fetched.
    pub fn unpack(&mut self) {
        self.is_sought = true;
        self.place().is_none().then(|| self.unpack_for_now());
    }

    /// Packs it, and says how many bytes it would stow. Only one that has arrived may, since parking
    /// needs the bytes at once.
    pub fn pack_for_stowing(&mut self) -> Option<usize> {
        self.has_arrived().then(|| self.pack())?;
        self.packed.as_ref().map(Packed::memory).filter(|bytes| *bytes > 0)
    }

    /// Those bytes, unless a request has come since.
    pub fn block(&self) -> Option<Vec<u8>> {
        self.packed.as_ref()?.block()
    }

    /// Lets go of them now that `place` has them, on the same condition. A row that was sought is never packed again.
    pub fn stow(&mut self, place: &Place) -> bool {
        assert!(self.packed.is_none() || self.has_arrived(), "only a request undoes an arrival");
        self.packed.as_mut().map(|it| it.bytes = Lying::Stowed(place.clone())).is_some()
    }

    /// Where its bytes are, while it is stowed.
    pub fn place(&self) -> Option<Place> {
        let Lying::Stowed(place) = &self.packed.as_ref()?.bytes else { return None };
        Some(place.clone())
    }

    /// Takes them back, unless another request has fetched them first.
    pub fn unstow(&mut self, bytes: Wiped) {
        self.packed.iter_mut().zip([bytes]).for_each(|(it, bytes)| it.bytes = Lying::Here(bytes));
        self.unpack();
    }

    fn unpack_for_now(&mut self) {
        if let (Some(packed), Some((end, _))) = (self.packed.take(), &mut self.end) {
            let (head, trailers, ticket) = packed.unpack(&mut self.tail);
            (self.head, *end, self.ticket) =
                (Some(head.into()), End::Whole(trailers.into()), Some(ticket));
        }
    }

    /// The part that holds only bytes that have been sent.
    pub fn sent_memory(&self) -> usize {
        self.tail.memory_before(self.sent)
    }

    pub fn spans(&self) -> [quietmeter_mux::Span; 3] {
        self.tail.spans()
    }

    pub fn is_closed(&self) -> bool {
        self.closed_by.is_some()
    }

    pub fn closed_by(&self) -> Option<Cause> {
        self.closed_by
    }

    /// How much of the body has been given to a link, or still can be.
    pub fn reach(&self) -> u64 {
        if self.is_closed() { self.furthest() } else { self.tail.kept().end }
    }

    /// A resume moves `sent` back, but its caller may still have those bytes.
    fn furthest(&self) -> u64 {
        self.sent.max(u64::from(self.sent_before) << 10)
    }

    pub fn has_no_reader(&self) -> bool {
        self.is_closed() || self.goes_at().is_some()
    }

    /// Whether the answer still goes to the request with this turn.
    pub fn is_held_by(&self, turn: u32) -> bool {
        self.link == Link::Held(turn) && !self.is_closed()
    }

    /// When it goes unless somebody takes it, if nobody has it.
    pub fn goes_at(&self) -> Option<Instant> {
        if let Link::Lost { until, .. } = self.link { Some(until) } else { None }
    }

    pub fn head(&self) -> Option<&Head> {
        self.head.as_deref()
    }

    pub fn begin(&mut self, head: Arc<Head>) {
        let is_stream = |(name, value): &Header| {
            name == "content-type" && value.starts_with(b"text/event-stream")
        };
        let bytes = |(name, value): &Header| size_of::<Header>() + name.len() + value.len();
        self.is_events = head.headers.iter().any(is_stream);
        self.head_bytes = head.headers.iter().map(bytes).sum::<usize>() as u32;
        assert!(self.head.replace(head).is_none(), "a call has one answer");
    }

    /// Whether the call may push more, if its tail may take `allowance`. While there is no link, nobody
    /// knows which bytes have arrived, so none is dropped to make room.
    pub fn has_room(&self, allowance: usize) -> bool {
        match self.link {
            Link::Held(_) => self.tail.kept().end - self.sent < RESUMED_WINDOW_BYTES as u64,
            Link::Lost { .. } => self.tail.memory() < allowance,
        }
    }

    pub fn push(&mut self, piece: &[u8], allowance: usize) {
        let is_events = self.is_events;
        self.push_by(|tail| tail.push(piece, is_events), allowance);
    }

    pub fn push_folded(&mut self, events: Folded, allowance: usize) {
        self.push_by(|tail| tail.push_folded(events), allowance);
    }

    fn push_by(&mut self, push: impl FnOnce(&mut Tail), allowance: usize) {
        assert!(self.head.is_some() && self.end.is_none(), "a body lies between a head and an end");
        if !self.is_closed() {
            push(&mut self.tail);
        }
        if matches!(self.link, Link::Held(_)) {
            self.trim(allowance);
        }
    }

    /// Whether the request with this turn has the answer, and has been given all that was pushed.
    pub fn is_caught_up_by(&self, turn: u32) -> bool {
        self.is_held_by(turn) && self.sent == self.tail.kept().end
    }

    /// The request with this turn has passed on all that was pushed. False if it has lost the answer.
    pub fn has_sent_all(&mut self, turn: u32) -> bool {
        self.is_held_by(turn).then(|| self.sent = self.tail.kept().end).is_some()
    }

    /// Drops the oldest bytes that have been sent, until the rest of those take at most `allowance`, or
    /// what it is owed. Those that are for its cellar stay until that has them.
    pub fn trim(&mut self, allowance: usize) {
        if self.tail.memory() > allowance {
            let least = if self.needs_its_cellar() { TAIL_BYTES } else { self.owed() };
            self.cut(allowance.max(least));
        }
    }

    /// A slow stream is owed all that can be on its way, and needs none.
    fn needs_its_cellar(&self) -> bool {
        self.cellar.state != State::Shut && self.is_in_doubt() && self.owed() == OWED_TAIL_BYTES.end
    }

    /// Whether it has a block to lower, if its tail may take `allowance`.
    pub fn is_top_heavy(&self, allowance: impl FnOnce() -> usize) -> bool {
        // The block may begin within one of the tail's, and must not end in what is owed.
        const SLACK: usize = 2 * BLOCK_BYTES;
        self.tail.memory() > OWED_TAIL_BYTES.end + SLACK
            && self.needs_its_cellar()
            && self.sent_memory() > allowance().max(OWED_TAIL_BYTES.end) + SLACK
    }

    /// That block, and its number.
    pub fn begin_lowering(&mut self, allowance: usize) -> Option<(u64, Wiped)> {
        self.is_top_heavy(|| allowance).then_some(())?;
        let number = self.cellar.begin(self.tail.kept().start..self.sent)?;
        Some((number, Wiped(self.tail.read(number * BLOCK_BYTES as u64, BLOCK_BYTES))))
    }

    /// Its cellar has that block.
    pub fn finish_lowering(&mut self) {
        self.cellar.finish();
        self.tail.trim(0, self.sent.min(self.cellar.bytes().end));
    }

    /// What its reader is to get next, if only its cellar has that.
    pub fn next_from_its_cellar(&self) -> Option<Range<u64>> {
        let end = self.tail.kept().start.min(self.sent + RESUMED_PIECE_BYTES as u64);
        (self.sent < end).then_some(self.sent..end)
    }

    /// Its reader has been given those bytes.
    pub fn has_read(&mut self, bytes: Range<u64>) {
        assert!(self.sent == bytes.start, "the answer would have a hole");
        self.sent = bytes.end;
    }

    /// Whether its cellar can go, since it has arrived or is parked.
    pub fn has_outgrown_its_cellar(&self) -> bool {
        let is_used = self.cellar.state == State::Busy || self.next_from_its_cellar().is_some();
        !is_used && (self.is_closed() || !self.is_in_doubt())
    }

    /// The offsets of the bytes that it can give.
    fn kept(&self) -> Range<u64> {
        self.cellar.first_byte(self.tail.kept().start)..self.tail.kept().end
    }

    /// The same, whatever it is owed.
    pub fn cut(&mut self, allowance: usize) {
        let start = self.tail.kept().start;
        self.tail.trim(allowance, self.sent);
        assert!(
            self.tail.kept().start <= self.sent.max(start),
            "an unsent byte has no other copy (A2)"
        );
    }

    /// Whether it has ended, and a link that has since gone was given all of its body.
    pub fn is_delivered(&self) -> bool {
        self.end.is_some() && self.goes_at().is_some() && self.sent == self.tail.kept().end
    }

    /// Whether a gateway that drains must stay for it. Each sign of life begins the wait anew, if there `is_a_way_in`.
    pub fn holds_up_a_drain(&self, now: Instant, is_a_way_in: bool) -> bool {
        let wait = if self.is_delivered() { LAST_RESUMES_TIME } else { RESUME_TIME };
        let is_quiet = self.goes_at().is_some_and(|at| at + wait <= now + RESUME_TIME);
        let is_needed = match self.stored {
            _ if self.goes_at().is_none() || self.awaits_a_disk() => true,
            Stored::Parked => false,
            Stored::Refused if !is_a_way_in => !is_quiet && self.is_in_doubt(),
            _ => is_a_way_in && (!is_quiet || self.is_cut_off()),
        };
        self.is_paid && !self.is_closed() && is_needed
    }

    /// Takes in what is heard of the link with this turn. Words can be repeated, and overtake each other.
    pub fn hear(&mut self, turn: u32, word: Word) {
        if self.word.0 == turn && self.word.1 < word {
            self.word.1 = word;
        }
    }

    /// Silence never shows that (A9).
    fn has_arrived(&self) -> bool {
        self.word.1 == Word::Arrived && self.end.is_some()
    }

    /// Whether its caller may lack some of the answer, and this may be the only copy.
    pub fn is_in_doubt(&self) -> bool {
        !self.has_arrived() && self.stored != Stored::Parked
    }

    /// Whether that is so, and its caller has shown no sign of having left.
    fn is_cut_off(&self) -> bool {
        self.is_in_doubt() && self.word.1 != Word::Left
    }

    /// Whether its caller has closed its link, and not come back in half a minute (A6).
    pub fn is_deserted(&self) -> bool {
        self.is_overdue && self.word.1 == Word::Left
    }

    /// Whether its call's last bytes, of which there are so many, should now be taken in so that it can be parked whole.
    pub fn should_take_its_rest(&self, bytes: usize) -> bool {
        let unconfirmed = self.tail.kept().end - self.kept().start.max(self.confirmed);
        self.is_overdue && !self.is_closed() && unconfirmed + bytes as u64 <= PARKED_BYTES as u64
    }

    pub fn set_overdue(&mut self) {
        self.is_overdue = true;
    }

    /// Gives its call up for nothing, unless that is settled.
    pub fn waive(&mut self) {
        if self.is_paid && self.end.is_none() && self.ticket.is_none() && !self.is_closed() {
            self.is_waived = true;
            self.close(Cause::Gateway);
        }
    }

    /// Until when it stays though its time is up. Its caller may be cut off, and
    /// then cannot ask (A2, A6). The only copy stays whatever it takes, and new calls are refused instead (A7).
    pub fn overtime(&self, now: Instant, usage: [usize; 2]) -> Option<Instant> {
        let Link::Lost { latest, .. } = self.link else { return None };
        let is_worth_it = self.is_in_doubt() || (self.fits_spare(usage) && self.place().is_none());
        (self.is_paid && !self.is_closed() && is_worth_it && now < latest)
            .then(|| latest.min(now + RESUME_TIME))
    }

    /// Whether memory has room to spare for it, if rows have `used` so much of their `room`.
    pub fn fits_spare(&self, [used, room]: [usize; 2]) -> bool {
        used + SPARE_ROW_WEIGHT * self.memory() < room / SPARE_ROOM_SHARE
    }

    /// Whether much waits in it for a caller who has resumed. Nothing waits for a first link: the
    /// piece that counts as unsent is the one that its call is writing, or wrote last.
    pub fn is_far_ahead(&self) -> bool {
        self.is_resumed && self.tail.kept().end - self.sent >= RESUMED_PIECE_BYTES as u64
    }

    /// Ends the answer, unless it has ended. Without trailers it is broken off.
    pub fn end(&mut self, trailers: Option<Trailers>, now: Instant) {
        let end = || trailers.map_or(End::Broken, |it| End::Whole(it.into()));
        self.end.get_or_insert_with(|| (end(), now));
        self.tail.forget_its_form();
        self.renew(now);
        if self.head.is_none() {
            self.close(Cause::Gateway);
        }
    }

    /// The first cause counts. A caller that was refused its bytes had no choice but to leave.
    pub fn close(&mut self, cause: Cause) {
        let cause = if self.has_failed_a_resume { Cause::Gateway } else { cause };
        self.closed_by.get_or_insert(cause);
        self.tail.trim(0, u64::MAX);
    }

    /// Stops its call for a request with this turn. False if a later one has overtaken that, and so wants the answer (A3).
    ///
    /// A paid answer that has ended is charged whatever comes now. So it stays, for a repeat to collect.
    pub fn stop(&mut self, turn: u32) -> bool {
        let is_heard = turn >= self.turn;
        (is_heard && !(self.is_paid && self.end.is_some())).then(|| self.close(Cause::Caller));
        is_heard || self.is_closed()
    }

    /// The request with this turn has lost its connection or ended. The row waits for `patience`.
    pub fn leave(&mut self, turn: u32, now: Instant, patience: Duration) {
        if self.link == Link::Held(turn) {
            // Otherwise a caller who kept coming back could keep a row for ever.
            let is_stale = self.end.as_ref().is_some_and(|(_, at)| now > *at + 3 * STALL_TIME);
            let [until, latest] =
                [patience, STALL_TIME].map(|it| if is_stale { now } else { now + it });
            self.link = Link::Lost { until, latest };
        }
    }

    /// Answers a request for the body from `offset` on. One that `waits` takes it even before its head.
    ///
    /// A relay can send any request again, so only a turn that is higher than all before takes anything.
    /// Turn 0 never does, and only shows that the caller is still there.
    pub fn ask(&mut self, turn: u32, offset: u64, waits: bool, now: Instant) -> Part {
        assert!(self.packed.is_none(), "a packed row would pass for a broken one");
        let is_due =
            self.is_paid && self.asked.replace(now).is_none_or(|last| now >= last + ASKING_PERIOD);
        let (kept, is_newest) = (self.kept(), turn > self.turn);
        // Only the stream's own gateway can say that it runs, or has no more.
        if self.is_provisional && !(is_newest && offset < kept.end) {
            return Part::Unknown;
        }
        (self.turn, self.confirmed) =
            (self.turn.max(turn), self.confirmed.max(offset.min(kept.end)));
        let is_broken_there = matches!(self.end, Some((End::Broken, _))) && offset == kept.end;
        if is_newest && is_broken_there {
            self.word.1 = Word::Arrived;
        }
        // Only where a cellar was due. Anyone can ask for the old events of a slow feed, which would then be free.
        self.has_failed_a_resume |= is_newest
            && (self.furthest().saturating_sub(TAIL_BYTES as u64 / 8 * 7)..kept.start)
                .contains(&offset)
            && self.cellar.state == State::Shut
            && self.owed() == OWED_TAIL_BYTES.end;
        // A copy that was parked before its settlement lacks the lines that came with its ticket.
        let is_past_a_copy = offset > kept.end && matches!(self.ticket, Some(None));
        if self.is_closed()
            || (is_newest && (offset < kept.start || is_broken_there || is_past_a_copy))
        {
            return Part::Gone;
        } else if is_newest && offset > kept.end {
            return Part::Beyond;
        } else if is_newest && (waits || self.head.is_some()) {
            assert!((kept.start..=kept.end).contains(&offset), "the answer would have a hole");
            self.sent_before = (self.furthest() >> 10).try_into().unwrap_or(u32::MAX);
            (self.link, self.sent, self.is_resumed) = (Link::Held(turn), offset, true);
            (self.word, self.is_overdue) = ((turn, Word::None), false);
            self.has_failed_a_resume = false;
            if self.handover == Handover::Asked {
                self.handover = Handover::Due;
            }
            return Part::Taken { is_due, is_paid: self.is_paid };
        } else if is_newest || turn == 0 {
            self.is_overdue = false;
            self.renew(now);
        }
        Part::Running { is_due }
    }

    /// What comes next after the head, for the request that has the answer, if it has come. It must not lie
    /// [in its cellar](Self::next_from_its_cellar).
    pub fn read(&mut self) -> Option<Part> {
        if self.sent < self.tail.kept().end {
            let piece = self.tail.read(self.sent, RESUMED_PIECE_BYTES);
            self.sent += piece.len() as u64;
            return Some(Part::Body(piece.into()));
        } else if self.handover == Handover::Due {
            self.handover = Handover::Asked;
            return Some(if self.has_its_body { Part::LastHandOver } else { Part::HandOver });
        }
        self.end.as_ref().map(|(end, _)| match end {
            End::Whole(trailers) => Part::End(trailers.clone()),
            End::Broken => Part::Broken,
        })
    }

    fn renew(&mut self, now: Instant) {
        if let Link::Lost { until, latest } = &mut self.link {
            *until = (now + RESUME_TIME).clamp(*until, *latest);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::exchange::Ending;

    const SECOND: Duration = Duration::from_secs(1);

    fn begun() -> Row {
        let mut row = Row::new(1, true);
        row.begin(
            Head { status: 200, headers: vec![], ticket: None, ending: Ending::Plain }.into(),
        );
        row
    }

    /// What the model does wrong on purpose, as a mistake in the rules would.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Mistake {
        ReplayTakes,
        LostRowMakesRoom,
        PressureDropsUnsent,
        ResumeKeepsPlace,
    }

    /// A call writes, a line with room for `line` bytes breaks now and then, a caller resumes, and its
    /// relay replays. Returns whether the answer arrived, and panics if a wrong byte did.
    fn run(seed: u64, is_pressed: bool, mistake: Option<Mistake>) -> bool {
        let (mut random, now) = (StdRng::seed_from_u64(seed), Instant::now());
        let (allowance, line) = (300_000, 100_000);
        let answer: Vec<u8> = (0..1_000_000u32).map(|at| (at ^ at >> 8 ^ at >> 16) as u8).collect();
        let (mut row, mut written, mut turn) = (begun(), 0, 1);
        let (mut got, mut on_the_line) = (Vec::new(), Some(Vec::new()));
        for _ in 0..100_000 {
            match (random.random_range(0..20), &mut on_the_line) {
                (0..8, _) if row.end.is_none() => {
                    let is_full = row.goes_at().is_some() && !row.has_room(allowance);
                    if is_full && mistake == Some(Mistake::LostRowMakesRoom) {
                        row.cut(0);
                    }
                    if row.has_room(allowance) {
                        let end = answer.len().min(written + random.random_range(0..40_000));
                        row.push(&answer[std::mem::replace(&mut written, end)..end], allowance);
                        (end == answer.len()).then(|| row.end(Some(Trailers::default()), now));
                    }
                }
                (8..12, Some(bytes)) if bytes.len() + RESUMED_PIECE_BYTES <= line => {
                    assert!(row.is_held_by(turn), "a replay took the answer");
                    match row.read() {
                        Some(Part::Body(piece)) => bytes.extend_from_slice(&piece),
                        Some(_) if bytes.is_empty() => {
                            assert!(got == answer, "the answer is wrong");
                            return true;
                        }
                        _ => {}
                    }
                }
                (12..16, Some(bytes)) => got.extend(bytes.drain(..bytes.len().min(30_000))),
                (16, Some(_)) => on_the_line = None,
                // The gateway may notice before the caller is back, or not.
                (12..16, None) => row.leave(turn, now, RESUME_TIME),
                (16, None) => {
                    let before = row.sent;
                    turn += 1;
                    if !matches!(row.ask(turn, got.len() as u64, false, now), Part::Taken { .. }) {
                        return false;
                    }
                    (mistake == Some(Mistake::ResumeKeepsPlace)).then(|| row.sent = before);
                    on_the_line = Some(Vec::new());
                }
                (17, _) => {
                    (mistake == Some(Mistake::ReplayTakes)).then(|| row.turn = 0);
                    let old = random.random_range(0..=turn);
                    row.ask(old, row.sent, true, now);
                    row.leave(old.saturating_sub(1), now, RESUME_TIME);
                }
                (18, _) if mistake == Some(Mistake::PressureDropsUnsent) => {
                    row.tail.trim(0, u64::MAX)
                }
                (18, _) if is_pressed => row.cut(0),
                _ => {}
            }
        }
        panic!("the answer is stuck")
    }

    #[test]
    fn an_answer_arrives_whole_through_breaks_and_replays_and_is_never_wrong_under_pressure() {
        assert!((0..100).all(|seed| run(seed, false, None)));
        assert!((0..100).filter(|seed| !run(*seed, true, None)).count() > 0);
    }

    #[test]
    fn the_model_catches_planted_mistakes() {
        use Mistake::*;
        for mistake in [ReplayTakes, LostRowMakesRoom, PressureDropsUnsent, ResumeKeepsPlace] {
            let holds = || (0..100).all(|seed| run(seed, false, Some(mistake)));
            assert!(!std::panic::catch_unwind(holds).unwrap_or(false), "{mistake:?}");
        }
    }

    #[test]
    fn signs_of_life_keep_a_row_for_ten_minutes_at_most_and_replayed_turns_not_at_all() {
        let (mut row, start) = (begun(), Instant::now());
        assert_eq!(row.goes_at(), None);
        row.leave(1, start, RESUME_TIME);
        assert!(matches!(row.ask(1, 0, true, start + 9 * SECOND), Part::Running { is_due: true }));
        assert_eq!(row.goes_at(), Some(start + RESUME_TIME));
        assert!(matches!(
            row.ask(0, 99, true, start + 10 * SECOND),
            Part::Running { is_due: false }
        ));
        assert_eq!(row.goes_at(), Some(start + 10 * SECOND + RESUME_TIME));
        (1..99).for_each(|step| _ = row.ask(0, 0, false, start + 15 * step * SECOND));
        assert_eq!(row.goes_at(), Some(start + STALL_TIME));
    }

    #[test]
    fn a_drain_waits_less_for_an_answer_that_has_left_unless_its_caller_is_heard_from() {
        let start = Instant::now();
        let mut rows = [(); 4].map(|()| begun());
        for row in &mut rows {
            row.push(b"answer", 999);
            row.end(Some(Trailers::default()), start);
        }
        let [left, heard, unsent, linked] = &mut rows;
        unsent.hear(1, Word::Left);
        [&mut *left, heard].into_iter().for_each(|row| row.hear(1, Word::Arrived));
        assert!(left.has_sent_all(1) && heard.has_sent_all(1) && linked.has_sent_all(1));
        [left, heard, unsent].into_iter().for_each(|row| row.leave(1, start, RESUME_TIME));
        rows[1].ask(0, 0, false, start + 5 * SECOND);
        let at =
            |time| rows.each_ref().map(|row| row.holds_up_a_drain(start + SECOND * time, true));
        assert_eq!(at(19), [true; 4]);
        assert_eq!(at(20), [false, true, true, true]);
        assert_eq!(at(25), [false, false, true, true]);
    }

    #[test]
    fn a_drain_waits_for_a_caller_that_is_silent_and_only_its_last_links_word_ends_that() {
        let (start, late) = (Instant::now(), Instant::now() + 5 * RESUME_TIME);
        for word in [Word::Left, Word::Arrived] {
            let mut row = begun();
            row.end(Some(Trailers::default()), start);
            row.ask(2, 0, false, start);
            row.hear(2, Word::Promised);
            row.leave(2, start, RESUME_TIME);
            row.hear(1, word);
            assert!(row.holds_up_a_drain(late, true));
            [word, Word::Promised].into_iter().for_each(|word| row.hear(2, word));
            assert!(!row.holds_up_a_drain(late, true));
        }
    }

    #[test]
    fn a_drain_waits_for_a_disk_even_if_no_caller_can_come_and_for_no_caller_once_a_disk_has_it() {
        let (mut row, now) = (begun(), Instant::now());
        row.end(Some(Trailers::default()), now);
        row.leave(1, now, RESUME_TIME);
        assert!(row.becomes_due() && row.holds_up_a_drain(now + 5 * RESUME_TIME, false));
        row.stored = Stored::Parked;
        assert!(!row.holds_up_a_drain(now, true));
    }

    #[test]
    fn a_copy_has_each_unconfirmed_byte_once_and_a_provisional_one_gives_way_to_a_later() {
        let (mut row, now) = (begun(), Instant::now());
        row.push(b"0123456", 999);
        row.ask(0, 2, false, now);
        row.ask(0, 1, false, now);
        let (deed, body) = row.copy(Extent::Unconfirmed(Sequel(5, "56789".into()))).unwrap();
        assert_eq!((deed.start, &*body), (2, &b"23456789"[..]));
        assert_eq!(row.copy(Extent::Kept(End::Broken)).unwrap().0.start, 0);

        let copy = Row::unparked(deed, &body, now);
        assert_eq!([1, 2, 9, 10, 11].map(|at| copy.lacks(2, at)), [true, false, false, true, true]);
    }

    #[test]
    fn a_stop_that_a_later_request_has_overtaken_stops_nothing() {
        let mut row = begun();
        row.ask(7, 0, false, Instant::now());
        assert!(!row.stop(6) && row.is_held_by(7));
        assert!(row.stop(8) && row.stop(6) && row.closed_by() == Some(Cause::Caller));
    }

    #[test]
    fn a_stop_that_comes_after_the_end_leaves_the_paid_answer_for_a_repeat() {
        let (mut row, now) = (begun(), Instant::now());
        row.push(b"answer", 999);
        row.end(Some(Trailers::default()), now);
        assert!(row.stop(2) && row.is_worth_parking());
        assert!(matches!(row.ask(3, 0, false, now), Part::Taken { .. }));
    }

    #[test]
    fn a_caller_that_resumes_far_back_and_then_stops_owes_what_it_owed_before() {
        let (mut row, now, length) = (begun(), Instant::now(), TAIL_BYTES + (2 << 20));
        row.push(&vec![0; length], TAIL_BYTES);
        row.has_sent_all(1);
        row.trim(TAIL_BYTES);
        let oldest = row.kept().start;
        assert!(matches!(row.ask(2, oldest, false, now), Part::Taken { .. }));
        assert!(matches!(row.ask(3, oldest - 1, false, now), Part::Gone) && row.stop(4));
        assert_eq!((row.closed_by(), row.reach()), (Some(Cause::Caller), length as u64));
    }

    #[test]
    fn a_request_that_found_no_head_takes_nothing_when_it_is_replayed_later() {
        let (mut row, now) = (Row::new(1, true), Instant::now());
        assert!(matches!(row.ask(2, 0, false, now), Part::Running { .. }));
        row.begin(begun().head.unwrap());
        assert!(matches!(row.ask(2, 0, false, now), Part::Running { .. }) && row.is_held_by(1));
    }
}
