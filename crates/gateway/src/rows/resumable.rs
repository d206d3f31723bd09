//! A call's side of its row: a caller that outlives its connection.
//!
//! While the call's first connection is there, each piece goes straight to it, and the row only keeps a
//! copy. Afterwards the call writes to the row alone, and whoever resumes reads it there.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use quietmeter_mux::Span;
use quietmeter_protocol::{RESUME_TIME, RefundTicket, Resume, STALL_TIME};
use quietmeter_seal::Folded;
use tokio::sync::Semaphore;

use super::Rows;
use super::deed::Head;
use super::row::{Handover, Row};
use super::table::{Entry, now};
use super::waybills::{Leg, Word};
use crate::cause::Cause;
use crate::exchange::{Caller, Ending, Outlet, ReplyHead, Trailers};
use crate::http::Fault;
use crate::limits::{HANDOVER_TIME, SEALED_PIECE_BYTES, TIDYING_PERIOD};
use crate::load::holder::Holder;

/// Has hung up only once it has sent a stop, or its row has gone for want of a connection. Without a
/// token it is just the caller that it wraps.
pub struct Resumable<'a, C: Caller> {
    caller: &'a mut C,
    holder: &'a Holder,
    rows: &'a Rows,
    first: Option<FirstLink>,
    /// `caller` has not been broken off.
    is_linked: bool,
}

/// A row, and the turn of the request that began its call.
#[derive(Clone)]
pub struct FirstLink {
    pub(super) entry: Arc<Entry>,
    turn: u32,
}

/// Tells a row of its call's refund ticket, for a stop. Dropping it unused says that there is none.
pub struct Receipt(Arc<Entry>);

impl Receipt {
    /// Whether its gateway has given the call up for nothing (A10).
    pub fn is_waived(&self) -> bool {
        self.0.look(|row| row.is_waived)
    }

    pub fn give(self, ticket: RefundTicket) {
        self.0.write(|row| row.ticket = Some(Some(ticket.into())));
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.0.write(|row| _ = row.ticket.get_or_insert(None));
    }
}

impl FirstLink {
    /// Keeps a piece that is about to leave on this link. False, with nothing kept, if it has lost the answer.
    pub fn keep(&self, piece: &[u8]) -> bool {
        self.keep_by(|row, allowance| row.push(piece, allowance))
    }

    /// The same for events that are folded.
    pub fn keep_folded(&self, events: Folded) -> bool {
        self.keep_by(|row, allowance| row.push_folded(events, allowance))
    }

    fn keep_by(&self, push: impl FnOnce(&mut Row, usize)) -> bool {
        let keep = |row: &mut Row| push(row, self.entry.allowance(row));
        self.entry.write(|row| row.has_sent_all(self.turn).then(|| keep(row)).is_some())
    }

    /// Whether the answer has left this link, which is for good.
    pub fn has_lost(&self) -> bool {
        self.entry.look(|row| !row.is_held_by(self.turn))
    }

    /// Keeps a piece once this link has gone. False, with nothing kept, if the row is full or closed.
    pub fn try_keep_for_another(&self, piece: &[u8]) -> bool {
        self.entry.pass_on(piece)
    }

    /// The memory that keeping a piece touches.
    pub fn spans(&self) -> [Span; 4] {
        let [block, pattern, end] = self.entry.look(Row::spans);
        [Span::of(&*self.entry), block, pattern, end]
    }

    /// Resolves once the answer has no link at all.
    pub fn is_unread(&self) -> impl Future<Output = ()> {
        self.entry.until(|row| row.has_no_reader().then_some(()))
    }

    pub fn close(&self, cause: Cause) {
        self.entry.change(|row| row.close(cause));
    }

    pub fn closed_by(&self) -> Option<Cause> {
        self.entry.look(Row::closed_by)
    }

    /// See [`Row::reach`].
    pub fn reach(&self) -> u64 {
        self.entry.look(Row::reach)
    }

    /// See [`Row::is_deserted`].
    pub fn is_deserted(&self) -> bool {
        self.entry.look(Row::is_deserted)
    }

    pub fn until_deserted(&self) -> impl Future<Output = ()> {
        self.entry.until(|row| row.is_deserted().then_some(()))
    }

    /// For a call that waits with the last `bytes` of its answer. If its caller stays away for half a minute, the row
    /// takes them all, as soon as `room` allows. It is then parked, and so outlasts its ten minutes (A12).
    pub async fn take_the_rest(&self, bytes: usize, room: &Arc<Semaphore>) {
        if !self.entry.is_overdrawn() {
            self.entry.until(|row| row.should_take_its_rest(bytes).then_some(())).await;
            let room = room.clone().acquire_many_owned(bytes as u32).await;
            self.entry.overdraw(room.expect("it is never closed"));
        }
    }

    fn is_lost(&self) -> impl Future<Output = ()> {
        self.entry.until(|row| (!row.is_held_by(self.turn)).then_some(()))
    }

    /// Runs a write on this link. After an error the link must go.
    async fn attend(
        &self,
        write: impl Future<Output = Result<(), Fault>> + Unpin,
    ) -> Result<(), Fault> {
        tokio::select! {
            biased;
            written = write => written,
            () = self.is_lost() => Err(Fault::Closed),
        }
    }

    /// Keeps a piece once this link has gone. It waits while the row is full.
    async fn keep_for_another(&self, piece: &[u8], holder: &Holder) -> Result<(), Fault> {
        let (entry, _stall) = (&self.entry, holder.stall());
        while !self.try_keep_for_another(piece) {
            entry.until_there_is_room().await.then_some(()).ok_or(Fault::Closed)?;
        }
        Ok(())
    }
}

impl<'a, C: Caller> Resumable<'a, C> {
    /// For a call that is about to run.
    pub fn new(
        rows: &'a Rows,
        resume: Option<Resume>,
        is_paid: bool,
        holder: &'a Holder,
        caller: &'a mut C,
    ) -> Self {
        let first = resume.and_then(|Resume { token, turn, .. }| {
            Some(FirstLink { entry: rows.table.open(token, turn, is_paid)?, turn })
        });
        if is_paid && let Some(FirstLink { entry, turn }) = &first {
            holder.spare(true);
            caller.bear_stalls(STALL_TIME);
            caller.track(Leg { owner: rows.peers.own.name, name: entry.name(), turn: *turn });
        }
        Self { caller, holder, rows, first, is_linked: true }
    }

    /// Whoever borrows its outlet must [keep](FirstLink::keep) each piece.
    pub fn first_link(&self) -> Option<FirstLink> {
        self.first.clone()
    }

    pub fn receipt(&self) -> Option<Receipt> {
        self.first.as_ref().map(|first| Receipt(first.entry.clone()))
    }

    fn unlink(&mut self) {
        if let Some(FirstLink { entry, turn }) = &self.first
            && std::mem::take(&mut self.is_linked)
        {
            if self.caller.has_closed() {
                entry.write(|row| row.hear(*turn, Word::Left));
            }
            self.caller.break_off();
            self.rows.table.leave(entry, *turn, RESUME_TIME);
        }
    }

    fn named(&self, ReplyHead { status, headers, ticket }: ReplyHead, ending: Ending) -> Arc<Head> {
        let headers = headers.iter().chain([&self.rows.name_header]).cloned().collect();
        Head { status, headers, ticket: ticket.map(Box::new), ending }.into()
    }

    /// Ends the answer with a short piece. With a `head`, that is all of its body.
    async fn finish(&mut self, head: Option<Arc<Head>>, piece: &[u8], trailers: Trailers) {
        let first @ FirstLink { entry, turn } = self.first.as_ref().expect("it has a row");
        let is_held = entry.write(|row| {
            head.iter().for_each(|head| row.begin(head.clone()));
            let is_held = row.has_sent_all(*turn);
            row.push(piece, entry.allowance(row));
            row.end(Some(trailers.clone()), now());
            is_held
        });
        self.rows.table.watch(entry);
        if !is_held {
            return self.unlink();
        }
        let written = {
            let write = std::pin::pin!(async {
                match &head {
                    Some(head) => self.caller.reply(head.as_reply(), piece).await,
                    None => self.caller.end(piece, trailers).await,
                }
            });
            first.attend(write.map(Ok)).await
        };
        written.unwrap_or_else(|_| self.unlink());
    }
}

impl<C: Caller> Caller for Resumable<'_, C> {
    fn holder(&self) -> &Holder {
        self.holder
    }

    fn takes_trailers(&self) -> bool {
        self.caller.takes_trailers()
    }

    async fn hung_up(&mut self) {
        let Some(first) = &self.first else { return self.caller.hung_up().await };
        if self.is_linked {
            tokio::select! {
                biased;
                () = first.is_lost() => {}
                () = self.caller.hung_up() => {}
            }
            self.unlink();
        }
        let first = self.first.as_ref().expect("it has a row");
        first.entry.until(|row| row.is_closed().then_some(())).await
    }

    fn has_left(&mut self) -> bool {
        let has_left = !self.is_linked || self.caller.has_left();
        if has_left {
            self.unlink();
        }
        self.first.as_ref().map_or(has_left, |first| first.entry.close_if_lost())
    }

    fn send_waybill(&mut self) -> impl Future<Output = ()> + Send {
        self.caller.send_waybill()
    }

    fn hear_out(&mut self, is_behind: bool) -> impl Future<Output = ()> + Send {
        self.caller.hear_out(is_behind)
    }

    fn bear_stalls(&mut self, patience: Duration) {
        self.caller.bear_stalls(patience);
    }

    fn break_off(&mut self) {
        self.first.iter().for_each(|first| first.entry.change(|row| row.close(Cause::Gateway)));
        self.caller.break_off();
    }

    fn lend(&mut self) -> Option<Outlet> {
        self.is_linked.then(|| self.caller.lend())?
    }

    fn take_back(&mut self, outlet: Outlet) {
        self.caller.take_back(outlet);
    }

    async fn reply(&mut self, head: ReplyHead<'_>, body: &[u8]) {
        let ending = Ending::After(body.len() as u64);
        if self.first.is_none() {
            self.caller.reply(head, body).await
        } else if body.len() <= SEALED_PIECE_BYTES {
            let head = self.named(head, ending);
            self.finish(Some(head), body, Trailers::default()).await
        } else {
            self.begin(head, ending);
            Box::pin(self.end(body, Trailers::default())).await
        }
    }

    fn begin(&mut self, head: ReplyHead<'_>, ending: Ending) {
        let Some(first) = &self.first else { return self.caller.begin(head, ending) };
        let head = self.named(head, ending);
        if first.entry.write(|row| (row.begin(head.clone()), row.is_held_by(first.turn)).1) {
            self.caller.begin(head.as_reply(), ending);
        }
    }

    async fn send(&mut self, mut piece: &[u8]) -> Result<(), Fault> {
        // Once at least, since an empty piece sends the head.
        loop {
            let Some(first) = &self.first else {
                return tokio::select! {
                    biased;
                    sent = self.caller.send(piece) => sent,
                    // With no token, one that holds up much by not reading has hung up (A1).
                    () = self.holder.must_stop() => Err((self.holder.has_let_go(), Fault::Closed).1),
                };
            };
            first.entry.keep_pace().await;
            let next;
            (next, piece) = piece.split_at(piece.len().min(SEALED_PIECE_BYTES));
            if first.keep(next) {
                let sent = first.attend(std::pin::pin!(self.caller.send(next))).await;
                sent.unwrap_or_else(|_| self.unlink());
            } else {
                let first = first.clone();
                self.unlink();
                Box::pin(first.keep_for_another(next, self.holder)).await?;
            }
            if piece.is_empty() {
                return Ok(());
            }
            self.holder.turn_to_move(next.len()).await;
        }
    }

    async fn end_body(&mut self) {
        let Some(first) = &self.first else { return self.caller.end_body().await };
        if first.entry.write(|row| (row.has_its_body = true, row.is_held_by(first.turn)).1) {
            let ended = first.attend(std::pin::pin!(self.caller.end_body().map(Ok))).await;
            ended.unwrap_or_else(|_| self.unlink());
        }
    }

    async fn hand_over(&mut self) -> Result<(), Fault> {
        let handing = async {
            let Some(first) = self.first.clone() else { return self.caller.hand_over().await };
            first.entry.write(|row| row.handover = Handover::Due);
            if !first.has_lost() {
                let handed = first.attend(std::pin::pin!(self.caller.hand_over())).await;
                match handed {
                    Ok(()) => first.entry.write(|row| row.handover = Handover::Done),
                    Err(_) => self.unlink(),
                }
            }
            let outcome = |row: &Row| match row.handover {
                Handover::Done => Some(Ok(())),
                _ => row.has_no_reader().then_some(Err(Fault::Closed)),
            };
            first.entry.until(outcome).await
        };
        let handed = tokio::time::timeout(HANDOVER_TIME, handing).await;
        while self.first.is_some() && self.rows.peers.isolation.is_suspected() {
            tokio::time::sleep(TIDYING_PERIOD).await;
        }
        handed.unwrap_or(Err(Fault::TimedOut))
    }

    async fn end(&mut self, piece: &[u8], trailers: Trailers) {
        if self.first.is_none() {
            return self.caller.end(piece, trailers).await;
        }
        let (early, last) = piece.split_at(piece.len().saturating_sub(SEALED_PIECE_BYTES));
        if early.is_empty() || Box::pin(self.send(early)).await.is_ok() {
            self.finish(None, last, trailers).await;
        }
    }
}

impl<C: Caller> Drop for Resumable<'_, C> {
    fn drop(&mut self) {
        let Some(FirstLink { entry, turn }) = &self.first else { return };
        self.holder.spare(false);
        if self.is_linked && self.caller.has_closed() {
            entry.write(|row| row.hear(*turn, Word::Left));
        }
        entry.write(|row| (row.has_sent_all(*turn), row.end(None, now())));
        self.rows.table.leave(entry, *turn, RESUME_TIME);
        entry.pack_if_crowded();
    }
}
