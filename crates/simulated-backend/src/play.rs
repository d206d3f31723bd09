//! A stream's parts, each at its time.
//!
//! Under load, a task and a timer for each event would cost this server as much as its gateway. So
//! steady streams over HTTP/2 are rows of their thread's wheel, which makes all that are due in one go.

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use quietmeter_mux::{Span, Spout, Stream};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Failure;
use crate::calls::Running;
use crate::script::{Part, Script};

/// Lets what was written reach the socket before a failure that was asked for closes it.
const BEFORE_BREAKING: Duration = Duration::from_millis(20);
const TICK: Duration = Duration::from_millis(1);
const SLOTS: usize = 256;
/// So many rows ahead, what a row points to is fetched into the cache. The row itself is twice as far ahead.
const AHEAD: usize = 4;

thread_local! {
    /// It is there only while it has rows.
    static WHEEL: RefCell<Option<Wheel>> = const { RefCell::new(None) };
}

pub(crate) struct Play {
    script: Script,
    next: Option<Part>,
    /// That of `next`.
    due: Instant,
}

impl Play {
    pub fn new(script: Script) -> Self {
        Self { script, next: Some(Part::Opening), due: Instant::now() }
    }

    fn breaks(&self) -> bool {
        let sent = match self.next {
            None | Some(Part::Opening) => return false,
            Some(Part::Token(index)) => index,
            Some(Part::Closing) => self.script.tokens,
        };
        matches!(self.script.behaviour.failure, Some(Failure::Break(at)) if sent >= at)
    }

    /// Appends the next part, and moves on.
    fn make(&mut self, events: &mut String) {
        let (script, behaviour) = (&self.script, &self.script.behaviour);
        let part = self.next.take().expect("the stream has not ended");
        script.events(part, events);
        let first = match part {
            Part::Opening => 0,
            Part::Token(first) => script.event_end(first),
            Part::Closing => return,
        };
        let end = script.event_end(first);
        let is_halfway = (first..end).contains(&(script.tokens / 2));
        self.due += behaviour.pace * (end - first) as u32 + behaviour.stall * is_halfway.into();
        self.next = Some(if first < script.tokens { Part::Token(first) } else { Part::Closing });
    }

    /// Waits for the next part.
    async fn piece(&mut self) -> Option<io::Result<String>> {
        self.next?;
        if self.breaks() {
            sleep(BEFORE_BREAKING).await;
            self.next = None;
            return Some(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        // A timer that is due would still wait for the next tick.
        if self.due > Instant::now() {
            sleep_until(self.due).await;
        }
        let mut events = String::new();
        self.make(&mut events);
        Some(Ok(events))
    }

    pub fn pieces(self, running: Running) -> impl stream::Stream<Item = io::Result<Bytes>> {
        stream::unfold((Box::new(self), running), async |(mut play, running)| {
            Some((play.piece().await?.map(Bytes::from), (play, running)))
        })
    }

    /// Sends all of it. Giving up resets the stream.
    pub async fn on(self, stream: &mut Stream) -> Option<()> {
        let spout = stream.spout();
        let mut row = Box::new(Row { play: self, stream: spout.span(), spout, back: None });
        loop {
            let piece;
            (row, piece) = crate::listen::unless_closed(stream, row.next_piece()).await??;
            let ends = row.play.next.is_none();
            stream.send(&piece, ends).await.ok()?;
            if ends {
                return Some(());
            }
            tokio::task::consume_budget().await;
        }
    }
}

struct Row {
    play: Play,
    spout: Spout,
    /// Where the state of `spout` was at the start.
    stream: Span,
    /// Takes the row when it leaves the wheel, with what its stream had no room for.
    back: Option<oneshot::Sender<(Box<Row>, Vec<u8>)>>,
}

impl Row {
    fn prefetch(&self) {
        self.stream.prefetch();
        self.play.script.chunk_start.get().inspect(|it| Span::of(it.as_str()).prefetch());
    }

    fn is_steady(&self) -> bool {
        let Play { next, script, .. } = &self.play;
        matches!(next, Some(Part::Token(_))) && script.behaviour.pace >= TICK && !self.play.breaks()
    }

    /// The next bytes that its task has to send.
    async fn next_piece(mut self: Box<Self>) -> Option<(Box<Self>, Vec<u8>)> {
        if !self.is_steady() {
            let piece = self.play.piece().await?.ok()?;
            return Some((self, piece.into()));
        }
        let (back, returned) = oneshot::channel();
        self.back = Some(back);
        WHEEL.with_borrow_mut(|wheel| wheel.get_or_insert_with(Wheel::start).book(self));
        returned.await.ok()
    }
}

struct Wheel {
    /// The last slot that was turned, and its time.
    turned: (usize, Instant),
    #[expect(clippy::vec_box, reason = "a row moves at each event, and is large")]
    slots: Vec<Vec<Box<Row>>>,
    rows: usize,
    events: String,
}

impl Wheel {
    fn start() -> Self {
        tokio::spawn(async {
            while let Some(next) = WHEEL.with_borrow_mut(|wheel| {
                wheel.take_if(|it| it.rows == 0);
                wheel.as_mut().map(Wheel::turn)
            }) {
                sleep_until(next).await;
                // A wheel that is behind must let its connections write.
                tokio::task::yield_now().await;
            }
        });
        let slots = (0..SLOTS).map(|_| Vec::new()).collect();
        Self { turned: (0, Instant::now()), slots, rows: 0, events: String::new() }
    }

    fn book(&mut self, row: Box<Row>) {
        let wait = row.play.due.saturating_duration_since(self.turned.1);
        let ticks = (wait.as_micros() as usize).div_ceil(TICK.as_micros() as usize);
        self.slots[(self.turned.0 + ticks.clamp(1, SLOTS - 1)) % SLOTS].push(row);
        self.rows += 1;
    }

    /// Makes what is due, and returns when to come back.
    fn turn(&mut self) -> Instant {
        let now = Instant::now();
        // Timers are coarse, so a few slots are due at a time. Any more wait for the connections to write.
        for _ in 0..(now - self.turned.1).div_duration_f64(TICK).min(4.0) as u32 {
            self.turned = ((self.turned.0 + 1) % SLOTS, self.turned.1 + TICK);
            let mut due = std::mem::take(&mut self.slots[self.turned.0]);
            self.rows -= due.len();
            due.iter().rev().take(2 * AHEAD).for_each(|row| Span::of(&**row).prefetch());
            due.iter().rev().take(AHEAD).for_each(|row| row.prefetch());
            while let Some(row) = due.pop() {
                let ahead = |rows| due.len().checked_sub(rows).map(|at: usize| &*due[at]);
                ahead(2 * AHEAD).into_iter().for_each(|row| Span::of(row).prefetch());
                ahead(AHEAD).into_iter().for_each(Row::prefetch);
                self.play(row);
            }
            self.slots[self.turned.0] = due;
        }
        self.turned.1 + TICK
    }

    fn play(&mut self, mut row: Box<Row>) {
        let Row { play, spout, back, .. } = &mut *row;
        if play.due > self.turned.1 {
            // A long wait takes several turns of the wheel, and its caller may leave meanwhile.
            if back.as_ref().is_some_and(|it| !it.is_closed()) {
                self.book(row);
            }
            return;
        }
        self.events.clear();
        play.make(&mut self.events);
        let mut unsent = self.events.as_bytes();
        if spout.try_send(&mut unsent, true) == Ok(true) && row.is_steady() {
            return self.book(row);
        }
        _ = row.back.take().expect("a row on the wheel has a task").send((row, unsent.into()));
    }
}
