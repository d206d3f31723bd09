//! The requests that follow a session's opening, at whichever gateway they arrive: its instalments and its app's messages.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use quietmeter_meter::socket::{SEND_BYTES, Terms};
use quietmeter_meter::{Basis, Charge};
use quietmeter_protocol::api::{ANSWER_HEADER, Code, OPEN};
use quietmeter_protocol::{Epoch, Money};
use tokio::time::{sleep, timeout};

use super::deadline::switched;
use super::finality::Event;
use super::forward::Forward;
use super::settle::Payment;
use crate::exchange::{
    Caller, Ending, NO_STORE, Refusal, ReplyHead, Request, Trailers, WHOLE_ANSWER,
};
use crate::http::header;
use crate::load::holder::Holder;
use crate::sockets::{Address, Letter, OUTDATED, RECALL};
use crate::{Gateway, limits};

/// How long a gateway waits before it asks for an instalment back.
const RECALL_DELAY: Duration = Duration::from_secs(1);

impl<C: Caller> Forward<'_, C> {
    /// Lends a claimed spend to the session at `address`, and settles it when that says what it has used.
    /// If the session cannot be heard any more, it is refunded in full.
    pub(super) async fn lend(&mut self, address: &[u8], terms: &Terms, mut payment: Payment<'_>) {
        let (tariff, worth) = (payment.tariff, terms.instalment.nanos());
        let headers = &[header("content-type", "text/plain"), header(ANSWER_HEADER, OPEN)];
        self.caller.begin(ReplyHead { status: 200, headers, ticket: None }, Ending::Ticket);
        let (gateway, holder) = (self.gateway, self.holder);
        let floor = payment.floor();
        let lent = async {
            let address = Address::parse(address)?;
            tokio::select! {
                used = gateway.rows.write_to(address, Letter::Lend(worth), holder) => used.ok()?,
                never = ask_back(gateway, address, floor, holder) => match never {},
            }
        };
        // Its caller cannot take it back by leaving, since the session may have begun work on it.
        let (used, _) = tokio::join!(lent, self.caller.send(b"\n"));
        let charge = used.map_or(tariff.undelivered(), |used| {
            let used = Money::from_nanos(used).filter(|it| *it <= terms.instalment);
            let due = used.and_then(|used| tariff.failed().amount.checked_add(used));
            Charge::new(due.expect("a session uses no more than it is lent"), Basis::Reported)
        });
        let ticket = payment.note(Event::Reported(charge)).ticket().await;
        self.caller.end(&[], Trailers { ticket, is_estimate: false }).await;
    }
}

/// Asks a session for an instalment with this `floor`, when the gateway stops and when its generation ends.
async fn ask_back(
    gateway: &Gateway,
    address: Address,
    floor: Option<Epoch>,
    holder: &Holder,
) -> Infallible {
    let mut asked = Vec::new();
    loop {
        let why = tokio::select! {
            () = gateway.stopping.cancelled(), if !asked.contains(&RECALL) => RECALL,
            () = switched(gateway, floor), if !asked.contains(&OUTDATED) => OUTDATED,
            else => std::future::pending().await,
        };
        // Letters can overtake each other, and this gateway may be given the next instalment too.
        sleep(RECALL_DELAY).await;
        _ = gateway.rows.write_to(address, Letter::Send(why, Bytes::new()), holder).await;
        asked.push(why);
    }
}

/// Passes on a piece of an app's messages: a line with the session's address and an offset, and then the bytes.
pub async fn send(
    gateway: &Gateway,
    request: Request,
    caller: &mut impl Caller,
) -> Result<(), Refusal> {
    let read = || {
        let (line, piece) = request.body.split_at(memchr::memchr(b'\n', &request.body)? + 1);
        let (address, offset) = str::from_utf8(line).ok()?.trim_end().split_once(' ')?;
        let letter = Letter::Send(
            offset.parse().ok().filter(|it| *it < OUTDATED)?,
            piece.get(..piece.len().min(SEND_BYTES))?.to_vec().into(),
        );
        Some((Address::parse(address.as_bytes())?, letter))
    };
    let holder = &caller.holder().clone();
    let (address, letter) = read().ok_or_else(|| {
        Refusal::new(Code::InvalidRequest, "the body names no session and offset")
    })?;
    let refusal =
        match timeout(limits::SOCKET_ASKING_TIME, gateway.rows.write_to(address, letter, holder))
            .await
        {
            Ok(Ok(Some(taken))) => {
                let head =
                    ReplyHead { status: 200, headers: &[NO_STORE, WHOLE_ANSWER], ticket: None };
                caller.reply(head, taken.to_string().as_bytes()).await;
                return Ok(());
            }
            Ok(Ok(None)) => Refusal::new(Code::AnswerGone, "that session has ended"),
            Ok(Err(unreachable)) => return Err(unreachable),
            Err(_) => {
                return Err(Refusal::new(
                    Code::AnswerUnreachable,
                    "that session is busy; send this again",
                ));
            }
        };
    holder.source().wasted();
    Err(refusal)
}
