//! A session: one paid call whose reply carries a backend's WebSocket, for as long as instalments cover it.
//!
//! The reply is an event stream. Its own events are `open` with the session's address, `pay` with the
//! number of the instalment that it wants, and `close` with a code and a reason. All others are the server's.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use quietmeter_meter::limits::{OPEN_INSTALMENTS, TOP_UP_TIME};
use quietmeter_meter::socket::{SocketMeter, Terms};
use quietmeter_protocol::api::{ANSWER_HEADER, Code, OPEN};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_tungstenite::tungstenite::Message;

use super::forward::{Forward, UNBUFFERED};
use super::settle::Payment;
use crate::exchange::{Caller, Ending, Refusal, ReplyHead, Trailers};
use crate::http::header;
use crate::limits;
use crate::sockets::{Address, Answer, Inbox, Letter, Mail};
use crate::upstream::{Outgoing, Pool, Unopened, WebSocket};

/// Why a session ends: a WebSocket's code for that, and words for the app.
type Close = (u16, &'static str);
const LEFT: Close = (1000, "the caller has left");
const ENDED: Close = (1000, "the backend has closed the session");
const BROKEN: Close = (1011, "the backend's connection failed");
const STOPPING: Close = (1012, "the gateway is stopping");
const TOO_OLD: Close = (1012, "a session lasts an hour at most");
const UNPAID: Close = (1008, "no instalment came in time");
const TOO_LONG: Close = (1009, "a message is at most 16 MiB");
const NO_ROOM: Close = (1013, "the gateway is short of memory");

struct Session {
    socket: Box<WebSocket>,
    mail: Mail,
    meter: SocketMeter<Answer>,
    inbox: Inbox,
    began: Instant,
    /// How many instalments have come, and when the next was last asked for.
    lent: u32,
    asked_at: Option<Instant>,
    /// Since when it has needed an instalment.
    short_since: Option<Instant>,
    /// Events for the caller.
    out: Vec<u8>,
}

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
        let socket = match WebSocket::open(pool, &request).await {
            Ok(socket) => socket,
            Err(Unopened::Unreachable) => {
                return self.give_up(super::forward::Unsent::Unreachable, payment).await;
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
        drop(request);
        let ticket = payment.settle_now(tariff.opened()).await;
        let headers = [
            &[header("content-type", "text/event-stream"), header(ANSWER_HEADER, OPEN)][..],
            &UNBUFFERED,
        ]
        .concat();
        self.caller.begin(ReplyHead { status: 200, headers: &headers, ticket }, Ending::Plain);
        let mail = gateway.rows.sessions().open();
        let out =
            format!("event: open\ndata: {}\n\n", Address(gateway.rows.peers.own.name, mail.token))
                .into();
        let (meter, inbox, began) = (SocketMeter::new(terms), Inbox::default(), Instant::now());
        let mut session = Session {
            socket,
            mail,
            meter,
            inbox,
            began,
            lent: 0,
            asked_at: None,
            short_since: None,
            out,
        };
        let Err(close @ (code, reason)) = self.converse(&mut session).await;
        let mut last = session.end().await;
        last.extend(format!("event: close\ndata: {code} {reason}\n\n").bytes());
        if close != LEFT {
            self.caller.end(&last, Trailers::default()).await;
        }
    }

    async fn converse(&mut self, session: &mut Session) -> Result<std::convert::Infallible, Close> {
        let (gateway, holder) = (self.gateway, self.holder);
        let (mut ticks, mut memory) = (interval(Duration::from_secs(1)), holder.memory());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            session.keep_books()?;
            while session.meter.is_covered()
                && let Some(line) = session.inbox.line()
            {
                match session.meter.of_the_app(&line, rand::random()) {
                    Ok(message) => session.tell_server(message).await?,
                    Err(error) => session.tell_app(error.as_bytes()),
                }
            }
            session.ask_if_short();
            if !memory
                .grow_to(limits::SOCKET_BYTES + session.inbox.memory() + session.out.len())
                .await
            {
                return Err(NO_ROOM);
            }
            if !session.out.is_empty() {
                // A caller that held this up for long could keep its instalments from being charged.
                let sent =
                    timeout(TOP_UP_TIME, self.caller.send(&std::mem::take(&mut session.out))).await;
                sent.ok().and_then(Result::ok).ok_or(LEFT)?;
            }
            memory.set(limits::SOCKET_BYTES + session.inbox.memory());
            tokio::select! {
                () = self.caller.hung_up() => return Err(LEFT),
                () = gateway.stopping.cancelled() => return Err(STOPPING),
                Some((letter, answer)) = session.mail.letters.recv() => session.read(letter, answer)?,
                message = session.socket.stream.next(), if session.meter.may_hear() => session.hear(message)?,
                // A line that is silent for long looks lost.
                _ = ticks.tick() => if session.began.elapsed().as_secs() % 60 == 59 { session.out.extend(b":\n") },
            }
        }
    }
}

impl Session {
    /// Charges for the time, and settles the instalments that are due.
    fn keep_books(&mut self) -> Result<(), Close> {
        let now = self.began.elapsed();
        self.meter.cover.forget(Answer::is_closed);
        self.meter.pass_to(now);
        while let Some((answer, used)) = self.meter.due(now) {
            _ = answer.send(used);
        }
        self.short_since =
            (!self.meter.will_last(now)).then(|| self.short_since.unwrap_or_else(Instant::now));
        match self.meter.has_overrun()
            || self.short_since.is_some_and(|since| since.elapsed() > TOP_UP_TIME)
        {
            true => Err(UNPAID),
            false if now >= limits::SESSION_TIME => Err(TOO_OLD),
            false => Ok(()),
        }
    }

    fn ask_if_short(&mut self) {
        let has_room = self.meter.cover.count() < OPEN_INSTALMENTS;
        // Its gateway may have died on the way.
        let is_due = self.asked_at.is_none_or(|at| at.elapsed() > TOP_UP_TIME / 6);
        if is_due && has_room && self.meter.wants_more(self.began.elapsed()) {
            self.asked_at = Some(Instant::now());
            self.out.extend(format!("event: pay\ndata: {}\n\n", self.lent + 1).bytes());
        }
    }

    fn read(&mut self, letter: Letter, answer: Answer) -> Result<(), Close> {
        match letter {
            Letter::Lend(worth) if self.meter.cover.count() < OPEN_INSTALMENTS => {
                // Its seconds are charged from when it could first be used.
                self.meter.pass_to(self.began.elapsed());
                self.meter.cover.add(answer, worth, self.began.elapsed());
                (self.lent, self.asked_at) = (self.lent + 1, None);
            }
            Letter::Send(offset, piece) if self.meter.takes_messages() => {
                _ = answer.send(self.inbox.take(offset, &piece))
            }
            _ => {}
        }
        if self.inbox.is_overlong() { Err(TOO_LONG) } else { Ok(()) }
    }

    fn hear(&mut self, message: Option<Result<Message, impl Sized>>) -> Result<(), Close> {
        match message.ok_or(BROKEN)?.map_err(|_| BROKEN)? {
            Message::Close(_) => return Err(ENDED),
            message @ (Message::Text(_) | Message::Binary(_)) => {
                let mut message = Vec::from(message.into_data());
                self.meter.cover.forget(Answer::is_closed);
                self.meter.of_the_server(&mut message);
                self.socket.mask().answer(&mut message);
                self.tell_app(&message);
            }
            _ => {}
        }
        Ok(())
    }

    /// In JSON a line break is only white space.
    fn tell_app(&mut self, message: &[u8]) {
        let on_one_line =
            message.iter().map(|byte| if b"\r\n".contains(byte) { b' ' } else { *byte });
        self.out.extend(b"data: ".iter().copied().chain(on_one_line).chain(*b"\n\n"));
    }

    async fn tell_server(&mut self, message: String) -> Result<(), Close> {
        let sent = timeout(TOP_UP_TIME, self.socket.stream.send(Message::text(message))).await;
        sent.ok().and_then(Result::ok).ok_or(BROKEN)
    }

    /// Stops the running responses, hears what they used, and settles every instalment. Returns the last events.
    async fn end(mut self) -> Vec<u8> {
        self.meter.pass_to(self.began.elapsed());
        let reports = async {
            while let Some(cancellations) = self.meter.cancellations() {
                for message in cancellations {
                    self.tell_server(message).await?;
                }
                let message = self.socket.stream.next().await;
                self.hear(message)?;
                // The caller gets what it pays for, as far as a session's own memory goes.
                if self.out.len() > limits::SOCKET_WAITING_BYTES {
                    self.out.clear();
                }
            }
            self.socket.stream.close(None).await.map_err(|_| BROKEN)
        };
        _ = timeout(limits::LAST_REPORTS_TIME, reports).await;
        self.meter.cover.end().for_each(|(answer, used)| _ = answer.send(used));
        self.out
    }
}
