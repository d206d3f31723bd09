//! A session: one paid call whose reply carries a backend's WebSocket, for as long as instalments cover it.
//!
//! The reply is an event stream. Its own events are `open` with the session's address, `pay` with the
//! number of the instalment that it wants, `charged` with how many have been charged for what came before, and
//! `close` with a code and a reason. All others are the server's.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{MaybeDone, maybe_done, poll_immediate};
use quietmeter_meter::limits::TOP_UP_TIME;
use quietmeter_meter::socket::{self, Terms};
use quietmeter_protocol::RESUME_TIME;
use quietmeter_protocol::api::{ANSWER_HEADER, Code, OPEN};
use tokio::time::{Instant, sleep, timeout};

use super::finality::{Event, Failure};
use super::forward::{Forward, UNBUFFERED, Unsent};
use super::settle::Payment;
use crate::exchange::{Caller, Ending, Refusal, ReplyHead, Trailers};
use crate::http::{Fault, header};
use crate::load::holder::Memory;
use crate::rows::{FirstLink, Rows, Sequel};
use crate::sockets::{Address, LEFT, NO_ROOM, STOPPING, Session, UNREACHED};
use crate::upstream::{Outgoing, Pool, Unopened, WebSocket};

impl<C: Caller> Forward<'_, C> {
    /// The opening costs the base fee, and is settled once the backend has agreed.
    pub(super) async fn session(
        &mut self,
        pool: &Pool,
        request: Box<Outgoing>,
        terms: Terms,
        mut payment: Payment<'_>,
    ) {
        let (gateway, tariff) = (self.gateway, payment.tariff);
        if !gateway.refunds.may_start(&payment).await {
            return self.give_up(Unsent::HeldUp, payment).await;
        }
        if self.caller.has_left() {
            return self.give_up(Unsent::Left, payment).await;
        }
        let socket = match WebSocket::open(pool, &request).await {
            Ok(socket) => socket,
            Err(Unopened::Unreachable) => {
                return self.give_up(Unsent::Unreachable, payment).await;
            }
            Err(Unopened::Refused(status)) => {
                let cause =
                    format!("the backend answered {status} in place of opening a WebSocket");
                let failure = if matches!(status, 401 | 403) {
                    Failure::Misconfigured
                } else {
                    Failure::Backend
                };
                let refusal = Refusal::new(Code::BackendFailed, cause);
                return self.refuse(refusal, Event::Failed(failure), payment).await;
            }
        };
        let (target, _) = socket::split(&request.head.target).expect("it was quoted as an opening");
        let target = target.to_owned();
        drop(request);
        let ticket = payment.note(Event::Prepaid(tariff.opened())).ticket().await;
        let headers = [
            &[header("content-type", "text/event-stream"), header(ANSWER_HEADER, OPEN)][..],
            &UNBUFFERED,
        ]
        .concat();
        self.caller.begin(ReplyHead { status: 200, headers: &headers, ticket }, Ending::Plain);
        let mail = gateway.rows.sessions().open();
        let address = Address(gateway.rows.peers.own.name, mail.token);
        let session =
            Session::new(socket, (address, mail), (target, terms), gateway.prices.clone());
        self.converse(session).await
    }

    /// It goes on without a caller that has left, since what the work cost is known only at its end.
    async fn converse(&mut self, mut session: Session) {
        let (gateway, mut memory) = (self.gateway, self.holder.memory());
        let (mut has_left, mut has_room, mut offset) = (false, true, 0);
        let mut unreached = pin!(unreached(self.row.clone()));
        loop {
            session.act();
            // Without room it holds one message at a time, for as long as the last reports take.
            if has_room && !memory.grow_to(session.memory()).await {
                has_room = false;
                session.finish(NO_ROOM);
                continue;
            }
            let has_finished = session.has_finished();
            session.reckon(has_finished);
            let out = std::mem::take(&mut session.out);
            if !has_left && !out.is_empty() {
                let (caller, out) = (&mut *self.caller, &out);
                let mut sending = Box::pin(async move { caller.send(out).await.map(|()| caller) });
                // A caller that held this up for long could keep its instalments from being charged.
                let Ok(sent) = timeout(TOP_UP_TIME, &mut sending).await else {
                    let row = self.row.clone().map(|row| (&gateway.rows, row));
                    let memory = self.holder.memory();
                    return finish_unheard(session, (sending, offset, out), row, memory).await;
                };
                if sent.is_err() {
                    has_left = true;
                    session.finish(LEFT);
                    continue;
                }
            }
            offset += { out }.len() as u64;
            memory.set(session.memory());
            if session.is_charging() && !has_left {
                self.secure().await;
            }
            session.settle();
            if has_finished {
                break;
            }
            tokio::select! {
                () = self.caller.hung_up(), if !has_left => {
                    has_left = true;
                    session.finish(LEFT);
                }
                () = gateway.stopping.cancelled(), if session.is_open() => session.finish(STOPPING),
                () = &mut unreached, if session.is_open() => session.finish(UNREACHED),
                () = session.wait() => {}
            }
        }
        let close = session.close().await;
        if !has_left {
            self.caller.end(close.as_bytes(), Trailers::default()).await;
        }
    }
}

/// Finishes and settles a session whose caller is holding up the `sending` of `out`, which begins at `offset`, and then
/// sends it the rest.
async fn finish_unheard<'a, C: Caller + 'a>(
    mut session: Session,
    (sending, offset, out): (impl Future<Output = Result<&'a mut C, Fault>> + Unpin, u64, &[u8]),
    row: Option<(&Rows, FirstLink)>,
    mut memory: Memory,
) {
    session.finish(UNREACHED);
    let (mut sending, mut has_room, mut has_left) = (maybe_done(sending), true, false);
    while !(session.act(), session.has_finished()).1 {
        if has_room && !memory.grow_to(session.memory()).await {
            has_room = false;
            session.finish(NO_ROOM);
            continue;
        }
        let leaving = async {
            (&mut sending).await;
            if let MaybeDone::Done(Ok(caller)) = &mut sending {
                caller.hung_up().await
            }
        };
        tokio::select! {
            () = leaving, if !has_left => {
                has_left = true;
                session.finish(LEFT);
            }
            () = session.wait() => {}
        }
    }
    session.reckon(true);
    let mut rest = std::mem::take(&mut session.out);
    memory.set(rest.capacity());
    if let Some((rows, row)) = row.filter(|_| session.is_charging()) {
        rows.park_so_far(row, Sequel(offset, [out, &rest].concat().into())).await;
    }
    session.settle();
    rest.extend(session.close().await.bytes());
    (&mut sending).await;
    if let (MaybeDone::Done(Ok(caller)), false) = (sending, has_left) {
        caller.end(&rest, Trailers::default()).await;
    }
}

/// Resolves once a reply has had no link for half a minute. One with no end of its own must then find one,
/// since its row is kept for ten.
pub(super) async fn unreached(row: Option<FirstLink>) {
    let Some(row) = row else { return pending().await };
    loop {
        row.is_unread().await;
        let since = Instant::now();
        while poll_immediate(row.is_unread()).await.is_some() {
            if since.elapsed() >= RESUME_TIME {
                return;
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}
