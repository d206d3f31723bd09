//! Runs the backend for a cleared call, passes its reply on, and settles by the published rules.
//!
//! A model's stream goes on in [`super::stream`], and any other reply in [`super::plain`].

use std::pin::{Pin, pin};
use std::time::Instant;

use futures_util::future::OptionFuture;
use futures_util::{FutureExt, TryFutureExt};
use quietmeter_meter::dialect::mcp;
use quietmeter_meter::{Calls, Charge, HangUp, Kind, StreamMeter, UnlistedCalls, socket};
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::{
    ANSWER_HEADER, CAP_HEADER, CHARGE_HEADER, Code, ESTIMATED, LENGTH_HEADER, OPEN, TOKENS_HEADER,
};
use tokio::task::unconstrained;
use tokio::time::{sleep_until, timeout, timeout_at};

use super::deadline::Extent;
use super::finality::{Event, Failure};
use super::pump::Metered;
use super::scatter;
use super::settle::Payment;
use crate::cause::{Cause, Progress};
use crate::exchange::{Caller, Ending, JSON, Refusal, ReplyHead, Trailers, WHOLE_ANSWER};
use crate::http::{Fault, Header, header};
use crate::load::holder::{Holder, Memory};
use crate::rows::FirstLink;
use crate::upstream::{BackendReply, Kept, Outgoing, Pool, Sent, Tried, Wanted};
use crate::{Gateway, limits};

/// Keeps a proxy in front of the gateway from delivering a stream in one lump.
pub(super) const UNBUFFERED: [Header; 2] =
    [header("cache-control", "no-cache"), header("x-accel-buffering", "no")];

pub struct Forward<'a, C> {
    pub gateway: &'a Gateway,
    pub kept: &'a Kept,
    pub holder: &'a Holder,
    pub caller: &'a mut C,
    pub row: Option<FirstLink>,
    /// Once the caller has left: when reading on for the backend's count must end.
    pub reads_on_until: Option<tokio::time::Instant>,
}

/// What the quote says about the reply.
pub struct Expected {
    pub kind: Kind,
    /// Its caller takes a stream's ticket after the last event.
    pub is_ticket_last: bool,
    pub added_cap: Option<u64>,
    pub calls: Option<Box<Calls>>,
    pub unlisted_calls: Option<Box<UnlistedCalls>>,
    pub units_at: Option<Box<str>>,
    pub session: Option<Box<socket::Terms>>,
}

/// Why a reply stopped short.
pub enum Stop {
    HungUp,
    Backend(Fault),
}

/// Why a request did not get to a backend, or may not have.
pub enum Unsent {
    Unreachable,
    /// The store may have refunded the call by now.
    HeldUp,
    /// Its caller left first.
    Left,
    Stopped(Stop),
}

/// The caller cannot fix this, and the backend's own words often quote a part of the key.
pub const KEY_REFUSED: &str = "the backend refused the gateway's key";

/// What a caller is told if the one server that its request needs cannot be reached, and waiting will not
/// help. An MCP client begins a new session at a 404, and a session lives in its server's memory.
fn lost(pool: &Pool, request: &Outgoing) -> Option<&'static str> {
    let Wanted::Only(server) = request.wanted else { return None };
    if request.head.listed.iter().any(|(name, _)| name == mcp::SESSION) {
        return Some(
            r#"{"jsonrpc":"2.0","id":null,"error":{"code":-32001,"message":"Session not found: its server has gone"}}"#,
        );
    }
    (!pool.has(server)).then_some(
        r#"{"type":"error","error":{"type":"not_found_error","code":"server_gone","message":"the request names an id whose server is no longer in use"}}"#,
    )
}

/// Holds a request for another server while its reply is `awaited`, but a large one only for as long as a 429 takes.
async fn keep_during<F: Future>(
    kept: &mut Option<Box<Outgoing>>,
    mut awaited: Pin<&mut F>,
) -> F::Output {
    if kept.as_ref().is_some_and(|it| it.body.len() > limits::KEPT_BODY_BYTES) {
        match timeout(limits::FAIL_OVER_TIME, &mut awaited).await {
            Ok(reply) => return reply,
            Err(_) => *kept = None,
        }
    }
    awaited.await
}

/// What a call is counted as while it holds so many bytes of `answer`, beyond what every call is.
pub fn counted(bytes: usize, answer: &BackendReply) -> usize {
    bytes.saturating_sub(limits::UNCOUNTED_BYTES) + answer.decoder_bytes()
}

/// Lets a caller see that it has all of a body, while the store has yet to settle the call.
pub fn length_header(bytes: u64) -> Header {
    (LENGTH_HEADER.into(), bytes.to_string().into_bytes().into())
}

impl<C: Caller> Forward<'_, C> {
    pub async fn run(
        mut self,
        pool: &Pool,
        request: Box<Outgoing>,
        mut expected: Expected,
        payment: Box<Payment<'_>>,
    ) {
        if let Some(terms) = expected.session.take() {
            return match socket::split(&request.head.target) {
                Some((_, true)) => Box::pin(self.session(pool, request, *terms, *payment)).await,
                _ => Box::pin(self.lend(&request.body, &terms, *payment)).await,
            };
        }
        if let Some(calls) =
            expected.calls.take_if(|it| scatter::is_needed(it, &request.body, pool))
        {
            let calls = (*calls, expected.unlisted_calls);
            return Box::pin(self.scatter(pool, request, calls, *payment)).await;
        }
        if expected.calls.as_ref().is_some_and(|it| it.is_mcp() && !it.only_listens()) {
            return Box::pin(self.tool(pool, request, expected, *payment)).await;
        }
        let is_ticket_last = expected.is_ticket_last;
        // Boxed, so that an open stream does not carry the state of this phase.
        let Some((stream, payment)) = Box::pin(self.begin(pool, request, expected, *payment)).await
        else {
            return;
        };
        self.metered_stream(stream, payment, is_ticket_last).await
    }

    /// Runs the call to its end, unless its reply is a model's stream.
    pub(super) async fn begin<'p>(
        &mut self,
        pool: &Pool,
        request: Box<Outgoing>,
        expected: Expected,
        payment: Payment<'p>,
    ) -> Option<(Box<Metered>, Box<Payment<'p>>)> {
        let (mut answer, payment) = self.ask(pool, request, payment).await?;
        let tariff = payment.tariff;
        let is_metered =
            tariff.counts_tokens() || tariff.counts_units() || expected.calls.is_some();
        if answer.is_unreadable && (is_metered || answer.mask().has_key()) {
            drop(answer);
            let cause = "the backend's reply has an unknown Content-Encoding";
            let refusal = Refusal::new(Code::BackendFailed, cause);
            self.refuse(refusal, Event::Failed(Failure::Misconfigured), payment).await;
            return None;
        }
        let head = &mut answer.head;
        let cap = expected.added_cap.filter(|_| head.is_success());
        head.headers
            .extend(cap.map(|cap| (CAP_HEADER.into(), cap.to_string().into_bytes().into())));
        // A stream's ticket is in its body, which a 204 may not have.
        let is_stream = head.is_success()
            && head.status != 204
            && tariff.is_stream(head.header("content-type").unwrap_or_default());
        if is_stream && expected.calls.as_ref().is_some_and(|it| it.only_listens()) {
            Box::pin(self.listen(answer, payment)).await;
            return None;
        }
        match StreamMeter::new(tariff) {
            Some(meter) if is_stream => Some((Metered { answer, meter }.into(), payment.into())),
            _ => (Box::pin(self.plain(answer, is_stream, expected, payment)).await, None).1,
        }
    }

    /// Gets as far as the head of a reply. `None` means that the call has been ended and settled.
    async fn ask<'p>(
        &mut self,
        pool: &Pool,
        mut request: Box<Outgoing>,
        mut payment: Payment<'p>,
    ) -> Option<(BackendReply, Payment<'p>)> {
        let (started, tariff) = (Instant::now(), payment.tariff);
        let (has_body, place) = (request.head.method != "HEAD", request.wanted);
        let (wanted, tagging) =
            (std::mem::take(&mut request.reply_headers), request.tagging.take());
        let mut spares = 0..pool.spares_for(place);
        let heard = loop {
            let sent = match self.send(pool, &request, &mut payment).await {
                Ok(sent) => sent,
                Err(Unsent::Unreachable) if let Some(notice) = lost(pool, &request) => {
                    let headers = vec![JSON, header("x-should-retry", "false")];
                    let body = (notice.into(), self.holder.memory());
                    self.deliver(404, headers, body, payment, tariff.undelivered()).await;
                    return None;
                }
                Err(unsent) => break (drop(request), Err(unsent)).1,
            };
            if spares.start == 0 {
                payment = payment.once_sent();
            }
            let mut kept = spares.next().and(Some(request));
            let heard = {
                let heard = self.hear(sent, &mut payment, |sent| sent.answer(has_body, &wanted));
                keep_during(&mut kept, pin!(heard)).await
            };
            let turns_elsewhere = heard.as_ref().is_ok_and(|it| it.turns_elsewhere(pool, place));
            match kept.filter(|_| turns_elsewhere) {
                Some(kept) => request = kept,
                None => break heard,
            }
        };
        match heard {
            Err(unsent) => self.give_up(unsent, payment).await,
            Ok(answer) if answer.head.status == 401 => {
                drop(answer);
                let refusal = Refusal::new(Code::BackendFailed, KEY_REFUSED);
                self.refuse(refusal, Event::Failed(Failure::Misconfigured), payment).await;
            }
            Ok(mut answer) => {
                self.gateway.stats.backend.count(1, started.elapsed());
                if let Some(tagging) = tagging.filter(|_| answer.head.status < 400) {
                    answer.tag(*tagging);
                }
                return Some((answer, payment));
            }
        }
        None
    }

    /// Has `read` take the reply. A call that is stopped on a dead connection costs no more than one that fails.
    pub(super) async fn hear<T, F: Future<Output = Result<T, Fault>>>(
        &mut self,
        mut sent: Sent,
        payment: &mut Payment<'_>,
        read: impl FnOnce(Sent) -> F,
    ) -> Result<T, Unsent> {
        let (written, on_hang_up) = (sent.written.clone(), payment.tariff.on_hang_up());
        let (is_dead, stop) = match self.attend(sent.stirs(), on_hang_up).await {
            Err(stop) => (matches!(stop, Stop::HungUp) && sent.cancel().await, stop),
            Ok(()) => match self.attend(read(sent), on_hang_up).await {
                Ok(reply) => return Ok(reply),
                Err(stop) => (matches!(stop, Stop::HungUp) && written.went_unheard().await, stop),
            },
        };
        Err(if is_dead {
            (payment.note(Event::Sending), Unsent::Left).1
        } else {
            Unsent::Stopped(stop)
        })
    }

    /// Gets all of a request to one server.
    pub(super) async fn send(
        &mut self,
        pool: &Pool,
        request: &Outgoing,
        payment: &mut Payment<'_>,
    ) -> Result<Sent, Unsent> {
        let (mut tried, tariff) = (Tried::default(), payment.tariff);
        tried.wants_a_close =
            tariff.asks_for_a_stream() && self.gateway.budget.paying() >= limits::CROWDED_STREAMS;
        loop {
            let link =
                self.kept.link(pool, request, &mut tried).await.ok_or(Unsent::Unreachable)?;
            if !self.gateway.refunds.may_start(payment).await {
                return Err(Unsent::HeldUp);
            }
            // Once the call has begun, a broken line must not end it (A6).
            let has_left = match payment.finality().has_begun() {
                true => unconstrained(self.caller.hung_up()).now_or_never().is_some(),
                false => self.caller.has_left(),
            };
            if self.reads_on_until.is_some() || has_left {
                payment.finality().has_begun().then(|| payment.note(Event::Sending));
                return Err(Unsent::Left);
            }
            payment.note(Event::Sending);
            let sent = match self.attend(link.send(request, &mut tried), tariff.on_hang_up()).await
            {
                Ok(None) => continue,
                Ok(Some(sent)) => Ok(sent),
                Err(Stop::HungUp) if !tried.is_sent || tried.written.went_unheard().await => {
                    return Err(Unsent::Left);
                }
                Err(stop) => Err(Unsent::Stopped(stop)),
            };
            payment.note(Event::Sent);
            return sent;
        }
    }

    /// Ends and settles a call whose request did not get through.
    pub(super) async fn give_up(&mut self, unsent: Unsent, payment: Payment<'_>) {
        let cause = match unsent {
            Unsent::Unreachable => "no backend could be reached",
            Unsent::HeldUp => "this gateway was held up for too long to begin the call",
            Unsent::Left => return self.stopped(Stop::HungUp, payment).await,
            Unsent::Stopped(stop) => return self.stopped(stop, payment).await,
        };
        let refusal = Refusal::new(Code::BackendFailed, cause).worth_a_new_call();
        self.refuse(refusal, Event::Failed(Failure::Undelivered), payment).await
    }

    /// Waits for `work` on the backend, and does as `on_hang_up` says if the caller leaves or has left.
    /// Dropping the connection that `work` uses cancels the call at the backend.
    pub(super) async fn attend<T>(
        &mut self,
        work: impl Future<Output = Result<T, Fault>>,
        on_hang_up: HangUp,
    ) -> Result<T, Stop> {
        // It is not waiting for its caller any more, which is all that a call is ever asked to stop for.
        self.holder.has_let_go();
        let mut work = pin!(work.map_err(Stop::Backend));
        if self.reads_on_until.is_none() {
            tokio::select! {
                biased;
                // What has already arrived may hold the usage, which beats any estimate.
                done = &mut work => return done,
                () = self.caller.hung_up() => {}
            }
        }
        let until = self.caller_has_left();
        let is_cancelled = on_hang_up == HangUp::Cancel || self.left_by() != Cause::Caller;
        if is_cancelled || until < tokio::time::Instant::now() {
            return Err(Stop::HungUp);
        }
        Box::pin(timeout_at(until, work)).await.unwrap_or(Err(Stop::HungUp))
    }

    pub(super) fn caller_has_left(&mut self) -> tokio::time::Instant {
        let until = || tokio::time::Instant::now() + limits::READ_ON_TIME;
        *self.reads_on_until.get_or_insert_with(until)
    }

    /// Cancels a reply whose caller has gone, and says by whose fault it is cut short. A caller that leaves a dead
    /// backend has not caused that.
    pub(super) async fn cancel(&mut self, answer: BackendReply) -> Cause {
        match self.left_by() {
            Cause::Caller => Box::pin(answer.cancel()).await.unwrap_or(Cause::Caller),
            cause => cause,
        }
    }

    /// Of a reply at one `price`, of which the call has `passed` so many bytes on.
    pub(super) fn progress(&self, price: Charge, passed: usize, length: Option<u64>) -> Progress {
        let sent = self.row.as_ref().map_or(passed as u64, FirstLink::reach);
        Progress::Priced { price, sent, length }
    }

    /// Settles a call that stopped before the caller was sent anything.
    pub(super) async fn stopped(&mut self, stop: Stop, mut payment: Payment<'_>) {
        let Stop::Backend(fault) = stop else {
            payment.note(Event::Stopped(self.left_by()));
            return;
        };
        let refusal =
            Refusal::new(Code::BackendFailed, format!("the backend's reply failed: {fault}"));
        if fault == Fault::Shed {
            return self.refuse(refusal, Event::Failed(Failure::Misconfigured), payment).await;
        } else if fault == Fault::TurnedAway {
            return self
                .refuse(refusal.worth_a_new_call(), Event::Failed(Failure::Undelivered), payment)
                .await;
        }
        // The backend may have run the call, so an SDK is not told to make another.
        self.refuse(refusal, Event::Failed(Failure::Backend), payment).await
    }

    /// `why` must settle the call.
    pub(super) async fn refuse(&mut self, refusal: Refusal, why: Event, mut payment: Payment<'_>) {
        let ticket = payment.note(why).ticket().await;
        refusal.with(ticket).of_a_cleared_call().send(self.gateway, self.caller).await;
    }

    /// Sends a whole reply. A caller that takes trailers gets it before it is settled (A8).
    pub(super) async fn deliver(
        &mut self,
        status: u16,
        mut headers: Vec<Header>,
        (body, memory): (Vec<u8>, Memory),
        mut payment: Payment<'_>,
        charge: Charge,
    ) {
        let (tariff, length) = (payment.tariff, body.len() as u64);
        let cost =
            |it: &Self, cause: Cause| cause.cost(&tariff, it.progress(charge, 0, Some(length)));
        if self.reads_on_until.is_some() {
            drop((body, memory));
            return self.conclude(&mut payment, cost(self, self.left_by()), false).await;
        }
        headers.extend(charge.is_estimate().then_some(header(CHARGE_HEADER, ESTIMATED)));
        let tokens = charge.tokens.counted().map(|it| it.to_string().into_bytes());
        headers.extend(tokens.map(|tokens| (TOKENS_HEADER.into(), tokens.into())));
        headers.push(WHOLE_ANSWER);
        let trails = self.caller.takes_trailers() && !payment.is_free() && !body.is_empty();
        headers.extend(trails.then(|| length_header(length)));
        let (headers, is_long) =
            (&headers, body.len() > limits::LONG_BODY_BYTES && self.row.is_some());
        if !trails {
            let ticket = payment.note(Event::Prepaid(charge)).ticket().await;
            if !is_long {
                return self.caller.reply(ReplyHead { status, headers, ticket }, &body).await;
            }
            self.caller.begin(ReplyHead { status, headers, ticket }, Ending::After(length));
            if self.send_all((body, memory), None).await.is_ok() && self.reads_on_until.is_none() {
                self.caller.end(&[], Trailers::default()).await;
            }
            return;
        }
        self.caller.begin(ReplyHead { status, headers, ticket: None }, Ending::Ticket);
        payment.note(Event::Answering(Some(charge)));
        let overdue = self.overdue(&payment, Extent::Known);
        let cause = match payment.unless_overdue(overdue, self.send_all((body, memory), None)).await
        {
            Ok(()) => self.reads_on_until.map(|_| self.left_by()),
            Err(_) => Some(Cause::Gateway),
        };
        self.conclude(&mut payment, cause.map_or(charge, |it| cost(self, it)), cause.is_none())
            .await;
        if cause.is_none() {
            self.caller
                .end(&[], Trailers { ticket: payment.ticket().await, is_estimate: false })
                .await;
        }
    }

    /// Sends `held` and then the rest of a settled reply, unread. With a `deadline` the caller has its
    /// whole answer already, so the reply ends in good order whatever the backend does.
    pub(super) async fn pass_on(
        &mut self,
        mut answer: BackendReply,
        mut held: Vec<u8>,
        deadline: Option<tokio::time::Instant>,
    ) {
        let end = deadline.map(sleep_until);
        let (mut memory, has_end) = (self.holder.memory(), end.is_some());
        let mut end = pin!(OptionFuture::from(end));
        has_end.then(|| answer.leave_crowd());
        loop {
            memory.set(counted(held.capacity(), &answer));
            let unsure = answer.mask().answer(&mut held);
            if answer.is_done() {
                self.kept.put(answer);
                return self.caller.end(&held, Trailers::default()).await;
            }
            let rest = held.split_off(held.len() - unsure);
            let piece = (std::mem::replace(&mut held, rest), self.holder.memory());
            memory.set(counted(held.capacity(), &answer));
            if self.send_all(piece, Some(&mut answer)).await.is_err()
                || self.reads_on_until.is_some()
            {
                return;
            }
            let next = tokio::select! {
                biased;
                _ = &mut end, if has_end && !answer.is_behind() => None,
                next = self.attend(answer.next(), HangUp::Cancel) => next.ok(),
            };
            match next {
                Some(data) => self.append(&mut held, data).await,
                None if has_end => {
                    return self.caller.end(&held, Trailers::default()).await;
                }
                None => return,
            }
        }
    }

    /// A long piece waits its turn, so that one fast download does not hold up the thread.
    pub(super) async fn append(&mut self, held: &mut Vec<u8>, data: Vec<u8>) {
        if data.len() >= limits::READ_BYTES / 2 {
            self.holder.turn_to_move(data.len()).await;
        }
        held.extend(data);
    }

    pub(super) fn begin_open(
        &mut self,
        answer: &mut BackendReply,
        ticket: Option<RefundTicket>,
        ending: Ending,
    ) {
        let mut headers = std::mem::take(&mut answer.head.headers);
        let has_own_caching = headers.iter().any(|(name, _)| *name == UNBUFFERED[0].0);
        headers.extend_from_slice(&UNBUFFERED[has_own_caching.into()..]);
        headers.push(header(ANSWER_HEADER, OPEN));
        let head = ReplyHead { status: answer.head.status, headers: &headers, ticket };
        self.caller.begin(head, ending);
    }
}
