//! An MCP server's stream of news, which may be silent from the start and has no end.

use std::convert::Infallible;
use std::future::pending;
use std::ops::ControlFlow::{Break, Continue};
use std::pin::pin;

use parking_lot::Mutex;
use quietmeter_meter::HangUp;
use quietmeter_meter::dialect::mcp::{ADDRESS, ENDPOINT, KEEPER, Results, STOPPING};
use quietmeter_meter::events::{Event, Splitter};
use tokio::time::timeout;

use super::finality::Event::Prepaid;
use super::forward::{Forward, Stop, counted};
use super::session::unreached;
use super::settle::Payment;
use crate::exchange::{Caller, Ending, Trailers};
use crate::limits;
use crate::sockets::{Address, Awaited, Mail};
use crate::upstream::BackendReply;

impl<C: Caller> Forward<'_, C> {
    /// It is settled first, and so holds none of the caller's money.
    pub(super) async fn listen(&mut self, mut answer: BackendReply, mut payment: Payment<'_>) {
        let (rows, charge) = (&self.gateway.rows, payment.tariff.abandoned());
        let ticket = payment.note(Prepaid(charge)).ticket().await;
        // After a link's reset, all calls ask again at once.
        let (mut mail, awaited) = (rows.sessions().open_for(2 * Awaited::CALLS), Mutex::default());
        let address = Address(rows.peers.own.name, mail.token);
        answer.head.headers.push((KEEPER.into(), address.to_string().into_bytes().into()));
        self.begin_open(&mut answer, ticket, Ending::Plain);
        answer.leave_crowd();
        tokio::select! {
            biased;
            never = read_letters(&mut mail, &awaited) => match never {},
            () = self.pass_news_on(answer, address, &awaited) => {}
        }
        // A call's gateway asks only once its server has accepted it, which may be after the stream's end.
        if awaited.lock().close() {
            let reading = async move { read_letters(&mut mail, &awaited).await };
            tokio::spawn(timeout(limits::BACKEND_TIME, reading));
        }
    }

    /// It ends when the gateway stops or its caller is out of reach, and its client then asks again. But in the
    /// older transport it is the session, and the only way for its results. Only the wallet knows of all
    /// those, so that is asked to end it.
    async fn pass_news_on(
        &mut self,
        mut answer: BackendReply,
        address: Address,
        awaited: &Mutex<Awaited>,
    ) {
        // The head leaves with this comment.
        let mut held = format!("{ADDRESS}{address}\n").into_bytes();
        held.extend(answer.arrived().unwrap_or_default());
        let (mut memory, mut start) = (self.holder.memory(), Splitter::default());
        let (mut is_the_session, mut is_between_lines, mut has_asked) = (None, true, false);
        let (gateway, mut results) = (self.gateway, Results::default());
        let mut unreached = pin!(unreached(self.row.clone()));
        loop {
            memory.set(counted(held.capacity(), &answer));
            let unsure = answer.mask().answer(&mut held);
            let rest = held.split_off(held.len() - if answer.is_done() { 0 } else { unsure });
            let piece = std::mem::replace(&mut held, rest);
            is_the_session = is_the_session
                .or_else(|| names_an_endpoint(&mut start, &piece, &mut awaited.lock()));
            is_between_lines = piece.last().map_or(is_between_lines, |last| *last == b'\n');
            let is_the_session = is_the_session == Some(true);
            let mut answered = if is_the_session { results.feed(&piece) } else { Vec::new() };
            answered.retain(|id| awaited.lock().has(*id));
            self.send_piece(&{ piece }, &mut answer).await;
            if self.reads_on_until.is_some() {
                return;
            }
            if !answered.is_empty() {
                self.secure().await;
                answered.into_iter().for_each(|id| awaited.lock().end(id));
            }
            if answer.is_done() {
                break drop(self.kept.put(answer));
            }
            memory.set(counted(held.capacity(), &answer));
            let may_ask = is_between_lines && held.is_empty() && !has_asked;
            let next = tokio::select! {
                biased;
                () = gateway.stopping.cancelled(), if may_ask || !is_the_session => None,
                () = &mut unreached, if !is_the_session => None,
                next = self.attend(answer.next(), HangUp::Cancel) => Some(next),
            };
            match next {
                Some(Ok(data)) => self.append(&mut held, data).await,
                Some(Err(Stop::HungUp)) => return,
                None if is_the_session => (held, has_asked) = (STOPPING.into(), true),
                None | Some(Err(_)) => break drop(answer),
            }
        }
        awaited.lock().fail();
        self.caller.end(&held, Trailers::default()).await
    }
}

async fn read_letters(mail: &mut Mail, awaited: &Mutex<Awaited>) -> Infallible {
    while let Some((letter, answer)) = mail.letters.recv().await {
        awaited.lock().read(letter, answer);
    }
    pending().await
}

/// Whether the first event of a stream is the older transport's. `None` until `piece` has shown that.
fn names_an_endpoint(start: &mut Splitter, piece: &[u8], awaited: &mut Awaited) -> Option<bool> {
    let first = start.feed(piece, |event| match Event::read(event) {
        Event { data, .. } if data.is_empty() => Continue(()),
        Event { name: ENDPOINT, data, .. } => {
            awaited.endpoint = Some(data.into());
            Break(true)
        }
        _ => Break(false),
    });
    let verdict =
        first.break_value().or((start.pending() > limits::UNCOUNTED_BYTES).then_some(false));
    verdict.inspect(|_| drop(start.finish()))
}
