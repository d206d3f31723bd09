//! Runs the backend for a cleared call, passes its reply on, and settles by the published rules.

use std::io::Write;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use quietmeter_meter::{Charge, Flow, StreamMeter};
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::{Code, REFUND_COMMENT};

use super::gather::Gather;
use super::refunds::Payment;
use crate::front::{Caller, Ending, ReplyHead};
use crate::http::{Body, Fault, Header, header};
use crate::load::pace;
use crate::load::quota::Share;
use crate::refusal::{JSON, Refusal};
use crate::upstream::{Answer, Pool};
use crate::{Gateway, limits};

/// Keeps a proxy in front of the gateway from delivering a stream in one lump.
const UNBUFFERED: [Header; 2] =
    [header("cache-control", "no-cache"), header("x-accel-buffering", "no")];

pub struct Forward<'a, C> {
    pub gateway: &'a Gateway,
    pub pool: &'a Pool,
    pub caller: &'a mut C,
}

/// Why a reply stopped short.
enum Stop {
    HungUp,
    Backend(Fault),
}

impl<C: Caller> Forward<'_, C> {
    /// The built-in route.
    pub async fn do_nothing(mut self, payment: Payment<'_>) {
        let charge = payment.tariff.whole(&[]);
        self.deliver(200, &[JSON], b"{}", payment, charge).await;
    }

    pub async fn run(mut self, request: Vec<u8>, memory: Share<'_>, payment: Payment<'_>) {
        let started = Instant::now();
        let wire = match self.pool.connection(&self.gateway.backend).await {
            Ok(wire) => wire,
            Err(error) => {
                self.gateway.stats.backend_unreachable(&error);
                return self.fail("the backend could not be reached".into(), payment).await;
            }
        };
        if self.caller.hung_up().now_or_never().is_some() {
            // The backend has seen nothing yet.
            let charge = payment.tariff.failed();
            return drop(payment.settle(charge));
        }
        let answer = self.unless_hung_up(Answer::to(request, wire, memory)).await;
        let mut answer = match answer {
            Ok(answer) => answer,
            Err(stop) => return self.stopped(stop, payment).await,
        };
        self.gateway.stats.backend.count(1, started.elapsed());
        for (_, value) in &mut answer.head.headers {
            self.gateway.backend.mask.answer(value.to_mut());
        }
        let head = &answer.head;
        let is_short =
            matches!(head.body, Body::Length(bytes) if bytes <= limits::SHORT_REPLY_BYTES);
        match StreamMeter::new(payment.tariff) {
            _ if head.status == 401 => {
                // The caller cannot fix this, and such replies often quote a part of the key.
                self.gateway.stats.key_refused();
                self.fail("the backend refused the gateway's key".into(), payment).await;
            }
            Some(meter) if head.is_success() && head.is_event_stream => {
                self.metered_stream(answer, meter, payment).await;
            }
            None if head.is_success() && !is_short => self.pass_through(answer, payment).await,
            _ => self.whole(answer, payment).await,
        }
    }

    /// Dropping `work` closes the connection to the backend, which cancels the call there.
    async fn unless_hung_up<T>(
        &mut self,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Stop> {
        tokio::select! {
            biased;
            // What has already arrived may hold the usage, which beats any estimate.
            done = work => done.map_err(Stop::Backend),
            () = self.caller.hung_up() => Err(Stop::HungUp),
        }
    }

    /// Settles a call that stopped before the caller was sent anything.
    async fn stopped(&mut self, stop: Stop, payment: Payment<'_>) {
        match stop {
            Stop::HungUp => {
                let charge = payment.tariff.abandoned();
                drop(payment.settle(charge));
            }
            Stop::Backend(fault) => {
                self.fail(format!("the backend's reply failed: {fault}"), payment).await
            }
        }
    }

    async fn fail(&mut self, message: String, payment: Payment<'_>) {
        let charge = payment.tariff.failed();
        let ticket = payment.settle_now(charge).await;
        Refusal::new(Code::BackendFailed, message)
            .with(ticket)
            .send(self.gateway, self.caller)
            .await;
    }

    async fn whole(&mut self, mut answer: Answer, payment: Payment<'_>) {
        let mut body = match self.unless_hung_up(answer.whole()).await {
            Ok(body) => body,
            Err(stop) => {
                drop(answer);
                return self.stopped(stop, payment).await;
            }
        };
        let (head, mask) = (self.pool.put(answer), &self.gateway.backend.mask);
        let charge = if head.is_success() {
            mask.answer(&mut body);
            payment.tariff.whole(&body)
        } else {
            mask.error(&mut body);
            payment.tariff.failed()
        };
        self.deliver(head.status, &head.headers, &body, payment, charge).await;
    }

    /// Sends a whole reply. A caller that takes trailers gets it without waiting for the store.
    async fn deliver(
        &mut self,
        status: u16,
        headers: &[Header],
        body: &[u8],
        payment: Payment<'_>,
        charge: Charge,
    ) {
        let trails = self.caller.takes_trailers() && !payment.is_free() && !body.is_empty();
        if !trails {
            let ticket = payment.settle_now(charge).await;
            return self.caller.reply(ReplyHead { status, headers, ticket }, body).await;
        }
        let ticket = payment.settle(charge);
        self.caller.begin(ReplyHead { status, headers, ticket: None }, Ending::Ticket);
        if self.caller.send(body).await.is_ok() {
            self.caller.end(&[], ticket.await).await;
        }
    }

    /// A long or open-ended reply at a fixed price, which is due as soon as the status is known.
    async fn pass_through(&mut self, mut answer: Answer, payment: Payment<'_>) {
        let charge = payment.tariff.whole(&[]);
        let ticket = payment.settle_now(charge).await;
        self.begin_open(&mut answer, ticket);
        let (mut held, mut next) = (Vec::new(), answer.arrived().map_err(Stop::Backend));
        while let Ok(data) = next {
            held.extend(data);
            let unsure = self.gateway.backend.mask.answer(&mut held);
            if answer.is_done() {
                self.pool.put(answer);
                return self.caller.end(&held, None).await;
            }
            let rest = held.split_off(held.len() - unsure);
            if self.caller.send(&std::mem::replace(&mut held, rest)).await.is_err() {
                return;
            }
            next = self.unless_hung_up(answer.next()).await;
        }
    }

    async fn metered_stream(
        &mut self,
        mut answer: Answer,
        mut meter: StreamMeter,
        payment: Payment<'_>,
    ) {
        self.begin_open(&mut answer, None);
        let last = self.pass_events(&mut answer, &mut meter).await;
        let ticket = payment.settle(meter.charge());
        let Some(mut last) = last else { return };
        // A backend that was cut off must stop now, and not once the store has answered.
        let answer = meter.has_ended().then_some(answer);
        let mut ending = Vec::new();
        if let Some(ticket) = ticket.await {
            // No blank line follows: one SDK takes a comment that stands alone for an empty event.
            _ = writeln!(ending, "{REFUND_COMMENT}{ticket}");
        }
        if let Some(mut answer) = answer {
            // By now the end of the body has usually arrived, and the connection can be used again.
            answer.skip_arrived();
            self.pool.put(answer);
        }
        self.gateway.backend.mask.answer(&mut last);
        ending.append(&mut last);
        self.caller.end(&ending, None).await;
    }

    /// Passes events on until the last, which it returns. `None` means that the caller hung up.
    async fn pass_events(
        &mut self,
        answer: &mut Answer,
        meter: &mut StreamMeter,
    ) -> Option<Vec<u8>> {
        let mut next = answer.arrived().map_err(Stop::Backend);
        let mut gather = None;
        let problem = loop {
            let data = match next {
                Ok(data) => data,
                Err(Stop::HungUp) => return None,
                Err(Stop::Backend(fault)) => break format!("the backend's stream failed: {fault}"),
            };
            let (bytes, mut events) = (data.len(), Vec::with_capacity(data.len()));
            let flow = meter.feed(&data, &mut events);
            drop(data);
            self.gateway.backend.mask.answer(&mut events);
            self.caller.send(&events).await.ok()?;
            drop(events);
            match flow {
                Flow::Ended(last) => return Some(last),
                Flow::Overrun => break "the backend went past the output cap".into(),
                Flow::Oversized => break "an event from the backend is too long".into(),
                Flow::More if answer.is_done() => return Some(meter.finish()),
                Flow::More => {}
            }
            if meter.is_past_first_token() {
                let now = Instant::now();
                let gather = gather.get_or_insert(Gather::new(now));
                self.pause(gather.pause(bytes, now, pace::gather_time())).await;
            }
            next = self.unless_hung_up(answer.next()).await;
        };
        meter.broken();
        self.gateway.stats.refused(Code::BackendFailed);
        Some(Refusal::new(Code::BackendFailed, problem).as_event())
    }

    /// Ends early if the caller leaves. What the backend has sent by then is still read and metered.
    async fn pause(&mut self, time: Duration) {
        // Timers count whole milliseconds, so a shorter pause would be stretched.
        if time >= Duration::from_millis(1) {
            _ = tokio::time::timeout(time, self.caller.hung_up()).await;
        }
    }

    fn begin_open(&mut self, answer: &mut Answer, ticket: Option<RefundTicket>) {
        let mut headers = std::mem::take(&mut answer.head.headers);
        headers.extend(UNBUFFERED);
        let head = ReplyHead { status: answer.head.status, headers: &headers, ticket };
        self.caller.begin(head, Ending::Plain);
    }
}
