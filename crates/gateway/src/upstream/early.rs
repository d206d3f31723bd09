//! Room for the part of a reply that comes before its request has all been sent.
//!
//! A backend that answers as it reads stops reading while its answer is not taken.

use crate::http::Fault;
use crate::limits;
use crate::load::holder::Memory;

/// The bytes lie in a buffer that grows by doubling, and are copied once on their way to the caller.
const COPIES: usize = 3;

/// Whether an early reply ends the sending. None does that could be charged as a success, since a
/// backend may say that it has a job, and read it only when a worker is free.
pub(super) fn refuses_the_rest(status: u16) -> bool {
    status >= 300 && status != 303
}

pub(super) struct EarlyRoom {
    bytes: usize,
    /// A health check has none, nor any body to send.
    memory: Option<Memory>,
}

impl EarlyRoom {
    pub fn new(memory: Option<Memory>) -> Self {
        Self { bytes: limits::HEAD_BYTES, memory }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A further share of the call's memory, empty so far.
    pub fn beside(&self) -> Option<Memory> {
        self.memory.as_ref().map(|it| it.holder().memory())
    }

    /// Waits until there is room for more than has `arrived`.
    pub async fn grow_past(&mut self, arrived: usize) -> Result<(), Fault> {
        if arrived >= limits::REPLY_BYTES {
            return Err(Fault::TooLarge {
                what: "the reply, in bytes,",
                limit: limits::REPLY_BYTES,
            });
        }
        self.bytes = arrived + (arrived / 4).max(limits::READ_BYTES);
        let memory = self.memory.as_mut().ok_or(Fault::NoRoom)?;
        memory.grow_to(COPIES * self.bytes).await.then_some(()).ok_or(Fault::NoRoom)
    }
}
