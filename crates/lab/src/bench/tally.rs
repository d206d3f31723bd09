//! What a run counted.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Durations, kept as microseconds to two significant digits.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u32)>", into = "Vec<(u64, u32)>")]
pub struct Waits(Histogram<u32>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits is a valid precision"))
    }
}

impl From<Vec<(u64, u32)>> for Waits {
    fn from(counts: Vec<(u64, u32)>) -> Self {
        let mut waits = Self::default();
        for (micros, count) in counts {
            waits.0.record_n(micros, count).expect("the histogram grows as needed");
        }
        waits
    }
}

impl From<Waits> for Vec<(u64, u32)> {
    fn from(waits: Waits) -> Self {
        waits.0.iter_recorded().map(|at| (at.value_iterated_to(), at.count_at_value())).collect()
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        self.record_n(wait, 1);
    }

    pub fn record_n(&mut self, wait: Duration, times: u32) {
        self.0.record_n(wait.as_micros() as u64, times).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn millis_at(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

/// The arrivals that were due within one stretch of time, whenever they ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Slice {
    pub offered: u64,
    /// Calls that ran the backend.
    pub paid: u64,
    /// Honest calls that were refused or lost their connection.
    pub failed: u64,
    /// Paid calls that had to open their connection.
    #[serde(default)]
    pub connected: u64,
    /// From when a call was due to its first byte, less the backend's own time.
    pub overhead: Waits,
    /// The same, less one round trip to the nearest majority of the call's shard.
    pub beyond_trip: Waits,
    /// From a whole reply's first byte to its ticket. The call keeps its connection until then.
    #[serde(default)]
    pub ticket: Waits,
    /// From the backend to the caller, for each event of any stream that came in this time.
    #[serde(default)]
    pub event: Waits,
    /// The same, from the backend's last event to the stream's ticket.
    #[serde(default)]
    pub stream_ticket: Waits,
    /// From when a call was due until it began to leave.
    pub lag: Waits,
    /// From when an honest call was due to its refusal.
    pub refusal: Waits,
    /// From the loss of an accepted call's connection to its ticket.
    pub orphan: Waits,
    /// The calls of real wallets, from asking to their tickets, and how many of them failed.
    #[serde(default)]
    pub real: Waits,
    #[serde(default)]
    pub real_failed: u64,
}

impl Slice {
    pub fn total(slices: &[Slice]) -> Self {
        let mut total = Self::default();
        slices.iter().for_each(|slice| total += slice);
        total
    }
}

impl AddAssign<&Slice> for Slice {
    fn add_assign(&mut self, other: &Slice) {
        self.offered += other.offered;
        self.paid += other.paid;
        self.failed += other.failed;
        self.connected += other.connected;
        self.overhead.0 += &other.overhead.0;
        self.beyond_trip.0 += &other.beyond_trip.0;
        self.ticket.0 += &other.ticket.0;
        self.event.0 += &other.event.0;
        self.stream_ticket.0 += &other.stream_ticket.0;
        self.real.0 += &other.real.0;
        self.real_failed += other.real_failed;
        self.lag.0 += &other.lag.0;
        self.refusal.0 += &other.refusal.0;
        self.orphan.0 += &other.orphan.0;
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    /// Left out of every rate and wait, but checked like the rest.
    pub warm_up: Slice,
    pub seconds: Vec<Slice>,
    /// Everything that is not an ordinary paid call, by what happened.
    pub events: BTreeMap<String, u64>,
    /// Answers and tickets that failed their check, by cause.
    pub wrong: BTreeMap<String, u64>,
    /// Tickets redeemed, and what they charged in nano-dollars.
    pub tickets: u64,
    pub charged: u128,
    /// Arrivals for which no lane was free.
    pub skipped: u64,
    /// Threads that fell so far behind their schedule that they gave it up.
    #[serde(default)]
    pub overruns: u64,
}

impl Tally {
    /// `None` is the warm-up.
    pub fn slice(&mut self, second: Option<usize>) -> &mut Slice {
        let Some(second) = second else { return &mut self.warm_up };
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, Slice::default);
        }
        &mut self.seconds[second]
    }

    pub fn note(&mut self, event: &str) {
        *self.events.entry(event.to_owned()).or_default() += 1;
    }

    pub fn note_wrong(&mut self, cause: &anyhow::Error) {
        *self.wrong.entry(format!("{cause:#}")).or_default() += 1;
    }

    pub fn measured(&self) -> Slice {
        Slice::total(&self.seconds)
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.warm_up += &other.warm_up;
        for (second, slice) in other.seconds.iter().enumerate() {
            *self.slice(Some(second)) += slice;
        }
        for (mine, theirs) in [(&mut self.events, other.events), (&mut self.wrong, other.wrong)] {
            theirs.into_iter().for_each(|(name, count)| *mine.entry(name).or_default() += count);
        }
        self.tickets += other.tickets;
        self.charged += other.charged;
        self.skipped += other.skipped;
        self.overruns += other.overruns;
    }
}
