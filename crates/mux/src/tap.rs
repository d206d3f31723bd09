//! A reader's short cut past its stream's buffer and its waker.

use std::sync::Arc;

use crate::limits::TAP_BYTES;
use crate::{Span, Stream};

/// Hears of a stream's frames as they arrive. It is called with the connection locked, so it must not use that.
pub trait Tap: Send + Sync {
    /// Takes all of a frame's data, or leaves it for the next read. It is asked only while a read is
    /// waiting and nothing is unread, so nothing can overtake.
    fn offer(&self, data: &[u8]) -> bool;

    /// The body has ended or broken off. It may be told more than once.
    fn ended(&self);
}

/// The memory that an offer touches.
pub(crate) fn span(tap: &Arc<dyn Tap>) -> Span {
    Span::at(Arc::as_ptr(tap), size_of_val(&**tap).min(TAP_BYTES))
}

impl Stream {
    /// It is kept for as long as the stream is.
    pub fn tap(&mut self, tap: Arc<dyn Tap>) {
        self.connection.lock().stream(self.id).tap = Some(tap);
    }
}
