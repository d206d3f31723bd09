//! A session: one paid call whose reply carries a backend's WebSocket, for as long as instalments cover it.
//!
//! The reply is an event stream. Its own events are `open` with the session's address, `pay` with the
//! number of the instalment that it wants, and `close` with a code and a reason. All others are the server's.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::poll_immediate;
use quietmeter_meter::limits::TOP_UP_TIME;
use quietmeter_meter::socket::{self, Terms};
use quietmeter_protocol::RESUME_TIME;
use quietmeter_protocol::api::{ANSWER_HEADER, Code, OPEN};
use tokio::time::{Instant, sleep, timeout};

use super::forward::{Forward, UNBUFFERED, Unsent};
use super::settle::Payment;
use crate::exchange::{Caller, Ending, Refusal, ReplyHead, Trailers};
use crate::http::{Fault, header};
use crate::load::holder::Memory;
use crate::rows::FirstLink;
use crate::sockets::{Address, LEFT, NO_ROOM, STOPPING, Session, UNREACHED};
use crate::upstream::{Outgoing, Pool, Unopened, WebSocket};

impl<C: Caller> Forward<'_, C> {
    /// The opening costs the base fee, and is settled once the backend has agreed.
    pub(super) async fn session(
        &mut self,
        pool: &Pool,
        request: Box<Outgoing>,
        terms: Terms,
        payment: Payment<'_>,
    ) {
        let (gateway, tariff) = (self.gateway, payment.tariff);
        if !gateway.refunds.may_start(&payment).await {
            return self.give_up(Unsent::HeldUp, payment).await;
        }
        if self.caller.has_left() {
            return self.give_up(Unsent::Left(tariff.unrun()), payment).await;
        }
        let socket = match WebSocket::open(pool, &request).await {
            Ok(socket) => socket,
            Err(Unopened::Unreachable) => {
                return self.give_up(Unsent::Unreachable, payment).await;
            }
            Err(Unopened::Refused(status)) => {
                let cause =
                    format!("the backend answered {status} in place of opening a WebSocket");
                let charge = if matches!(status, 401 | 403) {
                    tariff.misconfigured()
                } else {
                    tariff.failed()
                };
                return self
                    .refuse(Refusal::new(Code::BackendFailed, cause), charge, payment)
                    .await;
            }
        };
        let (target, _) = socket::split(&request.head.target).expect("it was quoted as an opening");
        let target = target.to_owned();
        drop(request);
        let ticket = payment.settle_now(tariff.opened()).await;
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
        let (mut has_left, mut has_room) = (false, true);
        let mut unreached = pin!(unreached(self.row.clone()));
        loop {
            session.act();
            // Without room it holds one message at a time, for as long as the last reports take.
            if has_room && !memory.grow_to(session.memory()).await {
                has_room = false;
                session.finish(NO_ROOM);
                continue;
            }
            let out = std::mem::take(&mut session.out);
            if !has_left && !out.is_empty() {
                let mut sending = Box::pin(self.caller.send(&out));
                // A caller that held this up for long could keep its instalments from being charged.
                let Ok(sent) = timeout(TOP_UP_TIME, &mut sending).await else {
                    let unheard = finish_unheard(session, sending, self.holder.memory());
                    if let Some((rest, _memory)) = unheard.await {
                        self.caller.end(&rest, Trailers::default()).await;
                    }
                    return;
                };
                if sent.is_err() {
                    has_left = true;
                    session.finish(LEFT);
                    continue;
                }
            }
            drop(out);
            memory.set(session.memory());
            if session.has_finished() {
                break;
            }
            session.settle();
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

/// Finishes and settles a session whose caller is holding up `sending`. Returns the rest of its events and their
/// memory once that has ended, unless the caller has left.
async fn finish_unheard(
    mut session: Session,
    mut sending: impl Future<Output = Result<(), Fault>> + Unpin,
    mut memory: Memory,
) -> Option<(Vec<u8>, Memory)> {
    session.finish(UNREACHED);
    let (mut has_room, mut is_sent) = (true, None);
    while !(session.act(), session.has_finished()).1 {
        if has_room && !memory.grow_to(session.memory()).await {
            has_room = false;
            session.finish(NO_ROOM);
            continue;
        }
        tokio::select! {
            sent = &mut sending, if is_sent.is_none() => {
                is_sent = Some(sent.is_ok());
                sent.unwrap_or_else(|_| session.finish(LEFT));
            }
            () = session.wait() => {}
        }
    }
    let mut rest = std::mem::take(&mut session.out);
    memory.set(rest.capacity());
    rest.extend(session.close().await.bytes());
    let is_sent = match is_sent {
        Some(known) => known,
        None => sending.await.is_ok(),
    };
    is_sent.then_some((rest, memory))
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
