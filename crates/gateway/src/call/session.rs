//! A session: one paid call whose reply carries a backend's WebSocket, for as long as instalments cover it.
//!
//! The reply is an event stream. Its own events are `open` with the session's address, `pay` with the
//! number of the instalment that it wants, and `close` with a code and a reason. All others are the server's.

use quietmeter_meter::limits::TOP_UP_TIME;
use quietmeter_meter::socket::{self, Terms};
use quietmeter_protocol::api::{ANSWER_HEADER, Code, OPEN};
use tokio::time::timeout;

use super::forward::{Forward, UNBUFFERED, Unsent};
use super::settle::Payment;
use crate::exchange::{Caller, Ending, Refusal, ReplyHead, Trailers};
use crate::http::header;
use crate::sockets::{Address, LEFT, NO_ROOM, STOPPING, Session};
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
        loop {
            session.act();
            // Without room it holds one message at a time, for as long as the last reports take.
            if has_room && !memory.grow_to(session.memory()).await {
                has_room = false;
                session.finish(NO_ROOM);
                continue;
            }
            let out = std::mem::take(&mut session.out);
            // A caller that held this up for long could keep its instalments from being charged.
            if !has_left
                && !out.is_empty()
                && !matches!(timeout(TOP_UP_TIME, self.caller.send(&out)).await, Ok(Ok(())))
            {
                has_left = true;
                session.finish(LEFT);
                continue;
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
                () = session.wait() => {}
            }
        }
        let close = session.close().await;
        if !has_left {
            self.caller.end(close.as_bytes(), Trailers::default()).await;
        }
    }
}
