//! For how long a connection's line has held its streams up. No socket or clock is involved.

use std::time::Duration;

use tokio::time::Instant;

use crate::limits::{BULK_QUEUED_TIME, CROWD_STREAMS, PROMPT_WRITE};

/// Adds up the writes that were slow, and the time in which they met a queue in the network.
#[derive(Default)]
pub struct Lateness {
    total: Duration,
    /// When the socket first refused some of the write that is under way.
    full_since: Option<Instant>,
    /// Whether a long reply is in the queue, and in that write. One fills any line, and gives way to
    /// short pieces, so its wait is no sign of too many streams.
    has_bulk: [bool; 2],
    /// A short piece has found the queue full during that write.
    is_overflowing: bool,
    /// When the last write began, and the last with a long reply in it.
    written: Option<Instant>,
    bulk_written: Option<Instant>,
}

impl Lateness {
    /// A stream has something for the queue.
    pub fn offered(&mut self, is_bulk: bool, is_full: bool) {
        self.has_bulk[0] |= is_bulk;
        self.is_overflowing |= is_full && !is_bulk;
    }

    /// The driver has taken the queue, for which so many streams were `waiting`. Streams that are far
    /// behind have long pieces too, and only their number tells them from long replies.
    pub fn begun(&mut self, waiting: usize, is_queued: bool, now: Instant) {
        self.has_bulk = [false, self.has_bulk[0] && waiting < CROWD_STREAMS];
        self.is_overflowing = false;
        self.has_bulk[1].then(|| self.bulk_written = Some(now));
        let is_ours = self.bulk_written.is_none_or(|at| now > at + BULK_QUEUED_TIME);
        if let Some(last) = self.written.replace(now).filter(|_| is_queued && is_ours) {
            self.total += (now - last).min(4 * PROMPT_WRITE);
        }
    }

    /// The socket takes no more for now.
    pub fn held_up(&mut self, now: Instant) {
        self.full_since.get_or_insert(now);
    }

    /// All that the driver took has left.
    pub fn ended(&mut self, now: Instant) {
        (self.total, self.full_since) = (self.total(now), None);
    }

    /// It never falls.
    pub fn total(&self, now: Instant) -> Duration {
        let waited = self.full_since.map_or(Duration::ZERO, |since| now - since);
        let counts = waited > PROMPT_WRITE && (self.is_overflowing || !self.has_bulk[1]);
        self.total + waited * u32::from(counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_in_the_network_counts_unless_a_long_reply_may_have_caused_it() {
        let second = |is_queued: bool, bulk_each: u32| {
            let (mut lateness, start) = (Lateness::default(), Instant::now());
            for write in 1..=251 {
                lateness.offered(write % bulk_each == 1, false);
                lateness.begun(0, is_queued, start + Duration::from_millis(4) * write);
            }
            lateness.total(start).as_millis()
        };
        assert_eq!([second(true, 1), second(false, 1), second(true, 50)], [1000, 0, 0]);
    }

    #[test]
    fn a_slow_write_counts_unless_only_a_long_reply_waited() {
        let write = |took: Duration, is_bulk: bool, overflows: bool| {
            let (mut lateness, start) = (Lateness::default(), Instant::now());
            lateness.offered(is_bulk, false);
            lateness.begun(0, false, start);
            lateness.held_up(start);
            lateness.offered(false, overflows);
            lateness.ended(start + took);
            lateness.total(start + 9 * took)
        };
        let slow = 2 * PROMPT_WRITE;
        assert_eq!([write(slow, false, false), write(slow, true, true)], [slow; 2]);
        assert!(write(PROMPT_WRITE, false, true).is_zero() && write(slow, true, false).is_zero());
    }
}
