//! A server that says 429 has no load, and would draw every call by that. So it is passed over for a while.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// A server's "come back later".
pub const TOO_MANY: u16 = 429;
const SHORTEST: Duration = Duration::from_secs(1);
/// A limit for the day may be raised, or be another model's.
const LONGEST: Duration = Duration::from_mins(1);

pub(super) struct Rest {
    made: Instant,
    /// In milliseconds from then. It is 0 once the rest is over, so that most calls read no clock.
    until: AtomicU64,
}

impl Rest {
    pub fn new() -> Self {
        Self { made: Instant::now(), until: 0.into() }
    }

    /// `header` finds one of the reply's. A good reply ends no rest, or the first would draw all calls to its server.
    pub fn begin<'a>(&self, header: impl Fn(&str) -> Option<&'a [u8]>) {
        let seconds = |name, unit: f64| {
            let number: f64 = str::from_utf8(header(name)?).ok()?.trim().parse().ok()?;
            Duration::try_from_secs_f64(number * unit).ok()
        };
        let asked = seconds("retry-after-ms", 1e-3).or_else(|| seconds("retry-after", 1.0));
        let until = self.made.elapsed() + asked.unwrap_or_default().clamp(SHORTEST, LONGEST);
        self.until.fetch_max(until.as_millis() as u64, Relaxed);
    }

    pub fn lasts(&self) -> bool {
        match self.until.load(Relaxed) {
            0 => false,
            until if self.made.elapsed() < Duration::from_millis(until) => true,
            until => self.until.compare_exchange(until, 0, Relaxed, Relaxed).is_err(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_rest_is_as_long_as_asked_between_a_second_and_a_minute() {
        for (name, value, seconds) in [
            ("retry-after", "7", 7),
            ("retry-after-ms", "3000", 3),
            ("retry-after", "86400", 60),
            ("retry-after", "0", 1),
            ("retry-after", "-5", 1),
            ("retry-after", "NaN", 1),
            ("retry-after", "Sun, 10 Jan 2027 08:00:00 GMT", 1),
            ("none", "", 1),
        ] {
            let rest = Rest::new();
            assert!(!rest.lasts());
            rest.begin(|asked| (asked == name).then_some(value.as_bytes()));
            tokio::time::advance(Duration::from_millis(1000 * seconds - 1)).await;
            assert!(rest.lasts(), "{value}");
            tokio::time::advance(Duration::from_millis(1)).await;
            assert!(!rest.lasts(), "{value}");
        }
    }
}
