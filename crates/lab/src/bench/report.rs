//! The figures of one run.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use quietmeter_deploy::NodeRole;
use serde::Serialize;

use super::fault::Effect;
use super::honest;
use super::measurement::Measurement;
use super::tally::Slice;
use super::wallets::Origins;

/// A run is void if more than one arrival in a hundred was started later than this.
/// Smaller lags count against the servers, since waits are measured from when a call was due.
const MOST_LAG_MS: f64 = 25.0;
/// A rate holds only if at most this share of its honest calls fail.
const MOST_FAILED: f64 = 0.001;
/// The gateways' count of calls may be above a run's by this share, and by [`STRAY_CALLS`], since
/// they count a call when it ends. Any more were sent by somebody else.
const STRAY_SHARE: f64 = 0.02;
const STRAY_CALLS: f64 = 100.0;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub offered_per_s: f64,
    /// Only calls that ran the backend.
    pub paid_per_s: f64,
    /// `None` if the servers' time also went into calls that this report does not count.
    #[serde(flatten)]
    pub cost: Option<Cost>,
    /// The mean number of cores in use.
    pub server_cores_by_role: BTreeMap<NodeRole, f64>,
    /// Nodes whose CPU time could not be read, and is missing from the figures above.
    pub unread_nodes: usize,
    /// Of all calls, whoever sent them.
    pub busiest_gateway_share: f64,
    pub first_byte_overhead_p50_ms: f64,
    pub first_byte_overhead_p99_ms: f64,
    /// The same, less each call's own round trip to its nearest majority. The limit is on this.
    pub beyond_round_trip_p99_ms: f64,
    pub beyond_round_trip_p50_ms: f64,
    pub beyond_round_trip_p999_ms: f64,
    pub regions: BTreeMap<String, Region>,
    /// From a whole reply's first byte to its ticket.
    pub ticket_p99_ms: f64,
    /// The events of streams, and how long each took from the backend to its caller.
    pub events_per_s: f64,
    pub event_delay_p50_ms: f64,
    pub event_delay_p99_ms: f64,
    /// From the backend's last event to the stream's ticket.
    pub stream_ticket_p50_ms: f64,
    pub stream_ticket_p99_ms: f64,
    pub schedule_lag_p99_ms: f64,
    pub load_cpu_us_per_call: f64,
    /// Paid calls whose wait includes opening their connection.
    pub connected: u64,
    pub wallets: Origins,
    /// How much of the measured time had passed when the last machine joined.
    pub missed_s: f64,
    /// How long a refused honest call waited to be told so.
    pub refusal_p99_ms: f64,
    /// The longest wait for the ticket of a call that lost its connection.
    pub slowest_orphan_ms: f64,
    /// What a search found, if this run offered a multiple of it.
    pub peak_per_s: Option<f64>,
    pub fault: Option<Effect>,
    /// Answers and tickets that failed their check, in this run and in any trial before it.
    pub wrong: u64,
    pub wrong_causes: BTreeMap<String, u64>,
    /// The load could not keep its own schedule, so the figures say nothing about the servers.
    pub void: bool,
    pub void_cause: Option<String>,
    /// Not void, within the latency limit, and next to nothing failed.
    pub held: bool,
    pub duration_s: f64,
    pub paid: u64,
    pub failed: u64,
    /// What the tickets charged, warm-up included, in nano-dollars.
    pub charged: u128,
    /// Paid calls with a real proof. The others were forged with a throwaway setup's trapdoor.
    pub real_proofs: u64,
    pub events: BTreeMap<String, u64>,
    pub seconds: Vec<Second>,
    /// The rates that a search tried before this run.
    pub trials: Vec<Trial>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    /// Gateways, store nodes and ledger nodes, as the operating system counts it.
    pub server_cpu_us_per_call: f64,
    /// Relays are not the provider's, so they stand apart.
    pub relay_cpu_us_per_call: f64,
    pub cpu_us_per_call_by_role: BTreeMap<NodeRole, f64>,
    pub paid_per_core_s: f64,
}

/// The calls sent to one region. Waits are beyond the round trip.
#[derive(Clone, Debug, Serialize)]
pub struct Region {
    pub paid_per_s: f64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub schedule_lag_p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub offered: u64,
    pub paid: u64,
    pub failed: u64,
    /// Beyond the round trip, and with it.
    pub p99_ms: f64,
    pub whole_p99_ms: f64,
    pub event_p99_ms: f64,
    pub lag_p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    pub offered_per_s: f64,
    pub paid_per_s: f64,
    pub server_cpu_us_per_call: Option<f64>,
    pub p99_ms: f64,
    pub void: bool,
    pub held: bool,
}

impl Report {
    pub fn new(measurement: &Measurement) -> Self {
        let Measurement { tally, length, cpu, latency_limit, .. } = measurement;
        let (total, duration_s) = (tally.measured(), length.as_secs_f64());
        let real_proofs = tally.events.get(honest::PAID).copied().unwrap_or(0);
        let own_calls = (total.paid + real_proofs) as f64 * (1.0 + STRAY_SHARE) + STRAY_CALLS;
        let is_whole = !measurement.is_shared || cpu.calls <= own_calls;
        let cores = cpu
            .seconds
            .iter()
            .map(|(role, time)| (*role, (100.0 * time / duration_s).round() / 100.0));
        let regions = measurement.regions.iter();
        let (p99, lag) = (total.beyond_trip.millis_at(0.99), total.lag.millis_at(0.99));
        let void_cause = match (tally.overruns, tally.skipped) {
            (threads @ 1.., _) => Some(format!("{threads} threads of load fell 2 s behind")),
            (_, calls @ 1..) => Some(format!("{calls} calls found no free lane")),
            _ => (lag > MOST_LAG_MS).then(|| format!("calls left {lag} ms late at p99")),
        };
        let void = void_cause.is_some();
        let seconds = tally.seconds.iter().map(|slice| Second {
            offered: slice.offered,
            paid: slice.paid,
            failed: slice.failed,
            p99_ms: slice.beyond_trip.millis_at(0.99),
            whole_p99_ms: slice.overhead.millis_at(0.99),
            event_p99_ms: slice.event.millis_at(0.99),
            lag_p99_ms: slice.lag.millis_at(0.99),
        });
        Self {
            offered_per_s: round(total.offered as f64 / duration_s),
            paid_per_s: round(total.paid as f64 / duration_s),
            cost: is_whole.then(|| Cost::new(&cpu.seconds, total.paid)),
            server_cores_by_role: cores.collect(),
            unread_nodes: cpu.unread_nodes,
            busiest_gateway_share: (100.0 * cpu.most_calls / cpu.calls.max(1.0)).round() / 100.0,
            first_byte_overhead_p50_ms: total.overhead.millis_at(0.5),
            first_byte_overhead_p99_ms: total.overhead.millis_at(0.99),
            beyond_round_trip_p99_ms: p99,
            beyond_round_trip_p50_ms: total.beyond_trip.millis_at(0.5),
            beyond_round_trip_p999_ms: total.beyond_trip.millis_at(0.999),
            regions: regions
                .map(|(name, it)| (name.clone(), Region::new(it, duration_s)))
                .collect(),
            ticket_p99_ms: total.ticket.millis_at(0.99),
            events_per_s: round(total.event.count() as f64 / duration_s),
            event_delay_p50_ms: total.event.millis_at(0.5),
            event_delay_p99_ms: total.event.millis_at(0.99),
            stream_ticket_p50_ms: total.stream_ticket.millis_at(0.5),
            stream_ticket_p99_ms: total.stream_ticket.millis_at(0.99),
            schedule_lag_p99_ms: lag,
            load_cpu_us_per_call: per_call(measurement.load_cpu.as_secs_f64(), total.offered),
            connected: total.connected,
            wallets: measurement.wallets,
            missed_s: measurement.missed.as_secs_f64(),
            refusal_p99_ms: total.refusal.millis_at(0.99),
            slowest_orphan_ms: total.orphan.millis_at(1.0),
            peak_per_s: None,
            fault: None,
            wrong: tally.wrong.values().sum(),
            wrong_causes: tally.wrong.clone(),
            void,
            void_cause,
            held: !void
                && p99 < latency_limit.as_secs_f64() * 1000.0
                && total.failed as f64 <= MOST_FAILED * total.offered as f64,
            duration_s,
            paid: total.paid,
            failed: total.failed,
            charged: tally.charged,
            real_proofs,
            events: tally.events.clone(),
            seconds: seconds.collect(),
            trials: Vec::new(),
        }
    }

    /// Prints the report, and fails if it cannot be trusted.
    pub fn conclude(&self, json: bool) -> Result<()> {
        println!("{}", if json { serde_json::to_string(self)? } else { self.to_string() });
        ensure!(self.wrong == 0, "{} answers or tickets were wrong", self.wrong);
        ensure!(!self.void, "the run is void: lower --rate, or give the load more cores");
        Ok(())
    }

    pub fn as_trial(&self) -> Trial {
        let Self { offered_per_s, paid_per_s, void, held, .. } = *self;
        let server_cpu_us_per_call = self.cost.as_ref().map(|cost| cost.server_cpu_us_per_call);
        let p99_ms = self.beyond_round_trip_p99_ms;
        Trial { offered_per_s, paid_per_s, server_cpu_us_per_call, p99_ms, void, held }
    }
}

impl Cost {
    fn new(seconds: &BTreeMap<NodeRole, f64>, paid: u64) -> Self {
        let by_role = seconds.iter().filter(|(role, _)| **role != NodeRole::Relay);
        let all = by_role.clone().map(|(_, seconds)| seconds).sum();
        let relays = seconds.get(&NodeRole::Relay).copied().unwrap_or(0.0);
        Self {
            server_cpu_us_per_call: per_call(all, paid),
            relay_cpu_us_per_call: per_call(relays, paid),
            cpu_us_per_call_by_role: by_role
                .map(|(role, it)| (*role, per_call(*it, paid)))
                .collect(),
            paid_per_core_s: round(paid as f64 / all),
        }
    }
}

impl Region {
    fn new(calls: &Slice, duration_s: f64) -> Self {
        Self {
            paid_per_s: round(calls.paid as f64 / duration_s),
            failed: calls.failed,
            p50_ms: calls.beyond_trip.millis_at(0.5),
            p99_ms: calls.beyond_trip.millis_at(0.99),
            p999_ms: calls.beyond_trip.millis_at(0.999),
            schedule_lag_p99_ms: calls.lag.millis_at(0.99),
        }
    }
}

fn per_call(seconds: f64, calls: u64) -> f64 {
    round(seconds * 1e6 / calls.max(1) as f64)
}

fn round(number: f64) -> f64 {
    (number * 10.0).round() / 10.0
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::bench::cpu::Cpu;

    /// One of two machines, each with 10,000 calls, on gateways that used 2 s of CPU time.
    fn half(region: &str, wait_ms: u64) -> Measurement {
        let cpu =
            Cpu { seconds: [(NodeRole::Gateway, 2.0)].into(), calls: 20_000.0, ..Cpu::default() };
        let length = Duration::from_secs(1);
        let mut half = Measurement { cpu, length, is_shared: true, ..Measurement::default() };
        let calls = half.tally.slice(Some(0));
        calls.paid = 10_000;
        calls.beyond_trip.record(Duration::from_millis(wait_ms));
        half.regions.insert(region.into(), half.tally.measured());
        half
    }

    #[test]
    fn a_call_has_a_cost_only_once_all_machines_are_counted() {
        let mut measurement = half("east", 10);
        let part = Report::new(&measurement);
        assert!(part.cost.is_none() && !part.to_string().contains("µs a call ("), "{part}");
        assert_eq!(part.server_cores_by_role[&NodeRole::Gateway], 2.0);

        measurement += half("west", 40);
        let whole = Report::new(&measurement);
        assert_eq!(whole.cost.unwrap().server_cpu_us_per_call, 100.0);
        assert_eq!(["east", "west"].map(|name| whole.regions[name].p99_ms.round()), [10.0, 40.0]);
    }
}
