//! Sending a reply's bytes to a caller that may be slow, stand still, or leave.

use std::convert::Infallible;
use std::future::pending;

use futures_util::future::OptionFuture;

use super::forward::Forward;
use super::outbound::Outbound;
use crate::Gateway;
use crate::cause::Cause;
use crate::exchange::Caller;
use crate::http::Fault;
use crate::limits::{LONG_BODY_BYTES, READ_BYTES, UNCOUNTED_BYTES};
use crate::load::holder::{Holder, Memory};
use crate::rows::FirstLink;
use crate::upstream::{Ahead, BackendReply};

/// What a call needs while its caller is being waited for.
struct Waiting<'a> {
    gateway: &'a Gateway,
    holder: &'a Holder,
    ahead: Ahead<'a>,
    row: Option<FirstLink>,
}

impl Waiting<'_> {
    /// Runs while so many `unsent` bytes wait, which the rest of `answer` follows.
    async fn bide(&self, unsent: usize, answer: Option<&mut BackendReply>) -> Infallible {
        let spilled = OptionFuture::from(answer.map(|it| it.bide(self.holder, self.ahead))).await;
        if let Some(row) = &self.row {
            row.take_the_rest(unsent + spilled.unwrap_or(0), &self.gateway.budget.overdraft).await;
        }
        pending().await
    }
}

impl<'a, C: Caller> Forward<'a, C> {
    fn waiting(&self) -> Waiting<'a> {
        let Self { gateway, holder, .. } = *self;
        Waiting { gateway, holder, ahead: self.ahead(), row: self.row.clone() }
    }

    /// Where its reply may wait. Only a paid answer that can be resumed is worth the disk.
    pub(super) fn ahead(&self) -> Ahead<'a> {
        match &self.gateway.spills {
            _ if self.row.is_none() || !self.holder.has_paid() => Ahead::Nowhere(Cause::Caller),
            Some(space) => Ahead::Disk(space),
            None => Ahead::Nowhere(Cause::Gateway),
        }
    }

    /// Why there is no caller any more.
    pub(super) fn left_by(&self) -> Cause {
        self.row.as_ref().and_then(FirstLink::closed_by).unwrap_or(Cause::Caller)
    }

    /// Sends a piece of `answer`, unless the caller has left. An empty one sends the head.
    pub(super) async fn send_piece(&mut self, piece: &[u8], answer: &mut BackendReply) {
        let (waiting, holder, mut unsent) = (self.waiting(), self.holder, piece.len());
        // In parts, so that the time is the caller's and not the piece's.
        for part in piece.chunks(READ_BYTES).chain(piece.is_empty().then_some(piece)) {
            // Only a part that has to wait pays for the box.
            self.send_while(part, async { Box::pin(waiting.bide(unsent, Some(answer))).await })
                .await;
            unsent -= part.len();
            if piece.len() > READ_BYTES {
                holder.turn_to_move(part.len()).await;
            }
        }
    }

    /// The same for bytes that may be many, and that `memory` is for. The error is the disk's.
    pub(super) async fn send_all(
        &mut self,
        (body, mut memory): (Vec<u8>, Memory),
        answer: Option<&mut BackendReply>,
    ) -> Result<(), Fault> {
        if body.len() > LONG_BODY_BYTES {
            return Box::pin(self.send_long(Outbound::new(body, memory), answer)).await;
        }
        memory.set(body.capacity().saturating_sub(UNCOUNTED_BYTES));
        match answer {
            Some(answer) => self.send_piece(&body, answer).await,
            None => {
                let waiting = self.waiting();
                self.send_while(&body, async { Box::pin(waiting.bide(body.len(), None)).await })
                    .await
            }
        }
        Ok(())
    }

    async fn send_long(
        &mut self,
        mut body: Outbound,
        mut answer: Option<&mut BackendReply>,
    ) -> Result<(), Fault> {
        let (waiting, holder) = (self.waiting(), self.holder);
        let mut memory = holder.memory();
        // A part, and its sealed copy.
        memory.set(2 * READ_BYTES);
        while self.reads_on_until.is_none()
            && let Some(part) = body.next().await?
        {
            let rest = waiting.bide(part.len() + body.rest(), answer.as_deref_mut());
            let moving = body.bide(&waiting.gateway.budget, waiting.ahead.space());
            let meanwhile = async { tokio::join!(moving, rest).0 };
            self.send_while(&part, meanwhile).await;
            holder.turn_to_move(part.len()).await;
        }
        Ok(())
    }

    /// Only a caller with no token can fail to be sent something before its row is closed.
    async fn send_while(&mut self, piece: &[u8], meanwhile: impl Future<Output = Infallible>) {
        if self.reads_on_until.is_none() {
            let sent = tokio::select! {
                biased;
                sent = self.caller.send(piece) => sent,
                never = meanwhile => match never {},
            };
            if sent.is_err() {
                self.caller_has_left();
            }
        }
    }
}
