//! An MCP server's stream of news, which may be silent from the start and has no end.

use std::ops::ControlFlow::{Break, Continue};

use quietmeter_meter::HangUp;
use quietmeter_meter::dialect::mcp::{ENDPOINT, STOPPING};
use quietmeter_meter::events::{Event, Splitter};

use super::forward::{Forward, counted};
use super::settle::Payment;
use crate::exchange::{Caller, Ending, Trailers};
use crate::limits;
use crate::upstream::BackendReply;

impl<C: Caller> Forward<'_, C> {
    /// It is settled first, and so holds none of the caller's money. It ends when the gateway stops, and its
    /// client then asks again. But in the older transport it is the session, and the only way for results that
    /// other gateways have charged for. Only the wallet knows of those, so that is asked to end it.
    pub(super) async fn listen(&mut self, mut answer: BackendReply, payment: Payment<'_>) {
        let (gateway, charge) = (self.gateway, payment.tariff.abandoned());
        let ticket = payment.settle_now(charge).await;
        self.begin_open(&mut answer, ticket, Ending::Plain);
        answer.leave_crowd();
        // A comment, with which the head leaves.
        let mut held = [b":\n", &*answer.arrived().unwrap_or_default()].concat();
        let (mut memory, mut start) = (self.holder.memory(), Splitter::default());
        let (mut is_the_session, mut is_between_lines, mut has_asked) = (None, true, false);
        loop {
            memory.set(counted(held.capacity(), &answer));
            let unsure = answer.mask().answer(&mut held);
            if answer.is_done() {
                break drop(self.kept.put(answer));
            }
            let rest = held.split_off(held.len() - unsure);
            let piece = std::mem::replace(&mut held, rest);
            is_the_session = is_the_session.or_else(|| names_an_endpoint(&mut start, &piece));
            is_between_lines = piece.last().map_or(is_between_lines, |last| *last == b'\n');
            self.send_or_leave(&{ piece }, &mut answer).await;
            if self.reads_on_until.is_some() {
                return;
            }
            memory.set(counted(held.capacity(), &answer));
            let may_ask = is_between_lines && held.is_empty() && !has_asked;
            let next = tokio::select! {
                biased;
                () = gateway.stopping.cancelled(), if may_ask || is_the_session != Some(true) => None,
                next = self.attend(answer.next(), HangUp::Cancel) => Some(next),
            };
            match next {
                Some(Ok(data)) => self.append(&mut held, data).await,
                None if is_the_session == Some(true) => (held, has_asked) = (STOPPING.into(), true),
                None | Some(Err(_)) => break drop(answer),
            }
        }
        self.caller.end(&held, Trailers::default()).await
    }
}

/// Whether the first event of a stream is the older transport's. `None` until `piece` has shown that.
fn names_an_endpoint(start: &mut Splitter, piece: &[u8]) -> Option<bool> {
    let first = start.feed(piece, |event| match Event::read(event) {
        Event { data, .. } if data.is_empty() => Continue(()),
        Event { name, .. } => Break(name == ENDPOINT),
    });
    let verdict =
        first.break_value().or((start.pending() > limits::UNCOUNTED_BYTES).then_some(false));
    verdict.inspect(|_| drop(start.finish()))
}
