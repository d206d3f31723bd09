//! How far some work has got, and when it is tried again after a failure.

use std::time::Duration;

use super::limits::LONGEST_PAUSE;
use crate::{Millis, after, limits};

/// Of several pieces of work, the greatest says how all of them stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    Done,
    /// It waits for a call to end, which may take an hour.
    Blocked,
    /// A job is out, or will be within moments.
    Working,
}

impl Progress {
    pub fn working_if(is_so: bool) -> Self {
        if is_so { Self::Working } else { Self::Done }
    }

    pub fn of(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().max().unwrap_or(Self::Done)
    }
}

/// A pause that doubles with each setback in a row.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backoff {
    pub setbacks: u8,
    /// When the pause began and when it ends, while it lasts.
    span: Option<(Millis, Millis)>,
}

impl Backoff {
    pub fn begin(&mut self, first: Duration, now: Millis) {
        let pause = first.saturating_mul(1 << self.setbacks.min(16)).min(LONGEST_PAUSE);
        (self.setbacks, self.span) =
            (self.setbacks.saturating_add(1), Some((now, after(now, pause))));
    }

    pub fn fail(&mut self, now: Millis) {
        self.begin(limits::REST, now);
    }

    pub fn end(&mut self) {
        self.span = None;
    }

    pub fn is_on(&self) -> bool {
        self.span.is_some()
    }

    pub fn until(&self) -> Option<Millis> {
        self.span.map(|(_, until)| until)
    }

    /// When it ends for the sake of somebody who is waiting.
    pub fn until_hurried(&self) -> Option<Millis> {
        self.span.map(|(since, _)| after(since, limits::LOOK_AGAIN))
    }
}
