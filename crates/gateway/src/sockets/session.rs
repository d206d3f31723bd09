//! One session's state: it is open, then finishing, and then closed (T5).
//!
//! Whatever ends it only records a cause. The same loop then runs on, with no new work, until all that is
//! under way has reported. So nothing that is charged for can be left out of what the caller is sent.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_meter::PriceTable;
use quietmeter_meter::limits::{ASKED_FINISH_TIME, TOP_UP_TIME};
use quietmeter_meter::socket::{FINISH, Heard, Passage, SocketMeter, Terms};
use quietmeter_protocol::STALL_TIME;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;

use super::inbox::Inbox;
use super::{Address, Answer, Letter, Mail, OUTDATED, RECALL};
use crate::limits;
use crate::upstream::WebSocket;

/// Why a session ends: a WebSocket's code, words for the app, and how long its work may run on.
#[derive(Clone, Copy)]
pub struct Cause<'a>(u16, &'a str, Duration);

/// Longer than the longest response takes.
const IN_GOOD_TIME: Duration = Duration::from_secs(120);
/// How long a wallet has to cross a switch, for which it must wait for its other calls.
const CROSSING_TIME: Duration = Duration::from_secs(300);
const AT_ONCE: Duration = Duration::ZERO;

pub const LEFT: Cause = Cause(1000, "the caller has left", AT_ONCE);
pub const UNREACHED: Cause = Cause(1012, "the caller has taken nothing for 30 s", IN_GOOD_TIME);
pub const STOPPING: Cause = Cause(1012, "the gateway is stopping", IN_GOOD_TIME);
pub const NO_ROOM: Cause = Cause(1013, "the gateway is short of memory", AT_ONCE);
const ASKED: Cause = Cause(1012, "the wallet has ended the session", ASKED_FINISH_TIME);
const BROKEN: Cause = Cause(1011, "the backend's connection failed", AT_ONCE);
const TOO_OLD: Cause = Cause(1012, "a session lasts an hour at most", IN_GOOD_TIME);
const UNPAID: Cause = Cause(1008, "no instalment came in time", IN_GOOD_TIME);
const OVERRUN: Cause = Cause(UNPAID.0, UNPAID.1, AT_ONCE);
const UNSOLD: Cause = Cause(1003, "this model has no price for audio, so ask it for text", AT_ONCE);
const TOO_LONG: Cause = Cause(1009, "a message is at most 16 MiB", IN_GOOD_TIME);

struct Finishing {
    /// The data of the event `close`, which is that of the first cause.
    close: String,
    /// When work that is still running is cancelled.
    deadline: Instant,
}

pub struct Session {
    socket: Box<WebSocket>,
    /// The backend will say no more.
    is_cut_off: bool,
    /// When it last took a message or sent one.
    backend_moved_at: Instant,
    mail: Mail,
    meter: SocketMeter<Answer>,
    prices: watch::Receiver<Arc<PriceTable>>,
    target: String,
    inbox: Inbox,
    began: Instant,
    ticks: Interval,
    /// How many instalments have come, and when the next was last asked for.
    lent: u32,
    asked_at: Option<Instant>,
    /// Those that are about to be settled, with their charges, and how many have had a charge in all.
    due: Vec<(Answer, u64)>,
    charged: u32,
    /// Since when it has needed an instalment, and how long it waits for one.
    short_since: Option<Instant>,
    patience: Duration,
    finishing: Option<Finishing>,
    /// Events for the caller.
    pub out: Vec<u8>,
}

impl Session {
    /// `target` is the route's own, and `address` that of `mail`.
    pub(crate) fn new(
        socket: Box<WebSocket>,
        (address, mail): (Address, Mail),
        (target, terms): (String, Terms),
        mut prices: watch::Receiver<Arc<PriceTable>>,
    ) -> Self {
        let (began, mut ticks) = (Instant::now(), interval(Duration::from_secs(1)));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let meter = SocketMeter::new(terms, prices.borrow().clone(), rand::random());
        prices.mark_changed();
        Self {
            socket,
            is_cut_off: false,
            backend_moved_at: began,
            mail,
            meter,
            prices,
            target,
            inbox: Inbox::default(),
            began,
            ticks,
            lent: 0,
            asked_at: None,
            due: Vec::new(),
            charged: 0,
            short_since: None,
            patience: TOP_UP_TIME,
            finishing: None,
            out: format!("event: open\ndata: {address}\n\n").into(),
        }
    }

    /// A later cause can only bring the deadline forward.
    pub fn finish(&mut self, Cause(code, reason, time): Cause) {
        let deadline = Instant::now() + time;
        let first = || Finishing { close: format!("{code} {reason}"), deadline };
        let finishing = self.finishing.get_or_insert_with(first);
        finishing.deadline = finishing.deadline.min(deadline);
    }

    pub fn is_open(&self) -> bool {
        self.finishing.is_none()
    }

    /// Whether nothing is left but to send `out`, settle and [close](Self::close).
    pub fn has_finished(&self) -> bool {
        self.finishing.as_ref().is_some_and(|Finishing { deadline, .. }| {
            self.is_cut_off
                || self.meter.is_idle()
                || deadline.elapsed() > limits::LAST_REPORTS_TIME
        })
    }

    pub fn memory(&self) -> usize {
        limits::SOCKET_BYTES + self.inbox.memory() + self.out.len()
    }

    /// Waits for one thing to happen, and takes it in. Cancelling it loses nothing.
    pub async fn wait(&mut self) {
        tokio::select! {
            Some((letter, answer)) = self.mail.letters.recv() => self.read(letter, answer),
            heard = self.socket.exchange(self.meter.may_hear()) => {
                self.backend_moved_at = Instant::now();
                match heard {
                    Some(Ok(Message::Close(frame))) => self.hear_close(frame),
                    Some(Ok(it @ (Message::Text(_) | Message::Binary(_)))) => self.hear(it.into_data().into()),
                    Some(Err(_)) => self.cut_off(BROKEN),
                    Some(Ok(_)) | None => {}
                }
            }
            // A line that is silent for long looks lost.
            _ = self.ticks.tick() => if self.began.elapsed().as_secs() % 60 == 59 { self.out.extend(b":\n") },
        }
    }

    /// Does all that follows from what has happened.
    pub fn act(&mut self) {
        self.keep_time();
        self.wind_up();
        while !self.socket.is_writing()
            && !self.meter.awaits_settings(self.inbox.waiting(), self.began.elapsed())
            && (self.meter.is_covered() || !self.is_open())
            && let Some(line) = self.inbox.line()
        {
            if line == FINISH {
                self.finish(ASKED);
                self.wind_up();
                continue;
            }
            match self.meter.of_the_app(&line, rand::random()) {
                Passage::On(message) => self.tell_server(message),
                Passage::Refused(error) => self.tell_app(error.as_bytes()),
                Passage::Late => {}
            }
        }
        // The last instalment's gateway may have died on the way.
        let is_due = self.asked_at.is_none_or(|at| at.elapsed() > TOP_UP_TIME / 6);
        if is_due && self.meter.wants_more(self.began.elapsed()) && !self.has_finished() {
            self.asked_at = Some(Instant::now());
            self.out.extend(format!("event: pay\ndata: {}\n\n", self.lent + 1).bytes());
        }
    }

    fn wind_up(&mut self) {
        let Some(Finishing { deadline, .. }) = self.finishing else { return };
        for message in self.meter.finish(deadline <= Instant::now()) {
            self.tell_server(message);
        }
    }

    /// Charges for the seconds, and notices each limit that has been passed.
    fn keep_time(&mut self) {
        let now = self.began.elapsed();
        self.meter.cover.forget(Answer::is_closed);
        self.meter.pass_to(now);
        if self.prices.has_changed().unwrap_or(false) {
            self.meter.reprice(self.prices.borrow_and_update().clone(), &self.target);
        }
        self.short_since =
            self.meter.is_owed(now).then(|| self.short_since.unwrap_or_else(Instant::now));
        let limits = [
            (self.meter.has_overrun(), OVERRUN),
            (self.socket.is_writing() && self.backend_moved_at.elapsed() > TOP_UP_TIME, BROKEN),
            (self.short_since.is_some_and(|since| since.elapsed() > self.patience), UNPAID),
            (now >= limits::SESSION_TIME, TOO_OLD),
        ];
        limits.into_iter().filter(|(is_passed, _)| *is_passed).for_each(|(_, it)| self.finish(it));
    }

    /// Sets aside the instalments that are due, which are all once it `has_finished`, and tells the caller.
    pub fn reckon(&mut self, has_finished: bool) {
        let (before, now) = (self.due.len(), self.began.elapsed());
        match has_finished {
            true => self.due.extend(self.meter.cover.end()),
            false => self.due.extend(std::iter::from_fn(|| self.meter.due(now))),
        }
        let charged = self.due[before..].iter().filter(|(_, used)| *used > 0).count() as u32;
        if charged > 0 {
            self.charged += charged;
            self.out.extend(format!("event: charged\ndata: {}\n\n", self.charged).bytes());
        }
    }

    /// Whether [`Self::settle`] would charge anything.
    pub fn is_charging(&self) -> bool {
        self.due.iter().any(|(_, used)| *used > 0)
    }

    /// Settles those that are set aside. Call it only once `out` would outlive this machine.
    pub fn settle(&mut self) {
        self.due.drain(..).for_each(|(answer, used)| _ = answer.send(used));
    }

    /// Returns the last event.
    pub async fn close(mut self) -> String {
        assert!(self.due.is_empty() && self.meter.cover.left() == 0, "its work would be free");
        self.socket.close().await;
        format!("event: close\ndata: {}\n\n", self.finishing.expect("it has finished").close)
    }

    fn read(&mut self, letter: Letter, answer: Answer) {
        match letter {
            Letter::Lend(worth) if self.meter.cover.has_room() => {
                self.meter.lend(answer, worth, self.began.elapsed());
                self.patience = TOP_UP_TIME;
                self.lent += 1;
                // Its gateway may have lower prices than this one as yet, and each ask costs a base fee.
                self.asked_at.take_if(|_| worth >= self.meter.instalment() / 2);
            }
            Letter::Lend(_) => {}
            Letter::Send(RECALL, _) => self.meter.cover.recall(),
            Letter::Send(OUTDATED, _) => {
                self.meter.cover.outdate();
                self.patience = CROSSING_TIME;
            }
            Letter::Send(_, piece) if piece.is_empty() && self.lent > 0 => {
                let waited = self.short_since.map_or(Duration::ZERO, |it| it.elapsed());
                self.patience = (waited + TOP_UP_TIME).clamp(self.patience, STALL_TIME);
                _ = answer.send(self.inbox.take(0, &[]));
            }
            Letter::Send(_, piece) if self.meter.is_a_subscription() => {
                if piece.strip_suffix(b"\n") == Some(FINISH) {
                    self.finish(ASKED);
                    _ = answer.send(piece.len() as u64);
                }
            }
            Letter::Send(offset, piece) => {
                _ = answer.send(self.inbox.take(offset, &piece));
                self.inbox.is_overlong().then(|| self.finish(TOO_LONG));
            }
        }
    }

    fn hear(&mut self, mut message: Vec<u8>) {
        self.meter.cover.forget(Answer::is_closed);
        match self.meter.of_the_server(&mut message) {
            Heard::News => {}
            Heard::Answer(answer) => self.tell_server(answer),
            Heard::Own => return,
            Heard::Unsold => return self.finish(UNSOLD),
        }
        self.socket.mask().answer(&mut message);
        self.tell_app(&message);
    }

    /// The app gets the server's code and reason, but a close in the middle of its work is no normal one.
    fn hear_close(&mut self, frame: Option<CloseFrame>) {
        let (code, mut said) =
            frame.map_or((1000, Vec::new()), |it| (it.code.into(), it.reason.as_bytes().to_vec()));
        self.socket.mask().error(&mut said);
        let mut reason = String::from("the backend has closed the session");
        if !said.is_empty() {
            reason.extend([": ", &String::from_utf8_lossy(&said).replace(char::is_control, " ")]);
        }
        let is_cut_short = matches!(code, 1000 | 1001) && !self.meter.is_idle();
        self.cut_off(Cause(if is_cut_short { BROKEN.0 } else { code }, &reason, AT_ONCE));
    }

    fn cut_off(&mut self, cause: Cause) {
        self.is_cut_off = true;
        self.finish(cause);
    }

    fn tell_server(&mut self, message: String) {
        if !self.socket.is_writing() {
            self.backend_moved_at = Instant::now();
        }
        self.socket.tell(message);
    }

    /// In JSON a line break is only white space.
    fn tell_app(&mut self, message: &[u8]) {
        let on_one_line =
            message.iter().map(|byte| if b"\r\n".contains(byte) { b' ' } else { *byte });
        self.out.extend(b"data: ".iter().copied().chain(on_one_line).chain(*b"\n\n"));
    }
}
