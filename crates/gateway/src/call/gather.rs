//! When a busy thread lets a quick stream's events pile up, to pass several on at once.
//!
//! Nearly all that an event costs is its read, its write and their packets, and five events cost
//! about as much of those as one. No clock or socket is involved here.

use std::time::{Duration, Instant};

use crate::limits::GATHERED_BYTES;

/// The pauses of one stream. Make it once the first token has been passed on.
pub struct Gather {
    began: Instant,
    /// When the last pause ended.
    listening_since: Instant,
}

impl Gather {
    pub fn new(now: Instant) -> Self {
        Self { began: now, listening_since: now }
    }

    /// How long to leave the backend unread, now that so many bytes have been passed on.
    pub fn pause(&mut self, bytes: usize, now: Instant, longest: Duration) -> Duration {
        // A short answer must not take many times as long as it would have.
        let pause = longest.min((now - self.began) / 2);
        // A slow stream would pay for a timer and gather nothing, and a bulky one would be throttled.
        let is_quick = now.saturating_duration_since(self.listening_since) < pause;
        let pause = if is_quick && bytes < GATHERED_BYTES { pause } else { Duration::ZERO };
        self.listening_since = now + pause;
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// When each of a hundred events is passed on, counted from the first token.
    fn pass_on(gap: Duration, bytes: usize, longest: Duration) -> Vec<Duration> {
        let began = Instant::now();
        let (mut gather, mut sent, mut reads_from) = (Gather::new(began), Vec::new(), began);
        while sent.len() < 100 {
            let now = reads_from.max(began + gap * (sent.len() as u32 + 1));
            let (before, arrived) = (sent.len(), (now - began).as_nanos() / gap.as_nanos());
            sent.resize((arrived as usize).min(100), now - began);
            reads_from = now + gather.pause(bytes * (sent.len() - before), now, longest);
        }
        sent
    }

    fn on_arrival(gap: Duration) -> Vec<Duration> {
        (1..=100).map(|event| gap * event).collect()
    }

    #[test]
    fn a_quick_stream_takes_few_writes_and_no_event_is_far_behind() {
        let mut sent = pass_on(10 * MS, 200, 50 * MS);
        for (sent, arrived) in sent.iter().zip(on_arrival(10 * MS)) {
            assert!(*sent - arrived <= (50 * MS).min(arrived / 2));
        }
        sent.dedup();
        assert!(sent.len() < 27, "{}", sent.len());
    }

    #[test]
    fn slow_streams_bulky_streams_and_quiet_threads_never_wait() {
        for (gap, bytes, longest) in
            [(60 * MS, 200, 50 * MS), (MS, GATHERED_BYTES, 50 * MS), (MS, 200, Duration::ZERO)]
        {
            assert_eq!(pass_on(gap, bytes, longest), on_arrival(gap));
        }
    }
}
