//! Any reply but a model's event stream. It is passed on as it arrives, unless its charge or its
//! repair needs all of it first.

use std::time::{Duration, Instant};

use quietmeter_meter::{Api, Charge, HangUp, Kind, UnitMeter};
use quietmeter_protocol::api::UNITS_HEADER;

use super::forward::{Expected, Forward, Stop};
use super::refunds::Payment;
use crate::front::{Caller, Ending};
use crate::limits;
use crate::upstream::BackendReply;

/// A caller that holds up a reply for so long in all may be why its backend gave up on it.
const HOLDING_UP: Duration = Duration::from_secs(5);

/// What the head of a successful reply says about passing it on.
#[derive(Clone, Copy)]
struct Shape {
    /// Its length is given, and is at most [`limits::SHORT_REPLY_BYTES`].
    is_short: bool,
    /// It is one JSON document, of which a part is of no use.
    is_json: bool,
    /// Its charge, if that does not depend on what follows the head.
    known: Option<Charge>,
}

impl Shape {
    /// In HTTP/2 a report may come well after the last byte, which need not wait for it.
    fn awaits_trailer(&self, answer: &BackendReply, takes_trailers: bool) -> bool {
        self.known.is_none() && takes_trailers && answer.has_trailers_to_come()
    }
}

impl<C: Caller> Forward<'_, C> {
    pub(super) async fn plain(
        &mut self,
        mut answer: BackendReply,
        is_stream: bool,
        Expected { kind, unlisted_calls, units_at, .. }: Expected,
        payment: Payment<'_>,
    ) {
        let (tariff, head) = (payment.tariff, &mut answer.head);
        // A 303 says that the work is done or begun, and where its result is.
        let is_success = head.is_success()
            || (head.status == 303 && !tariff.counts_tokens() && head.header("location").is_some());
        let for_an_error =
            if head.status == 403 { tariff.misconfigured() } else { tariff.failed() };
        let mut meter = None;
        if tariff.counts_units() {
            let report = head.take(UNITS_HEADER);
            meter = UnitMeter::new(tariff, units_at.as_deref(), report.as_deref()).map(Box::new);
        }
        let is_short = answer.length().is_some_and(|it| it <= limits::SHORT_REPLY_BYTES as u64);
        let shape = (answer.head.is_success() && !tariff.counts_tokens()).then(|| Shape {
            is_short,
            is_json: !is_stream && is_json(answer.head.header("content-type").unwrap_or_default()),
            known: meter.as_ref().map_or(Some(tariff.abandoned()), |meter| meter.known()),
        });
        let takes_trailers = self.caller.takes_trailers();
        let enough = match (shape, kind) {
            (None, _) => usize::MAX,
            (_, Kind::Paid(Api::JsonRpc)) if is_short => usize::MAX,
            _ if unlisted_calls.is_some() && !is_stream => usize::MAX,
            // An error that turns a whole batch away is short.
            (_, Kind::Paid(Api::JsonRpc)) if !is_stream => limits::SHORT_REPLY_BYTES,
            // Its length and its ticket can then go in the head, where this caller looks for them.
            (Some(it), _) if it.is_json && !takes_trailers && (is_short || it.known.is_none()) => {
                usize::MAX
            }
            // A head alone is no answer.
            _ => 1,
        };
        let (mut body, mut memory) = (Vec::new(), self.holder.memory());
        let collected = answer.collect(&mut body, enough, &mut memory);
        if let Err(stop) = self.attend(collected, tariff.on_hang_up()).await {
            drop((answer, body, memory));
            return match stop {
                Stop::HungUp if !is_success => drop(payment.settle(for_an_error)),
                stop => self.stopped(stop, payment).await,
            };
        }
        if let Some(shape) =
            shape.filter(|it| !answer.is_done() || it.awaits_trailer(&answer, takes_trailers))
        {
            memory.set(body.len() + limits::READ_BYTES + answer.unread_limit());
            return match shape.known.filter(|_| !(is_short && takes_trailers)) {
                Some(charge) => {
                    let ticket = payment.settle_now(charge).await;
                    self.begin_open(&mut answer, ticket, Ending::Plain);
                    self.pass_on(answer, body, None).await
                }
                None => Box::pin(self.flow(answer, body, shape, meter, payment)).await,
            };
        }
        let trailer = match meter.is_some() && is_success {
            true => Box::pin(self.units_trailer(&mut answer)).await,
            false => None,
        };
        let (mask, is_long) = (answer.mask().clone(), body.len() > limits::SHORT_REPLY_BYTES);
        let head = self.kept.put(answer);
        let read = move || {
            if !is_success {
                mask.error(&mut body);
                return (for_an_error, body);
            }
            mask.answer(&mut body);
            let charge = match &mut meter {
                Some(meter) => {
                    meter.feed(&body);
                    meter.charge(trailer.as_deref())
                }
                None => tariff.whole(&body),
            };
            (charge, unlisted_calls.map(|calls| calls.answer(&body)).unwrap_or(body))
        };
        let (charge, body) =
            if is_long { self.gateway.heavy.run(self.holder, read).await } else { read() };
        // A batch of notifications has no reply, but its unknown methods may.
        let status = if head.status == 204 && !body.is_empty() { 200 } else { head.status };
        self.deliver(status, head.headers, &body, payment, charge).await;
    }

    /// Sends `held` and the rest of a reply, settles, and sends the ticket as a trailer.
    async fn flow(
        &mut self,
        mut answer: BackendReply,
        mut held: Vec<u8>,
        shape: Shape,
        mut meter: Option<Box<UnitMeter>>,
        payment: Payment<'_>,
    ) {
        self.begin_open(&mut answer, None, Ending::Ticket);
        let on_hang_up = if shape.known.is_some() { HangUp::Cancel } else { HangUp::ReadOn };
        let (mut metered, mut held_up, mut decoder) = (0, Duration::ZERO, self.holder.memory());
        let stop = loop {
            meter.iter_mut().for_each(|meter| meter.feed(&held[metered..]));
            decoder.set(answer.decoder_bytes());
            let unsure = answer.mask().answer(&mut held);
            if answer.is_done() {
                break None;
            }
            let (rest, began) = (held.split_off(held.len() - unsure), Instant::now());
            self.send_or_leave(&std::mem::replace(&mut held, rest), 0).await;
            (metered, held_up) = (held.len(), held_up + began.elapsed());
            match self.attend(answer.next(), on_hang_up).await {
                Ok(data) => self.append(&mut held, data).await,
                Err(stop) => break Some(stop),
            }
        };
        if stop.is_none() {
            self.send_or_leave(&held, 0).await;
        }
        let trailer = match shape.known.is_none() && stop.is_none() {
            true => self.units_trailer(&mut answer).await,
            false => None,
        };
        self.kept.put(answer);
        let is_backends_fault = matches!(stop, Some(Stop::Backend(_))) && held_up < HOLDING_UP;
        let charge = match meter {
            _ if is_backends_fault && (shape.is_json || shape.is_short) => payment.tariff.failed(),
            Some(meter) if is_backends_fault => meter.broken(),
            Some(meter) => meter.charge(trailer.as_deref()),
            None => payment.tariff.abandoned(),
        };
        let ticket = payment.settle(charge);
        if stop.is_none() && self.reads_on_until.is_none() {
            self.caller.end(&[], ticket.await).await;
        }
    }

    async fn units_trailer(&mut self, answer: &mut BackendReply) -> Option<Vec<u8>> {
        self.attend(answer.units_trailer(), HangUp::ReadOn).await.ok().flatten()
    }
}

fn is_json(content_type: &[u8]) -> bool {
    let media = content_type.split(|&byte| byte == b';').next().unwrap_or_default();
    let media = media.trim_ascii().to_ascii_lowercase();
    media == b"application/json" || media.ends_with(b"+json")
}
