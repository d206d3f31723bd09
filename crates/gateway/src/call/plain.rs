//! Any reply but a model's event stream. It is passed on as it arrives, unless its charge or its
//! repair needs all of it first.

use quietmeter_meter::{Api, Charge, HangUp, Head, Kind, Label, ReplyMeter};
use quietmeter_protocol::api::{
    CHARGE_HEADER, Code, ESTIMATE_COMMENT, ESTIMATED, REFUND_COMMENT, REST_COMMENT, UNITS_HEADER,
};
use tokio::time::Instant;

use super::deadline::Extent;
use super::finality::Event;
use super::forward::{Expected, Forward, Stop, counted, length_header};
use super::settle::Payment;
use super::stream::is_labelled_events;
use crate::cause::{Cause, Progress};
use crate::exchange::{Caller, Ending, Refusal, Trailers};
use crate::http::{Fault, header};
use crate::limits;
use crate::upstream::BackendReply;

/// How much of a reply is held back in the hope of charging for it before any of it leaves.
const HELD_BYTES: usize = 16 << 20;

/// What the head of a successful reply says about passing it on.
#[derive(Clone, Copy)]
struct Shape {
    length: Option<u64>,
    /// Its length is given, and is at most [`limits::SHORT_REPLY_BYTES`].
    is_short: bool,
    /// It is one JSON document, of which a part is of no use.
    is_json: bool,
    is_events: bool,
    /// Its caller can be told that the events have ended, before their ticket comes.
    is_ticket_last: bool,
    /// No wallet could use more of it.
    most_bytes: usize,
    /// Its charge, if that does not depend on what follows the head.
    known: Option<Charge>,
}

impl Shape {
    /// In HTTP/2 a report may come well after the last byte, which need not wait for it.
    fn awaits_trailer(&self, answer: &BackendReply, takes_trailers: bool) -> bool {
        self.known.is_none() && !self.is_json && takes_trailers && answer.has_trailers_to_come()
    }
}

impl<C: Caller> Forward<'_, C> {
    pub(super) async fn plain(
        &mut self,
        mut answer: BackendReply,
        is_stream: bool,
        Expected { kind, calls, unlisted_calls, units_at, is_ticket_last, .. }: Expected,
        mut payment: Payment<'_>,
    ) {
        let (tariff, length, head) = (payment.tariff, answer.length(), &mut answer.head);
        // A 303 says that the work is done or begun, and where its result is.
        let is_success = head.is_success()
            || (head.status == 303 && !tariff.counts_tokens() && head.header("location").is_some());
        let for_an_error =
            if head.status == 403 { tariff.misconfigured() } else { tariff.failed() };
        let units = tariff.counts_units().then(|| head.take(UNITS_HEADER)).flatten();
        let label = Label::of(head.header("content-type").unwrap_or_default());
        let is_open_ended = length.is_none() && head.status != 206;
        let said = Head { label, is_open_ended, units: units.as_deref() };
        let calls = calls.map(|it| it.in_a_reply_of(head.status));
        let mut meter = ReplyMeter::new(tariff, calls, units_at.as_deref(), said);
        let (takes_trailers, is_rpc) =
            (self.caller.takes_trailers(), kind == Kind::Paid(Api::JsonRpc));
        let is_short = length.is_some_and(|it| it <= limits::SHORT_REPLY_BYTES as u64);
        let shape = (answer.head.is_success() && !tariff.counts_tokens()).then(|| Shape {
            length: length.filter(|_| !answer.may_grow()),
            is_short,
            is_json: label == Label::Json || (is_rpc && label != Label::Stream),
            is_events: is_stream,
            is_ticket_last: is_ticket_last && is_labelled_events(&answer),
            most_bytes: if is_rpc && label != Label::Stream {
                limits::RPC_REPLY_BYTES
            } else {
                usize::MAX
            },
            known: meter.known(),
        });
        let shows_its_end = shape.is_none() || label == Label::Json || is_rpc;
        answer.needs_its_close = answer.ends_with_its_connection() && !shows_its_end;
        // A film that ends with its connection looks whole wherever it is cut.
        let has_no_trailer = (length.is_some() && !answer.has_trailers_to_come())
            || (label == Label::Media && answer.ends_with_its_connection());
        let enough = match shape {
            None => usize::MAX,
            _ if is_rpc && is_short => usize::MAX,
            _ if unlisted_calls.is_some() && !is_stream => usize::MAX,
            _ if is_rpc && !is_stream && takes_trailers => limits::SHORT_REPLY_BYTES,
            _ if is_rpc && !is_stream => HELD_BYTES,
            // Its length and its ticket can then go in the head, where this caller looks for them.
            Some(it) if it.is_json && !takes_trailers && (is_short || it.known.is_none()) => {
                usize::MAX
            }
            Some(it) if it.is_json && it.known.is_none() => HELD_BYTES,
            _ if meter.is_unpaid_so_far() && has_no_trailer && label != Label::Stream => HELD_BYTES,
            // A head alone is no answer.
            _ => 1,
        };
        let (mut body, mut memory) = (Vec::new(), self.holder.memory());
        let collected = answer.collect(&mut body, enough, (&mut memory, self.ahead(), payment.jam));
        if let Err(stop) = self.attend(collected, tariff.on_hang_up()).await {
            drop((body, memory));
            return match stop {
                Stop::HungUp if !is_success => {
                    drop(answer);
                    self.conclude(&mut payment, for_an_error, false).await
                }
                Stop::HungUp => _ = payment.note(Event::Stopped(self.cancel(answer).await)),
                stop => self.stopped((drop(answer), stop).1, payment).await,
            };
        }
        if let Some(shape) =
            shape.filter(|it| !answer.is_done() || it.awaits_trailer(&answer, takes_trailers))
        {
            let is_guess = has_no_trailer && meter.is_bound_to_guess();
            answer.head.headers.extend(is_guess.then_some(header(CHARGE_HEADER, ESTIMATED)));
            // A body is paid for after it has left, if its ticket can follow it (A8).
            let can_follow = takes_trailers && (is_ticket_last || !shape.is_events);
            let charge = shape.known.filter(|_| !can_follow || payment.is_free());
            for piece in body.chunks(limits::READ_BYTES).filter(|_| charge.is_none()) {
                if piece.len() == limits::READ_BYTES {
                    self.holder.turn_to_move(piece.len()).await;
                }
                meter.feed(piece);
            }
            if let Some(calls) = unlisted_calls.filter(|_| is_stream) {
                body = calls.answer_in_events(&body);
            }
            let Some(charge) = charge else {
                drop(memory);
                return Box::pin(self.flow(answer, body, shape, meter, payment)).await;
            };
            let ticket = payment.note(Event::Prepaid(charge)).ticket().await;
            self.begin_open(&mut answer, ticket, Ending::Plain);
            drop(memory);
            return self.pass_on(answer, body, None).await;
        }
        let trailer = match tariff.counts_units() && is_success {
            true => Box::pin(self.units_trailer(&mut answer)).await.flatten(),
            false => None,
        };
        let (mask, is_long) = (answer.mask().clone(), body.len() > limits::SHORT_REPLY_BYTES);
        let head = self.kept.put(answer);
        let read = move || {
            if !is_success {
                mask.error(&mut body);
                return (Ok(for_an_error), body);
            }
            mask.answer(&mut body);
            let charge = meter.whole(&body, trailer.as_deref());
            match unlisted_calls {
                Some(calls) if is_stream => (charge, calls.answer_in_events(&body)),
                Some(calls) if label == Label::Stream => (charge, calls.answer_in_lines(&body)),
                Some(calls) => (charge, calls.answer(&body)),
                None => (charge, body),
            }
        };
        let (charge, body) =
            if is_long { self.gateway.heavy.run(self.holder, read).await } else { read() };
        let charge = match charge {
            Ok(charge) => charge,
            // It has nothing to withhold.
            Err(withheld) if head.status == 204 => withheld.charge,
            Err(withheld) => {
                drop((body, memory));
                let refusal = Refusal::new(Code::BackendFailed, withheld.cause);
                return self.refuse(refusal, Event::Prepaid(withheld.charge), payment).await;
            }
        };
        // A batch of notifications has no reply, but its unknown methods may.
        let status = if head.status == 204 && !body.is_empty() { 200 } else { head.status };
        self.deliver(status, head.headers, (body, memory), payment, charge).await;
    }

    /// Sends `held`, which `meter` has seen, and the rest of a reply, settles, and sends the ticket
    /// as a trailer.
    async fn flow(
        &mut self,
        mut answer: BackendReply,
        mut held: Vec<u8>,
        shape: Shape,
        mut meter: ReplyMeter,
        mut payment: Payment<'_>,
    ) {
        let tariff = payment.tariff;
        // Lines may be added to events.
        let length = shape.length.filter(|_| !shape.is_events && !payment.is_free());
        answer.head.headers.extend(length.map(length_header));
        self.begin_open(&mut answer, None, Ending::Ticket);
        let awaits_report = shape.known.is_none() && tariff.counts_units();
        let on_hang_up = if awaits_report { HangUp::ReadOn } else { HangUp::Cancel };
        let mut memory = self.holder.memory();
        let (mut last_byte, mut bytes) = (None, held.len());
        payment.note(Event::Answering(shape.known));
        let extent = match shape.length {
            _ if shape.is_events => Extent::Feed,
            Some(_) => Extent::Known,
            None => Extent::Unknown,
        };
        let (mut overdue, began) = (Box::pin(self.overdue(&payment, extent)), Instant::now());
        let stop = loop {
            last_byte = held.last().copied().or(last_byte);
            memory.set(counted(held.capacity(), &answer));
            let unsure = answer.mask().answer(&mut held);
            if answer.is_done() {
                break None;
            }
            let rest = held.split_off(held.len() - unsure);
            let piece = (std::mem::replace(&mut held, rest), self.holder.memory());
            memory.set(counted(held.capacity(), &answer));
            let sending = self.send_all(piece, Some(&mut answer));
            if let Err(fault) = payment.unless_overdue(&mut overdue, sending).await {
                break Some(Stop::Backend(fault));
            }
            let metered = held.len();
            let next = tokio::select! {
                biased;
                () = &mut overdue, if !payment.finality().is_settled() => None,
                next = self.attend(answer.next(), on_hang_up) => Some(next),
            };
            match next {
                Some(Ok(data)) => self.append(&mut held, data).await,
                Some(Err(stop)) => break Some(stop),
                None => {
                    let fits = shape.is_events
                        && shape.is_ticket_last
                        && held.is_empty()
                        && last_byte == Some(b'\n');
                    if let Some(ticket) =
                        payment.note(Event::Overdue).ticket().await.filter(|_| fits)
                    {
                        held = format!("{REFUND_COMMENT}{ticket}\n").into();
                    }
                    continue;
                }
            }
            meter.feed(&held[metered..]);
            bytes += held.len() - metered;
            if bytes > shape.most_bytes {
                drop(answer);
                return self.conclude(&mut payment, tariff.failed(), false).await;
            }
        };
        let is_whole = stop.is_none() && !meter.is_cut();
        if is_whole {
            self.send_piece(&held, &mut answer).await;
        }
        let trailer = match awaits_report && is_whole {
            true => self.units_trailer(&mut answer).await,
            false => Some(None),
        };
        let is_late = began.elapsed() >= limits::DOWNLOAD_TIME || answer.was_held_up();
        let cause = match stop {
            Some(Stop::HungUp) => Some(self.cancel(answer).await),
            Some(Stop::Backend(fault)) => Some((answer.blame(fault), drop(answer)).0),
            None => {
                let blame = (!is_whole).then(|| answer.blame(Fault::Closed));
                self.kept.put(answer);
                // One that was read on to its end is not cut short by its caller's leaving.
                blame.or(Some(self.left_by()).filter(|it| *it != Cause::Caller))
            }
        };
        let charge = match (cause, trailer) {
            (None, Some(trailer)) => meter.ended(trailer.as_deref()),
            (None, None) => meter.broken(),
            (Some(cause), _) if shape.is_json || shape.is_short || shape.known.is_some() => cause
                .cost(
                    &tariff,
                    self.progress(meter.stopped(), bytes, shape.length).late_if(is_late),
                ),
            (Some(cause), _) => cause.cost(
                &tariff,
                Progress::Counted { stopped: meter.stopped(), broken: meter.broken() },
            ),
        };
        if !is_whole || self.reads_on_until.is_some() {
            return self.conclude(&mut payment, charge, false).await;
        }
        let (is_estimate, mut marks) = (charge.is_estimate(), String::new());
        if shape.is_events && last_byte == Some(b'\n') {
            marks.extend(is_estimate.then(|| format!("{ESTIMATE_COMMENT}\n")));
            marks.extend(shape.is_ticket_last.then(|| format!("{REST_COMMENT}0\n")));
        }
        let is_sent = marks.is_empty() || self.caller.send(marks.as_bytes()).await.is_ok();
        (!is_sent).then(|| self.caller_has_left());
        // Nothing else would show its end, if this gateway died between its settlement and its ticket.
        if is_sent && length.is_none() && !shape.is_events {
            self.caller.end_body().await;
        }
        self.conclude(&mut payment, charge, is_sent).await;
        if is_sent {
            self.caller.end(&[], Trailers { ticket: payment.ticket().await, is_estimate }).await;
        }
    }

    /// `None` if the backend broke off before it could have sent one.
    async fn units_trailer(&mut self, answer: &mut BackendReply) -> Option<Option<Vec<u8>>> {
        self.attend(answer.units_trailer(), HangUp::ReadOn).await.ok()
    }
}
