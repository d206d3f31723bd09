//! Asks a backend whether it is still there before a paid body goes out on a kept connection.
//!
//! A server may close an idle HTTP/1.1 connection at any moment, and nothing shows afterwards whether it
//! had read a request that crossed the close. So the head leaves alone, with `Expect: 100-continue`. The
//! `100` comes from the server itself, whatever lies between, and proves that the connection is idle no more.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use tokio::time::Instant;

use crate::http::{BackendHead, Fault, Wire};
use crate::limits;

/// What one server does with `Expect: 100-continue`.
pub(super) struct Habit {
    has_invited: AtomicBool,
    /// For so many more health checks, it is taken to ignore the header.
    ignores_for: AtomicU32,
    /// In microseconds, from the last request to the head of its reply. No round trip is longer.
    answer_time: AtomicU64,
    /// In HTTP/2 it has shed a request. Node.js does that as it reads a head, while it holds 10 MB for the connection.
    /// Only a body that has not left proves that the call has not run, so each then waits until its head has been read.
    pub sheds: AtomicBool,
}

/// What became of a head that left alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Heard {
    /// The server asks for the body.
    Invitation,
    /// The server's machine has the head, and nothing has come.
    Nothing,
    /// The call's reply has begun. The server may not expect a body any more.
    Reply,
    /// The server has closed or vanished, or will not take the request in this form. It cannot have run.
    No,
}

impl Default for Habit {
    fn default() -> Self {
        let answer_time = (limits::CROSSING_TIME.as_micros() as u64).into();
        Self { has_invited: false.into(), ignores_for: 0.into(), answer_time, sheds: false.into() }
    }
}

impl Habit {
    /// Whether a paid call may take a kept connection. Otherwise only a new one is safe.
    pub fn may_invite(&self) -> bool {
        self.ignores_for.load(Relaxed) == 0
    }

    pub fn invited(&self) {
        if !self.has_invited.load(Relaxed) {
            self.has_invited.store(true, Relaxed);
        }
    }

    pub fn ignored(&self) {
        self.has_invited.store(false, Relaxed);
        self.ignores_for.store(limits::CHECKS_WITHOUT_INVITATION, Relaxed);
    }

    pub fn answered_in(&self, time: Duration) {
        if !self.has_invited.load(Relaxed) {
            self.answer_time.store(time.as_micros() as u64, Relaxed);
        }
    }

    /// Another program may have its address by now.
    pub fn checked(&self) {
        _ = self.ignores_for.fetch_update(Relaxed, Relaxed, |checks| checks.checked_sub(1));
    }

    /// Until a server has shown that it invites, the wait is only as long as a close can take to arrive.
    fn patience(&self) -> Duration {
        match self.has_invited.load(Relaxed) {
            true => limits::INVITATION_TIME,
            false => {
                Duration::from_micros(2 * self.answer_time.load(Relaxed)).min(limits::CROSSING_TIME)
            }
        }
    }

    /// Waits for the answer to a head that has just been written.
    pub async fn listen(&self, wire: &mut Wire) -> Heard {
        let (mut deadline, mut heard) = (Instant::now() + self.patience(), Heard::Nothing);
        let has_vanished = Instant::now() + limits::INVITATION_TIME;
        loop {
            match BackendHead::parse(wire.unread_bytes(), &[]).map(|it| it.map(|it| it.0.status)) {
                Ok(Some(status @ ..200)) => {
                    _ = wire.take_head(|bytes| BackendHead::parse(bytes, &[]));
                    if status == 100 {
                        self.invited();
                        heard = Heard::Invitation;
                    }
                    continue;
                }
                // Some servers end an idle connection with this.
                Ok(Some(408)) => return Heard::No,
                Ok(Some(417)) => return (self.ignored(), Heard::No).1,
                Ok(None) if wire.unread() < limits::HEAD_BYTES => {}
                _ if heard == Heard::Invitation => return heard,
                _ => return Heard::Reply,
            }
            if heard == Heard::Invitation && wire.unread() == 0 {
                return heard;
            }
            match wire.fill(deadline).await {
                Ok(()) => deadline = deadline.max(Instant::now() + limits::CROSSING_TIME),
                Err(_) if wire.unread() > 0 => return Heard::Reply,
                Err(Fault::TimedOut) if wire.is_quiet() => match wire.is_unacknowledged() {
                    false => return Heard::Nothing,
                    true if Instant::now() >= has_vanished => return Heard::No,
                    // A living machine may put its acknowledgement off.
                    true => deadline = Instant::now() + limits::ACKNOWLEDGEMENT_POLL,
                },
                // A busy thread's timer can run before it hears what has come.
                Err(Fault::TimedOut) => deadline = Instant::now() + limits::CROSSING_TIME,
                Err(_) => return Heard::No,
            }
        }
    }
}
