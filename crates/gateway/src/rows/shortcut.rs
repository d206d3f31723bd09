//! The way of a resumed stream's pieces past the tasks at both ends of a link.
//!
//! When a relay dies, all of its streams resume, and most do so through a second gateway. Waking a task
//! for a piece costs several times the piece's own work, and the gateways would have no time left for new
//! calls. So a task that has caught up leaves the means to do its step with whoever brings the next piece.
//! It does so only while it holds no piece, so none can overtake another. Anything unusual wakes it.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::Semaphore;

use super::row::Part;
use crate::exchange::{Outlet, Sealing};
use crate::limits::GATHERED_BYTES;
use crate::load::io_thread;

thread_local! {
    static SEALING: RefCell<Sealing> = RefCell::default();
}

/// At the row's gateway: what the request that has the answer needs to be sent a piece.
pub struct Tap {
    /// Answers its question. False, with nothing sent, if the link's queue is full.
    pub send: Box<dyn Fn(Part) -> bool + Send + Sync>,
    pub turn: u32,
    /// The bytes that may still be sent.
    pub window: Arc<Semaphore>,
}

impl Tap {
    /// Sends all of a short piece at once, or none of it.
    pub fn offer(&self, piece: &[u8]) -> bool {
        let send = || (self.send)(Part::Body(Bytes::copy_from_slice(piece)));
        piece.len() < GATHERED_BYTES
            && self
                .window
                .try_acquire_many(piece.len() as u32)
                .is_ok_and(|room| piece.is_empty() || send().then(|| room.forget()).is_some())
    }
}

/// At the caller's gateway: the caller's outlet, while its task has nothing to send.
pub struct Lent {
    pub outlet: Outlet,
    /// The task has been sent something, which must leave first.
    is_halted: bool,
}

impl Lent {
    pub fn new(outlet: Outlet) -> Self {
        Self { outlet, is_halted: false }
    }

    /// Passes `part` on if it can. Returns how many bytes that were, and what the task must be sent.
    pub fn offer(&mut self, part: Part) -> (usize, Option<Part>) {
        let (passed, rest) = match part {
            Part::Body(piece) if !self.is_halted && piece.len() < GATHERED_BYTES => {
                let send = |it: &mut _| self.outlet.send(&piece, it, io_thread::is_busy());
                // An empty piece sends what the outlet had no room for.
                (piece.len(), (!SEALING.with_borrow_mut(send)).then(|| Part::Body(Bytes::new())))
            }
            other => (0, Some(other)),
        };
        self.is_halted = rest.is_some();
        (passed, rest)
    }
}
