//! A model's event stream, metered as it passes, and read on if its caller leaves too early to tell.

use std::io::Write;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use quietmeter_meter::{Flow, HangUp, StreamMeter, WITHHELD};
use quietmeter_protocol::api::{
    Code, ESTIMATE_COMMENT, REFUND_COMMENT, REST_COMMENT, TOKENS_COMMENT,
};
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout};

use super::deadline::desertion;
use super::forward::{Forward, Stop, counted};
use super::gather::{self, Gather};
use super::pump::{Metered, Piece, Pump};
use super::settle::Payment;
use crate::cause::Cause;
use crate::exchange::{Caller, Ending, Refusal, Trailers};
use crate::http::header;
use crate::limits;
use crate::rows::FirstLink;
use crate::upstream::BackendReply;

const EVENT_STREAM: &str = "text/event-stream";
/// How long, and how far, counts are looked for after the last event of a stream that had none.
const LATE_COUNTS_TIME: std::time::Duration = std::time::Duration::from_millis(500);
const LATE_COUNTS_BYTES: usize = 4 * limits::READ_BYTES;
/// How long the last event waits for the end of the backend's reply.
const ENDING_TIME: Duration = Duration::from_millis(20);

/// How a stream came to its end.
enum End {
    /// With the backend's own last event.
    Last(Vec<u8>),
    Broken(String),
    /// The caller has left, and there is no more to learn.
    Cancelled,
}

/// What a backend had sent before the call is cancelled. It waits in the sockets or behind a window
/// if the caller was slow, and is work done all the same.
#[derive(Default)]
struct Backlog {
    bytes: usize,
    /// How much longer it is waited for, once there has been a sign of it.
    patience: Option<Duration>,
    /// When there last was a sign, while the call was still wanted.
    seen: Option<Instant>,
}

impl Backlog {
    /// A row reads on between a hang-up and its stop, which may then find the sockets just emptied.
    fn note(&mut self, read: usize) {
        if read >= limits::BACKLOG_SIGN_BYTES {
            self.seen = Some(Instant::now());
        }
    }

    /// Its next piece, which `read` brings. [`Stop::HungUp`] is its end.
    async fn next<E>(
        &mut self,
        read: impl Future<Output = Result<Vec<u8>, E>>,
    ) -> Result<Vec<u8>, Stop> {
        if self.seen.take().is_some_and(|at| at.elapsed() < limits::BACKLOG_WAIT) {
            self.patience.get_or_insert(limits::BACKLOG_WAIT);
        }
        let piece = match &mut self.patience {
            _ if self.bytes > limits::BACKLOG_BYTES => None,
            Some(patience) if !patience.is_zero() => {
                let began = Instant::now();
                let piece = timeout(*patience, read).await;
                *patience = patience.saturating_sub(began.elapsed());
                piece.ok()
            }
            _ => {
                tokio::task::consume_budget().await;
                unconstrained(read).now_or_never()
            }
        };
        // The caller stopped the call first, so a failure now is not the backend's to bear.
        let piece = piece.and_then(Result::ok).ok_or(Stop::HungUp)?;
        self.bytes += piece.len();
        if piece.len() >= limits::BACKLOG_SIGN_BYTES {
            self.patience.get_or_insert(limits::BACKLOG_WAIT);
        }
        Ok(piece)
    }
}

impl<C: Caller> Forward<'_, C> {
    pub(super) async fn metered_stream(
        &mut self,
        mut stream: Box<Metered>,
        payment: Box<Payment<'_>>,
        is_ticket_last: bool,
    ) {
        let answer = &mut stream.answer;
        // Under any other label, a wallet would not look for the ticket and the app would get it.
        if !is_labelled_events(answer) {
            answer.head.headers.retain(|(name, _)| name != "content-type");
            answer.head.headers.push(header("content-type", EVENT_STREAM));
        }
        answer.take_for_events();
        self.begin_open(answer, None, Ending::Plain);
        let (stream, end) = self.pass_events(stream).await;
        // Boxed, so that an open stream does not carry the state of this phase.
        Box::pin(self.close_stream(stream, end, *payment, is_ticket_last)).await
    }

    /// Sends the last event, settles, and sends the refund ticket. Some callers need that before the event.
    async fn close_stream(
        &mut self,
        stream: Box<Metered>,
        mut end: End,
        mut payment: Payment<'_>,
        is_ticket_last: bool,
    ) {
        let Metered { mut answer, mut meter } = *stream;
        if let End::Cancelled = end {
            // Only a stream that has brought nothing costs less for being broken.
            let cause = if meter.events() == 0 {
                self.cancel(answer).await
            } else {
                (drop(answer), Cause::Caller).1
            };
            (cause != Cause::Caller).then(|| meter.broken());
            return self.conclude(&mut payment, { meter }.charge(), false).await;
        }
        if let End::Last(last) = &mut end
            && meter.awaits_counts()
        {
            Box::pin(late_counts(&mut answer, &mut meter, last)).await;
        }
        if matches!(end, End::Broken(_)) {
            meter.broken();
            self.gateway.stats.refused(Code::BackendFailed);
        }
        let (charge, events) = (meter.charge(), meter.all_events());
        drop(meter);
        // A backend that was cut off must stop now, and not once the store has answered.
        let (mut last, mut answer) = match end {
            End::Last(last) if self.reads_on_until.is_none() => (last, Some(answer)),
            End::Broken(cause) if self.reads_on_until.is_none() => {
                drop(answer);
                (Refusal::new(Code::BackendFailed, cause).as_event(events), None)
            }
            _ => {
                drop(answer);
                return self.conclude(&mut payment, charge, false).await;
            }
        };
        // No blank line follows: one SDK takes a comment that stands alone for an empty event.
        let mut ending = Vec::new();
        if let Some(tokens) = charge.tokens.counted() {
            _ = writeln!(ending, "{TOKENS_COMMENT}{tokens}");
        }
        if charge.is_estimate() {
            _ = writeln!(ending, "{ESTIMATE_COMMENT}");
        }
        let mut memory = self.holder.memory();
        memory.set(last.capacity().saturating_sub(limits::UNCOUNTED_BYTES));
        if is_ticket_last {
            if timeout(ENDING_TIME, read_out(answer.as_mut(), &mut last)).await == Ok(true) {
                if let Some(answer) = answer.take() {
                    answer.mask().answer(&mut last);
                    self.kept.put(answer);
                }
                _ = writeln!(ending, "{REST_COMMENT}{}", last.len());
                ending.append(&mut last);
            } else {
                // The backend lingers, so the length of the rest is not known. The ticket needs a line of its own.
                answer.iter().for_each(|it| _ = it.mask().answer(&mut last));
                let lines = memchr::memrchr(b'\n', &last).map_or(0, |at| at + 1);
                ending.extend(last.drain(..lines));
            }
            if Box::pin(self.caller.send(&std::mem::take(&mut ending))).await.is_err() {
                drop(answer);
                self.caller_has_left();
                return self.conclude(&mut payment, charge, false).await;
            }
        }
        answer.iter_mut().for_each(BackendReply::leave_crowd);
        self.conclude(&mut payment, charge, is_ticket_last).await;
        if let Some(ticket) = payment.ticket().await {
            _ = writeln!(ending, "{REFUND_COMMENT}{ticket}");
        }
        ending.append(&mut last);
        drop(last);
        memory.set(ending.capacity().saturating_sub(limits::UNCOUNTED_BYTES));
        let Some(mut answer) = answer else {
            return Box::pin(self.caller.end(&ending, Trailers::default())).await;
        };
        // By now the end of the body has usually arrived, and the connection can be used again.
        ending.extend(answer.reached().unwrap_or_default());
        let deadline = Instant::now() + limits::AFTER_LAST_EVENT_TIME;
        Box::pin(self.pass_on(answer, ending, Some(deadline))).await;
    }

    async fn pass_events(&mut self, mut stream: Box<Metered>) -> (Box<Metered>, End) {
        let (mut piece, mut backlog) = (Piece::Read(stream.answer.arrived()), Backlog::default());
        let (mut gather, mut memory) = (None::<Gather>, self.holder.memory());
        let mut count = |more: usize, Metered { answer, meter }: &Metered| {
            memory.set(counted(meter.held_bytes() + more, answer))
        };
        // Once it has been seen so, and for as long as it stays so.
        let mut is_deserted = false;
        let end = loop {
            let (bytes, flow, events) = match piece {
                Piece::Read(Ok(data)) => {
                    let mut events = Vec::with_capacity(data.len());
                    (data.len(), stream.take(&data, &mut events), events)
                }
                Piece::Read(Err(fault)) => {
                    break End::Broken(format!("the backend's stream failed: {fault}"));
                }
                Piece::Metered(events, flow) => (0, flow, events),
                Piece::Panicked => panic!("a stream's pump has panicked, which ends its call"),
            };
            count(events.len(), &stream);
            self.send_piece(&events, &mut stream.answer).await;
            drop(events);
            count(0, &stream);
            backlog.note(bytes);
            let Metered { answer, meter } = &mut *stream;
            match flow {
                Flow::Ended(last) => break End::Last(last),
                Flow::Overrun => break End::Broken("the backend went past the output cap".into()),
                Flow::Oversized => {
                    break End::Broken("an event from the backend is too long".into());
                }
                Flow::Withheld => break End::Broken(WITHHELD.into()),
                Flow::More if answer.is_done() => {
                    let mut last = meter.finish();
                    if meter.withholds() {
                        break End::Broken(WITHHELD.into());
                    }
                    if !meter.was_cut() {
                        break End::Last(last);
                    }
                    answer.mask().answer(&mut last);
                    self.send_piece(&last, answer).await;
                    break End::Broken("the backend's stream closed before its end".into());
                }
                Flow::More => {}
            }
            if gather.is_none() && meter.events() > 0 {
                answer.tap(gather.insert(Gather::new().await).tap());
            }
            is_deserted = is_deserted && self.row.as_ref().is_some_and(FirstLink::is_deserted);
            // A stop that saved its caller nothing could only lose the answer (A6).
            if is_deserted && meter.on_hang_up() == HangUp::Cancel {
                self.caller_has_left();
            }
            // The meter is asked only once the caller has left, which keeps it off an event's path.
            let had_left = self.reads_on_until.is_some();
            let on_hang_up = if had_left { meter.on_hang_up() } else { HangUp::Cancel };
            let gather = gather
                .as_ref()
                .filter(|_| !had_left && !is_deserted && !meter.has_sound() && !answer.is_behind());
            let longest = gather::longest_for(answer.comes_in_frames(), gather::longest());
            let later = gather.and_then(|it| it.waker(meter.events(), bytes, longest));
            if let Some(gather) =
                gather.filter(|_| later.is_some() && counted(meter.held_bytes(), answer) == 0)
                && let outlet = self.caller.lend()
                && (outlet.is_some() || self.row.as_ref().is_some_and(FirstLink::has_lost))
            {
                gather.lend(Pump::new(stream, self.row.clone(), outlet));
                (stream, piece) = self.await_pump(gather, &mut is_deserted).await;
                continue;
            }
            let next = {
                // Pinned here, or each function that it passes through would have room for it.
                let read = pin!(answer.next());
                let row = self.row.clone().filter(|_| !had_left && !is_deserted);
                tokio::select! {
                    biased;
                    Some(()) = desertion(&row) => (is_deserted = true, Ok(Vec::new())).1,
                    next = self.attend(gather::waking(later, read), on_hang_up) => next,
                }
            };
            let next = match next {
                Err(Stop::HungUp) if self.left_by() != Cause::Caller => Err(Stop::HungUp),
                Err(Stop::HungUp) if !had_left => Ok(Vec::new()),
                Err(Stop::HungUp) if answer.is_behind() => {
                    Box::pin(answer.next()).await.or(Err(Stop::HungUp))
                }
                Err(Stop::HungUp) => Box::pin(backlog.next(answer.next())).await,
                next => next,
            };
            piece = match next {
                Ok(data) => Piece::Read(Ok(data)),
                Err(Stop::Backend(fault)) => Piece::Read(Err(fault)),
                Err(Stop::HungUp) => break End::Cancelled,
            };
        };
        (stream, end)
    }

    /// Sleeps until the pump halts or the caller leaves. It holds too little to be asked to give way.
    async fn await_pump(
        &mut self,
        gather: &Gather,
        is_deserted: &mut bool,
    ) -> (Box<Metered>, Piece) {
        tokio::select! {
            biased;
            () = gather.halted() => {}
            () = self.caller.hung_up() => { self.caller_has_left(); }
            Some(()) = desertion(&self.row) => *is_deserted = true,
        }
        let (Pump { stream, outlet, .. }, piece) = gather.take_back();
        outlet.into_iter().for_each(|it| self.caller.take_back(it));
        (stream, piece)
    }
}

pub(super) fn is_labelled_events(answer: &BackendReply) -> bool {
    answer.head.header("content-type").is_some_and(|it| it.starts_with(EVENT_STREAM.as_bytes()))
}

/// Adds the rest of the body to `last`. False if that fails or is long.
async fn read_out(answer: Option<&mut BackendReply>, last: &mut Vec<u8>) -> bool {
    let (Some(answer), most) = (answer, last.len() + LATE_COUNTS_BYTES) else { return true };
    while !answer.is_done() {
        let Ok(data) = answer.next().await else { return false };
        last.extend(data);
        if last.len() > most {
            return false;
        }
    }
    true
}

/// Adds to `last` what the backend sends right after it, where some servers put their counts.
async fn late_counts(answer: &mut BackendReply, meter: &mut StreamMeter, last: &mut Vec<u8>) {
    let (deadline, most) =
        (tokio::time::Instant::now() + LATE_COUNTS_TIME, last.len() + LATE_COUNTS_BYTES);
    while !answer.is_done() && last.len() < most {
        let Ok(Ok(data)) = tokio::time::timeout_at(deadline, answer.next()).await else { break };
        last.extend(data);
    }
    meter.take_late_counts(last);
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::limits::{BACKLOG_SIGN_BYTES, BACKLOG_WAIT};

    #[tokio::test(start_paused = true)]
    async fn a_stop_that_finds_the_sockets_just_emptied_waits_for_the_rest_of_the_backlog() {
        for (last_read, until_stop, is_metered) in [
            (BACKLOG_SIGN_BYTES, BACKLOG_WAIT / 2, true),
            (BACKLOG_SIGN_BYTES, BACKLOG_WAIT * 2, false),
            (BACKLOG_SIGN_BYTES - 1, Duration::ZERO, false),
        ] {
            let mut backlog = Backlog::default();
            backlog.note(last_read);
            sleep(until_stop).await;
            let rest = || sleep(BACKLOG_WAIT * 3 / 4).map(|()| Ok::<_, ()>(vec![0; 99]));
            assert_eq!(
                backlog.next(rest()).await.is_ok(),
                is_metered,
                "{last_read} {until_stop:?}"
            );
            assert!(backlog.next(rest()).await.is_err(), "all waits share one limit");
        }
    }
}
