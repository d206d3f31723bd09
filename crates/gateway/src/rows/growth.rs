//! How much a tail has grown in its last half minute. No clock is involved.
//!
//! A line may have been silent for that long, so none of those bytes is known to have arrived. The half
//! minute ends at the newest byte and not now, since a caller that stalls also stops its answer.

use std::time::Instant;

use quietmeter_protocol::RESUME_TIME;

/// The half minute is counted in so many steps, beside the one that has only begun.
const STEPS: usize = 3;

#[derive(Default)]
pub struct Growth {
    /// Newest first.
    bytes: [u32; STEPS + 1],
    /// When the newest step began.
    since: Option<Instant>,
}

impl Growth {
    pub fn add(&mut self, bytes: usize, now: Instant) {
        let step = RESUME_TIME / STEPS as u32;
        let next = self.since.map_or(now, |since| since + step);
        if now >= next {
            self.bytes.rotate_right(1);
            (self.bytes[0], self.since) = (0, Some(if now < next + step { next } else { now }));
        }
        self.bytes[0] = self.bytes[0].saturating_add(bytes.try_into().unwrap_or(u32::MAX));
    }

    /// It may be more than the truth, and is never less.
    pub fn bytes(&self) -> usize {
        self.bytes.iter().fold(0, |sum: usize, it| sum.saturating_add(*it as usize))
    }
}
