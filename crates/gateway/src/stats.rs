//! The gateway's metrics. Labels come from closed lists, and no figure is about one call (P1).

use std::sync::Arc;
use std::time::Duration;

use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use parking_lot::Mutex;
use quietmeter_budget::Rush;
use quietmeter_ledger_client::Window;
use quietmeter_meter::{Basis, Charge, PriceTable};
use quietmeter_protocol::Money;
use quietmeter_protocol::api::Code;
use sha2::{Digest, Sha256};
use tokio::sync::watch;

use crate::limits::CALLS_PER_TAKING;
use crate::takings::Takings;

/// The upper bounds, in milliseconds, by which admissions are counted.
const ADMISSION_MS: [u64; 6] = [5, 10, 25, 100, 250, 1000];
/// The same for each stage of a call.
const STAGE_MS: [u64; 18] = [1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 80, 96, 128, 192, 256, 1000];

/// How many waits there were, and how many of them passed each bound. A `metrics` histogram would
/// keep each call's own time until its next upkeep.
pub struct Waits {
    all: Counter,
    over: Vec<(Duration, Counter)>,
}

impl Waits {
    fn new(all: Counter, bounds_ms: &[u64], over_ms: impl Fn(String) -> Counter) -> Self {
        let over = bounds_ms.iter().map(|&ms| (Duration::from_millis(ms), over_ms(ms.to_string())));
        Self { all, over: over.collect() }
    }

    fn of_stage(stage: &'static str) -> Self {
        Self::new(
            counter!("quietmeter_gateway_stages_total", "stage" => stage),
            &STAGE_MS,
            |ms| counter!("quietmeter_gateway_slow_stages_total", "stage" => stage, "over_ms" => ms),
        )
    }

    /// So many calls each waited this long.
    pub fn count(&self, calls: usize, wait: Duration) {
        self.all.increment(calls as u64);
        let passed = self.over.iter().take_while(|&&(bound, _)| wait > bound);
        passed.for_each(|(_, counter)| counter.increment(calls as u64));
    }
}

/// A histogram that takes its calls in groups, in order of their waits. If it rose with each call, its sum would
/// show that call's exact wait, by which a relay could pick the call out.
pub struct Grouped(Histogram, Mutex<Vec<Duration>>);

impl Grouped {
    pub fn count(&self, wait: Duration) {
        let mut held = self.1.lock();
        held.push(wait);
        if held.len() == CALLS_PER_TAKING as usize {
            held.sort_unstable();
            held.drain(..).for_each(|wait| self.0.record(wait));
        }
    }
}

pub struct Stats {
    /// From a paid request's last byte until it may go to its backend.
    pub added_wait: Grouped,
    pub connections: Gauge,
    pub dropped_connections: Counter,
    /// Those that take new requests.
    pub io_threads: Gauge,
    /// The longest that a round of calls may last just now.
    pub round_seconds: Gauge,
    pub proofs: Counter,
    pub batches: Counter,
    /// Replies that left without their refund ticket.
    pub late_refunds: Counter,
    /// From a request's arrival until its spend is verified and claimed.
    pub admission: Waits,
    /// Until a proof's batch starts.
    pub queue: Waits,
    /// From there until the verdicts.
    pub verify: Waits,
    /// From there until the call's own thread has the store's answer.
    pub claim: Waits,
    /// From there until the head of the backend's reply.
    pub backend: Waits,
    pub takings: Takings,
    pub rush: Rush,
    calls: [Counter; Basis::ALL.len()],
    capped: Counter,
    refusals: [Counter; Code::ALL.len()],
}

impl Stats {
    pub fn new() -> Self {
        let calls =
            |basis: Basis| counter!("quietmeter_gateway_calls_total", "basis" => basis.name());
        let refusals = |code: Code| {
            let name = serde_json::to_value(code).expect("a code is a string");
            let name = name.as_str().unwrap_or_default().to_owned();
            counter!("quietmeter_gateway_refusals_total", "code" => name)
        };
        Self {
            added_wait: Grouped(
                histogram!("quietmeter_gateway_added_wait_seconds"),
                Mutex::default(),
            ),
            connections: gauge!("quietmeter_gateway_connections"),
            dropped_connections: counter!("quietmeter_gateway_dropped_connections_total"),
            io_threads: gauge!("quietmeter_gateway_io_threads"),
            round_seconds: gauge!("quietmeter_gateway_round_seconds"),
            proofs: counter!("quietmeter_gateway_proofs_total"),
            batches: counter!("quietmeter_gateway_batches_total"),
            late_refunds: counter!("quietmeter_gateway_late_refunds_total"),
            admission: Waits::new(
                counter!("quietmeter_gateway_admissions_total"),
                &ADMISSION_MS,
                |ms| counter!("quietmeter_gateway_slow_admissions_total", "over_ms" => ms),
            ),
            queue: Waits::of_stage("queue"),
            verify: Waits::of_stage("verify"),
            claim: Waits::of_stage("claim"),
            backend: Waits::of_stage("backend"),
            takings: Takings::default(),
            rush: Rush::default(),
            calls: Basis::ALL.map(calls),
            capped: counter!("quietmeter_gateway_capped_charges_total"),
            refusals: Code::ALL.map(refusals),
        }
    }

    pub fn charged(&self, charge: Charge, reserve: Money) {
        self.calls[charge.basis as usize].increment(1);
        if charge.amount > reserve {
            self.capped.increment(1);
        }
    }

    pub fn refused(&self, code: Code) {
        self.refusals[code as usize].increment(1);
    }

    /// Keeps a number current that is the same at gateways with the same prices, and a till for each model.
    /// It never returns.
    pub async fn follow_prices(&self, mut prices: watch::Receiver<Arc<PriceTable>>) {
        loop {
            let hash = Sha256::digest(prices.borrow_and_update().to_json());
            let id = u32::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
            gauge!("quietmeter_gateway_prices_id").set(id);
            self.takings.stock(&prices.borrow());
            if prices.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// Keeps the gauges of the newest head that wallets are shown current. It never returns.
    pub async fn follow(&self, mut window: watch::Receiver<Option<Arc<Window>>>) {
        loop {
            if let Some(newest) = window.borrow_and_update().as_deref().map(Window::newest) {
                gauge!("quietmeter_gateway_root_height").set(newest.height as f64);
                gauge!("quietmeter_gateway_epoch").set(newest.epoch);
            }
            if window.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[test]
    fn a_histogram_shows_calls_only_in_groups_and_not_in_their_order() {
        #[derive(Default)]
        struct Shown(Mutex<Vec<f64>>);
        impl metrics::HistogramFn for Shown {
            fn record(&self, value: f64) {
                self.0.lock().push(value);
            }
        }
        let shown = Arc::new(Shown::default());
        let waits = Grouped(Histogram::from_arc(shown.clone()), Mutex::default());
        for call in 1..=50 {
            waits.count(Duration::from_secs(call * 7 % 20));
            assert_eq!(shown.0.lock().len() as u64, call / 20 * 20);
        }
        assert!(shown.0.lock().iter().copied().eq((0..40).map(|it| f64::from(it % 20))));
    }

    #[test]
    fn a_wait_counts_under_each_bound_that_it_passed() {
        let counts: [Arc<AtomicU64>; 4] = Default::default();
        let counter = |index: usize| Counter::from_arc(counts[index].clone());
        let waits = Waits::new(counter(0), &[1, 2, 3], |ms| counter(ms.parse().unwrap()));
        waits.count(10, Duration::from_millis(2));
        waits.count(1, Duration::from_micros(2001));
        assert_eq!(counts.map(|count| count.load(Relaxed)), [11, 11, 1, 0]);
    }
}
