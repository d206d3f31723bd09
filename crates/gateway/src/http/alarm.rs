//! A deadline that is cheap to move.

use std::pin::Pin;
use std::task::{Context, Poll};

use quietmeter_mux::Span;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::Fault;
use crate::limits;

/// It fires at or before the current deadline. Setting a timer for every read would cost more.
pub struct Alarm(Pin<Box<Sleep>>);

impl Alarm {
    pub fn new() -> Self {
        Self(Box::pin(sleep(limits::HEAD_TIME)))
    }

    /// Has the current runtime keep its time from now on.
    pub fn move_here(&mut self) {
        self.0.set(sleep_until(self.0.deadline()));
    }

    pub fn span(&self) -> Span {
        Span::of(&*self.0)
    }

    /// Ready, with an error, once `deadline` has passed.
    pub fn poll<T>(&mut self, cx: &mut Context, deadline: Instant) -> Poll<Result<T, Fault>> {
        if self.0.deadline() > deadline {
            self.0.as_mut().reset(deadline);
        }
        while self.0.as_mut().poll(cx).is_ready() {
            if self.0.deadline() >= deadline {
                return Poll::Ready(Err(Fault::TimedOut));
            }
            self.0.as_mut().reset(deadline);
        }
        Poll::Pending
    }
}
